"""Scenes in which both copies of some input are lost and given up, and their judges. See docs/lost-input.md."""

import contextlib
import time
from pathlib import Path

import model
import numpy as np
import record
from gateways import ANTENNAS, HEAP, PAIRS, STRETCH, voltages
from homes import HOMES, begin_at_home
from judge import Judge
from racks import CHAIN, LIVE, SMALL, ChainJudge, ChainTrial
from scenes import scene
from trial import Trial, eventually
from turns import moving_slice

import retune

PROMISES = [2, 26, 402, 403]
SECONDS_TO_RESUME = 5


def lost_tokens(losses: list[dict], name: str, length: int, width: int) -> np.ndarray:
    """Which tokens of an input have been given up, for each index of its first axis."""
    is_lost = np.zeros((length, width), bool)
    for part in (part for loss in losses for part in loss["input"] if part["input"] == name):
        for first, end in part["tokens"]:
            is_lost[first:end, slice(*part["range"])] = True
    return is_lost


def is_withheld(got) -> np.ndarray:
    tokens = np.arange(got.first, vars(got).get("end") or got.first + len(got.data))
    return np.any([(each.start <= tokens) & (tokens < each.stop) for each in [range(0), *got.withheld]], 0)


def given_up(t: Trial) -> list[dict]:
    return t.latest["run"].get("losses") or []


