"""The scene in which a source fails with both copies of its last blocks, and its successor sends other bytes."""

import contextlib
import time
from collections.abc import Callable
from types import SimpleNamespace

import model
import numpy as np
from homes import HOMES
from judge import Judge
from losses import is_withheld, lost_tokens
from scenes import scene
from trial import Trial, eventually


def unheard(t: Trial) -> contextlib.AbstractContextManager:
    """A spell in which input may be acknowledged and read, and the leader learns nothing of it."""
    faults = [
        ("killed", t.controllers),
        ("paused", t.controllers),
        ("cut", t.controllers, t.others(*t.controllers)),
    ]
    fault = t.dice.choice([*faults, ("cut", t.sources, t.controllers), None])
    return t.fault(*fault) if fault else contextlib.nullcontext()


def goes_on(t: Trial, has_happened: Callable[[], bool]) -> bool:
    """The operator gives input up whenever the stream has stood still for some seconds, unless the run does that."""
    for _ in range(8):
        if eventually(has_happened, 5):
            return True
        if not t.settings.give_up_after:
            t.order("give-up", seconds=20)
    return False


def passes_the_present(t: Trial, counters: list[str]) -> Callable[[], bool]:
    due = t.board["due"] + t.settings.rate * model.FRAME
    return lambda: all(t.board[it] > due for it in counters)


def have_ended(t: Trial, names: list[str]) -> Callable[[], bool]:
    return lambda: all(t.machine.processes[it].poll() == 0 for it in names)


@scene(
    **HOMES
    | {
        "homes": [0, 2, 2],
        "etcd": [False, False, True],
        "flushes": [True, False],
        "readers": "who,plain,loop,trailing",
    },
    nodes=[5, 6],
    lanes=32,
    rate=10,
    disk=256,
    lead=10,
    state=[True, True, False],
    sliced=False,
    trails=["who", "who", "plain"],
    trail=0,
    give_up_after=[0, 2],
    switches=[False, False, True],
    rounds=4,
    hows="empty,empty,old,empty later,whole later,cut off",
)
def successors(t: Trial) -> None:
    """Sources fail with several nodes, and perhaps with readers. The last time, the stream is ending."""
    t.log("refusable")
    t.operate(*["switches"] * t.settings.switches)
    for left in reversed(range(t.settings.rounds)):
        is_clear = eventually(lambda: t.are_all_up() and t.is_all_clear(), 40)
        if not t.expect([17], is_clear, "repair ends within 40 s"):
            break
        time.sleep(t.dice.uniform(0.5, 2))
        how = t.dice.choice(t.settings.hows.split(","))
        with contextlib.ExitStack() as away:
            with t.fault("killed", ["trailing"]):
                time.sleep(t.dice.choice([0, 0, 1.5]))
                strike(t, how, away, is_last=not left)
            if how in ("empty", "old"):
                away.close()
            fed = passes_the_present(t, ["acked0", "acked1"]) if left else have_ended(t, t.sources)
            if not t.expect([37, 401], goes_on(t, fed), f"the sources go on, with disks that are {how}"):
                break
        read = passes_the_present(t, t.holders) if left else have_ended(t, t.holders)
        if not t.expect([37, 401], goes_on(t, read), f"the readers go on, with disks that were {how}"):
            break
    eventually(t.status, 10)


def strike(t: Trial, how: str, away: contextlib.ExitStack, is_last: bool) -> None:
    """The nodes, and the readers that fail with them, return when `away` closes."""
    sources = t.dice.choice([t.sources, t.sources[:1], t.sources[1:]])
    readers = t.dice.sample(t.holders[:-1], t.dice.choice([0, 1, len(t.holders) - 1, len(t.holders) - 1]))
    nodes = t.dice.sample(t.nodes, count := t.dice.choice([2, 3, 3]))
    nodes = list(dict.fromkeys([*filter(None, map(t.homes.get, sources[:1])), *nodes]))[:count]
    island, seconds = nodes + readers + t.sources, t.dice.choice([0.1, 0.5, 1.5])
    for node in nodes * (how == "old"):
        t.machine.back_up(node)
    with t.fault("cut", island, t.others(*island)) if how == "cut off" else unheard(t):
        if is_last:
            t.last = int(
                t.board["due"] + t.dice.choice([0.5, 1, 1, 1.5]) * seconds * t.settings.rate * model.FRAME
            )
        time.sleep(seconds + 2 * (how == "cut off"))
        if how == "cut off":
            t.machine.kill(*sources)
            away.enter_context(t.fault("cut", nodes + readers, t.others(*nodes, *readers)))
        else:
            # Readers that sleep can be told what they have had. A dead one's successor cannot, after old disks.
            away.enter_context(
                t.fault("paused" if how == "old" else t.dice.choice(["killed", "paused"]), readers)
            )
            t.machine.kill(*nodes, *sources)
            for node in nodes:
                fault = ("killed", [node]) if how == "whole later" else ("lost_disk", [node], how == "old")
                away.enter_context(t.fault(*fault))
    if is_last:  # The successor sends the rest, or closes at once.
        t.board["end"] = t.dice.choice([t.last, t.last, 0])
    for source in sources:
        t.machine.start(source)