@scene(
    **CHAIN | {"hosts": 6, "right": ["feed", "cluster"], "wait": 1, "sample_rate": 100_000},
    homes=2,
    racks=False,
    packable=False,
    give_up_after=[4, 8],
    backlog=[0, 3],
    with_gateways=[False, True],
)
def double_loss(t: ChainTrial) -> None:
    """The home of both active gateways dies together with a worker, and their disks are gone."""
    home, worker = begin_at_home(t), t.dice.choice(t.nodes[2:])
    time.sleep(t.dice.uniform(4, 7))
    gateways = [pair[0] for pair in PAIRS] * t.settings.with_gateways
    # Input is freed as soon as it is read, so the readers sleep for a moment at least.
    with t.fault("paused", t.readers):
        time.sleep(t.settings.backlog or 0.7)
        t.machine.kill(home, worker, *gateways)
        sent = int(t.board["sent0"])
        t.log("struck", sent=sent)
        for node in home, worker:
            t.for_good("lost_disk", [node])
    t.expect([401], eventually(lambda: t.output() > sent, 40), "output passes the loss with no person")
    files = [
        (t.machine.data / node / "blocks").read_bytes() for node in t.nodes if node not in (home, worker)
    ]
    is_lost = lost_tokens(given_up(t), "antennas", 2 * sent, ANTENNAS)
    for heap, half in np.argwhere(is_lost[::HEAP, ::4]):
        mark = voltages(heap, False)[-4:, 4 * half : 4 * half + 4].tobytes()
        t.expect([400], not any(mark in it for it in files), f"no node has heap {heap} of half {half}")
    mark = voltages(sent // HEAP, False)[-4:, :4].tobytes()
    assert is_lost[sent].any() or any(mark in it for it in files), (
        "the search cannot find a heap that is stored"
    )
    t.catches_up()
    time.sleep(3)
    t.board["end"] = end = int(t.board["sent0"]) + 50 * HEAP
    have_ended = eventually(lambda: all(t.machine.processes[it].poll() == 0 for it in t.readers), 40)
    t.expect([29], have_ended, "all output comes once the digitisers have said stop")
    t.log("over all", sent=end)


class ChainLossJudge(ChainJudge):
    def checks(self) -> list:
        return [self.outputs, self.resumption, self.processes]

    def outputs(self) -> None:
        """Exactly the tokens that read lost input are withheld, and all others are those of the real samples."""
        sent = self.events["over all"][0].sent
        samples = np.concatenate([voltages(heap, False) for heap in range(sent // HEAP)])
        flags, losses = np.ones((sent // STRETCH, ANTENNAS), np.uint8), self.final.get("losses") or []
        reference = retune.Program.load(LIVE, **SMALL).reference(antennas=samples, arrived=flags)
        lost = {
            "beams": lost_tokens(losses, "antennas", sent, ANTENNAS).any(1)[::STRETCH],
            "real": lost_tokens(losses, "arrived", len(flags), ANTENNAS).any(1),
        }
        step, span = SMALL["integrate"], SMALL["integrate"] + SMALL["taps"] - 1
        for name, right in reference.items():
            reads_lost = np.array([lost[name][at * step :][:span].any() for at in range(len(right))])
            position = 0
            for e in (e for e in self.events["got"] if e.name == name):
                self.rule([3], e.first == position, f"{name} got token {e.first} in place of {position}", e)
                position, marked = e.first + len(e.data), is_withheld(e)
                is_exact = e.data[~marked].tobytes() == right[e.first : position][~marked].tobytes()
                self.rule(PROMISES, is_exact, f"{name} differs from the reference after token {e.first}", e)
                needless = e.first + np.flatnonzero(marked & ~reads_lost[e.first : position])
                self.rule(
                    PROMISES, not len(needless), f"{name} lacks {needless}, which read no lost input", e
                )
                self.counts[f"{name} withheld"] = self.counts.get(f"{name} withheld", 0) + int(marked.sum())
            self.rule([29], position == len(right), f"{name} ended at {position} in place of {len(right)}")
            self.counts[f"{name} compared"] = position
            self.counts[f"{name} that read lost input"] = int(reads_lost.sum())

    def resumption(self) -> None:
        (struck,), per_token = self.events["struck"], SMALL["integrate"] * SMALL["channels"]
        beams = [e for e in self.events["got"] if e.name == "beams"]
        back = next(e for e in beams if (e.first + len(e.data)) * per_token > struck.sent)
        late = back.time - struck.time - self.settings.give_up_after
        self.rule(
            [37], late <= SECONDS_TO_RESUME, f"output was back {late:.1f} s after its time was up", back
        )
        self.counts["worst wait beyond the setting, ms"] = int(1000 * late)


@scene(
    **HOMES | {"flushes": [True, False], "homes": 2},
    nodes=[5, 6],
    lanes=32,
    rate=10,
    state=True,
    give_up_after=[0, 3],
    returns=["after", "after", "meanwhile", "never"],
    switches=[True, False],
    disk=256,
    suppliers=[0, 5],
)
def given_up_input(t: Trial) -> None:
    """Twice, a home and a worker die behind a backlog. They may return with their disks, and readers restart.

    With suppliers, that happens as a slice moves, and its senders may die too.
    """
    begin_at_home(t)
    t.operate(*["switches"] * t.settings.switches)
    recording = t.folder / "loop.npy"
    t.machine.start(
        "file", [*t.machine.retune, "read", "loop", "--to", recording, "--subscription", "loop_file"]
    )
    for is_last in False, True:
        t.expect([17], eventually(t.is_all_clear, 40), "repair ends within 40 s")
        time.sleep(t.dice.uniform(1, 3))
        victims, before = [t.nodes[is_last], t.dice.choice(t.nodes[2:])], len(given_up(t))
        with contextlib.ExitStack() as away:
            # One reader gets outputs of the real samples, which the others will ask for after the loss.
            with t.fault("killed", t.dice.sample([*t.readers, "file"], 2)):
                time.sleep(t.dice.uniform(1.5, 3))
                if t.settings.suppliers:
                    with moving_slice(t, int(is_last)) as senders:
                        victims += t.dice.sample(senders, t.dice.randrange(len(senders) + 1))
                keeper = t.lasting if is_last and t.settings.returns == "never" else away
                keeper.enter_context(t.fault("killed", victims))
                sent = int(t.board["sent0"])
                time.sleep(t.dice.uniform(0, 3))
            if not t.settings.give_up_after and eventually(lambda: t.latest["run"].get("missing"), 15):
                t.order("give-up")
            if t.settings.returns == "meanwhile":
                time.sleep(t.dice.uniform(0, 1.5))
            else:
                eventually(lambda count=before: len(given_up(t)) > count, 15)
                time.sleep(t.dice.choice([0, 0.3, 2]))
        for _ in range(3):
            with t.fault("killed", [t.dice.choice([*t.readers, "file", *t.controllers])]):
                time.sleep(t.dice.uniform(0, 0.5))
            time.sleep(t.dice.uniform(0.3, 1.5))
        t.expect(
            [37, 401], eventually(lambda at=sent: t.output() > at, 30), "output passes the loss within 30 s"
        )
    t.finish([37])
    if t.expect([84], eventually(lambda: t.machine.processes["file"].poll() == 0, 30), "the recording ends"):
        replay(t, recording)


def replay(t: Trial, recording: Path) -> None:
    """The reference must give a recording's bits, from the real samples and what the recording says was lost."""
    lives = {e.source: e.life for e in record.load(t.folder) if e.kind == "opened"}
    length, width = int(t.board["end"]), t.settings.lanes // 2
    halves = [model.samples(0, np.full(length, lives[source], np.uint32), width) for source in (0, 1)]
    np.save(samples := t.machine.data / "x.npy", np.hstack(halves))
    again = t.machine.data / "again.npy"
    files = ["--input", f"x={samples}", "--output", f"loop={again}", "--losses", recording]
    answer = t.order("reference", t.folder / "host.toml", *files)
    is_same = answer.ok and np.array_equal(np.load(again), np.load(recording))
    t.expect([84, 403], is_same, f"the reference gives the recording's bits: {answer.said}")


class LossJudge(Judge):
    def checks(self) -> list:
        return [self.bits, self.order, self.processes]

    def bits(self) -> None:
        """A token that is not withheld has the real samples' value, or else is marked as made from touched state."""
        self.bases, lanes = {"plain": 0, "loop": 0}, self.settings.lanes
        size, losses = min(e.position for e in self.events["closing"]), self.final.get("losses") or []
        lives = [{e.life for e in self.events["opened"] if e.source == source} for source in (0, 1)]
        self.rule([42], all(len(it) == 1 for it in lives), "a source had to open again")
        owners = np.tile(np.array([min(it) for it in lives], np.uint32), (size, 1))
        is_lost = lost_tokens(losses, "x", size, lanes)[:, :: lanes // 2]
        real = model.outputs(owners, {0: 0}, **vars(self.settings)) | {"who": owners}
        # A token that was read before a loss has the real samples in it, and nobody may get it with the zeros.
        zeroed = real["loop"].copy()
        for count, loss in enumerate(losses, 1):
            kept = ~lost_tokens(losses[:count], "x", size, lanes)[:, :: lanes // 2]
            later = np.s_[loss["withheld_until"] // model.OVER :]
            zeroed[later] = model.outputs(owners * kept, {0: 0}, **vars(self.settings))["loop"][later]
        restarts = [it["state_restarts_at"] for it in losses if it["state_restarts_at"] is not None]
        sums = is_lost.any(1)[: size // model.OVER * model.OVER].reshape(-1, model.OVER).any(1)
        reads_lost = {"who": is_lost.any(1), "plain": sums, "loop": np.maximum.accumulate(sums)}
        for e in self.events["got"]:
            data, marked = np.repeat(e.data, np.diff([*e.rows, e.end - e.first]), axis=0), is_withheld(e)
            touched = np.arange(e.first, e.end) >= (
                np.inf if e.through_state_from is None else e.through_state_from
            )
            right = real[e.output][e.first : e.end, e.part].copy()
            if touched.any():
                self.rule(PROMISES, e.output == "loop", f"{e.output} has no state, and is marked so", e)
                right[touched] = zeroed[e.first : e.end, e.part][touched]
            judged = ~marked & ~(touched & bool(restarts))
            wrong = e.first + np.flatnonzero((data != right).any(1) & judged)
            self.rule(
                PROMISES, not len(wrong), f"{e.name} got {len(wrong)} wrong tokens, from {wrong[:1]}", e
            )
            needless = e.first + np.flatnonzero(marked & ~reads_lost[e.output][e.first : e.end])
            is_needed = not len(needless) or restarts and e.output == "loop"
            self.rule(PROMISES, is_needed, f"{e.name} lacks {len(needless)} tokens from {needless[:1]}", e)
            for what, tokens in (
                ("compared", judged),
                ("withheld", marked),
                ("through state", touched & judged),
            ):
                self.counts[f"{e.output} {what}"] = self.counts.get(f"{e.output} {what}", 0) + int(
                    tokens.sum()
                )
        self.counts |= {"losses": len(losses), "restarts of state": len(restarts)}
        self.counts["lost blocks"] = int(is_lost[:: model.FRAME].sum())


LOSS_JUDGES = {"double_loss": ChainLossJudge, "given_up_input": LossJudge}