class SuccessorJudge(Judge):
    """The last samples that a position has had are its content. A reader that has had others must be told so."""

    def checks(self) -> list:
        return [self.bits, self.length, self.processes]

    def is_void(self, got: SimpleNamespace, tokens: np.ndarray) -> np.ndarray:
        """Whether its reader was later told so, or the reader's next life was told where such tokens begin."""
        is_told = np.zeros(len(tokens), bool)
        died = next(
            (e.time for e in self.events["reading"] if e.name == got.name and e.time > got.time), np.inf
        )
        for e in self.events["told"]:
            if e.name == got.name and got.time < e.time < died:
                is_told |= np.any(
                    [(it.start <= tokens) & (tokens < it.stop) for it in [range(0), *e.void]], 0
                )
            elif e.name == got.name and died < e.time:
                is_told |= tokens >= e.may_differ_from
        return is_told

    def owners(self, size: int, is_lost: np.ndarray) -> np.ndarray:
        """The life whose token stands at each position, or 0 where nothing shows that. Later lives have higher numbers."""
        owners = np.zeros((size, 2), np.uint32)
        resumed = [it["from"] for _, status in self.statuses for it in status["run"]["resumed"]]
        for e in self.events["opened"]:
            acks = [it.position for it in self.events["acked"] if (it.source, it.life) == (e.source, e.life)]
            mine = np.s_[e.position : max(acks, default=0), e.source]
            replaced = e.position + np.flatnonzero((owners[mine] != 0) & ~is_lost[mine])
            if len(replaced):
                own = [it["tokens"] for it in resumed if bool(it["range"][0]) == e.source]
                old = owners[replaced[0], e.source]
                began = min(it.position for it in self.events["opened"] if it.life == old)
                is_listed = any(min(began + 1, e.position) <= it <= replaced[0] for it in own)
                self.rule(
                    [26, 402], is_listed, f"acknowledged tokens were replaced unseen, from {replaced[0]}", e
                )
                self.counts["tokens replaced"] = self.counts.get("tokens replaced", 0) + len(replaced)
            owners[mine] = np.where(is_lost[mine], owners[mine], e.life)
        for e in self.events["got"]:
            if e.output == "who":
                where = np.s_[e.first : e.end]
                owners[where] = np.maximum(owners[where], lives_in(e))
                self.rule([2, 403], lives_in(e)[~is_withheld(e)].all(), f"{e.name} got zeros unmarked", e)
                self.rule(
                    [403], is_lost[where].any(1)[is_withheld(e)].all(), f"{e.name} lacks sound tokens", e
                )
        return owners

    def right(
        self, owners: np.ndarray, is_lost: np.ndarray, restart: int = 0
    ) -> dict[str, tuple[np.ndarray, np.ndarray]]:
        """Each output with zeros for that input, and which of its tokens can be known."""
        is_known = ((owners != 0) | is_lost).all(1)
        sums = is_known[: len(owners) // model.OVER * model.OVER].reshape(-1, model.OVER).all(1)
        values = model.outputs(owners * ~is_lost, {0: 0}, restart=restart, **vars(self.settings))
        return {
            "who": (owners, is_known),
            "plain": (values["plain"], sums),
            "loop": (
                values["loop"],
                np.minimum.accumulate(sums | (np.arange(len(sums)) < restart // model.OVER)),
            ),
        }

    def bits(self) -> None:
        size = max(e.end for e in self.events["sent"] + self.events["got"]) + model.OVER
        losses, lanes = self.final["losses"], self.settings.lanes
        lost = [lost_tokens(losses[:it], "x", size, lanes)[:, :: lanes // 2] for it in range(len(losses) + 1)]
        owners = self.owners(size, lost[-1])
        real = self.right(owners, lost[0])
        marked, is_known = (it.copy() for it in real["loop"])
        for count, loss in enumerate(losses, 1):
            restart = max(it["state_restarts_at"] or 0 for it in losses[:count])
            values, known = self.right(owners, lost[count], restart)["loop"]
            later = np.s_[loss["withheld_until"] // model.OVER :]
            marked[later], is_known[later] = values[later], known[later]
        for e in self.events["got"]:
            tokens, data = np.arange(e.first, e.end), lives_in(e) if e.output == "who" else e.data
            is_marked = e.through_state_from is not None and e.first >= e.through_state_from
            values, known = (marked, is_known) if is_marked else real[e.output]
            judged = ~is_withheld(e) & known[tokens]
            differs = tokens[judged & (data != values[tokens]).any(1)]
            wrong = differs[~self.is_void(e, differs)] if len(differs) else differs
            story = (
                f"{e.name} got {len(wrong)} tokens from {wrong[:1]} that are neither right nor declared void"
            )
            self.rule([2, 26, 402, 403], not len(wrong), story, e)
            for what, count in (
                (f"{e.output} compared", int(judged.sum())),
                (f"{e.output} void", len(differs)),
            ):
                self.counts[what] = self.counts.get(what, 0) + count
        self.counts |= {"losses": len(losses), "lost blocks": int(lost[-1][:: model.FRAME].sum())}

    def length(self) -> None:
        """The stream ends where a source closed it, and each source has sent that much. Any token beyond is void."""
        closed = {e.source: e.position for e in self.events["closing"]}
        sent = min(max(e.end for e in self.events["sent"] if e.source == it) for it in (0, 1))
        for e in self.events["ended"]:
            end = min(closed.values()) // (per_token := 1 if e.output == "who" else model.OVER)
            self.rule([404], end <= sent // per_token, f"the stream ends at {end}, beyond what was sent", e)
            last = [it for it in self.events["got"] if it.name == e.name][-1]
            is_right = e.position >= end and self.is_void(last, np.arange(end, e.position)).all()
            self.rule([29, 404], is_right, f"{e.name} ended at {e.position} in place of {end}", e)


def lives_in(got: SimpleNamespace) -> np.ndarray:
    return np.repeat(got.data, np.diff([*got.rows, got.end - got.first]), axis=0)
