"""Scenes in which a whole host dies with its clients, and runs of the standard chain that spead2 feeds."""

import contextlib
import itertools
import json
import sys
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

import numpy as np
import record
from gateways import ANTENNAS, HEAP, PAIRS, PORT, STRETCH, ArrayJudge, ArrayTrial, voltages
from scenes import scene
from trial import Trial, eventually

import retune

ROOT = Path(__file__).absolute().parents[2]
sys.path.append(str(ROOT / "tests/kit"))
from array_site import SMALL  # noqa: E402
from digitisers import digitisers_for  # noqa: E402

CHAIN_SCENES = ("rack", "rack_feed", "salvage", "home_gateway", "double_loss")
LIVE = ROOT / "programs/live.toml"
DELAY_SECONDS = 3
CHAIN = {
    "nodes": 6,
    "hosts": 3,
    "credentials": True,
    "right": "feed",
    "wait": [0.2, 1],
    "sample_rate": [50_000, 200_000],
    "packet": [1472, 8192],
    "buffer": "1GiB",
}


class ChainTrial(ArrayTrial):
    def begin(self) -> None:
        # Frames are short, so that a gap in the output can be measured.
        program, settings = self.folder / "live.toml", self.settings
        program.write_text(f"frame = 4096\n{LIVE.read_text()}")
        self.readers = self.holders = ["beams", "real"]
        flags = [f"--subscription={name}={name}" for name in self.readers]
        flags += [
            f"-D{key}={value}" for key, value in (SMALL | {"sample_rate": settings.sample_rate}).items()
        ]
        flags += [] if settings.tune else ["--no-tune"]
        flags += ["--give-up-after", settings.give_up_after] * bool(settings.give_up_after)
        answer = self.order("submit", program, "--keep", 600, *flags)
        assert answer.ok, f"the program was refused: {answer.said}"
        self.start_array(__file__, f"keys/{settings.right}.toml", f"--close --buffer {settings.buffer}")

    def dump(self, name: str, *options: object) -> np.ndarray:
        path = self.machine.data / "dump.npy"
        answer = self.order("dump", name, "--from", 0, "--force", "-o", path, *options, seconds=30)
        assert self.expect([88], answer.ok, f"a dump succeeds: {answer.said}"), answer.said
        return np.load(path)

    def end_stream(self) -> None:
        """Has the digitisers say stop, and records what was stored and what was salvaged."""
        self.board["end"] = end = int(self.board["sent0"]) + 100 * HEAP
        have_ended = eventually(
            lambda: all(self.machine.processes[it].poll() == 0 for it in self.readers), 40
        )
        self.expect([29, 37, 82], have_ended, "all output comes once the digitisers have said stop")
        self.read_salvage(end // HEAP)
        mended = self.dump("antennas", "--salvage", self.folder / "salvage")
        self.log("stored", sent=end, samples=self.dump("antennas"), flags=self.dump("arrived"), mended=mended)


def host_of(t: Trial, node: str) -> list[str]:
    """All the nodes of its host."""
    return [name for name in t.nodes if t.machine.hosts[name] == t.machine.hosts[node]]


def draw_host(t: Trial) -> list[str]:
    return host_of(t, t.dice.choice(t.nodes))


@scene(**CHAIN | {"right": "cluster"}, with_leader=[False, True])
def rack(t: ChainTrial) -> None:
    """A host dies for good, with both active gateways, and perhaps with the leader and a member of etcd."""
    time.sleep(t.dice.uniform(3, 10))
    actives, standbys = zip(*(sorted(pair, key=t.is_active, reverse=True) for pair in PAIRS), strict=True)
    assert not any(map(t.is_active, standbys)), "a pair has no standby"
    control = [t.leader(), t.dice.choice(t.members)] if t.settings.with_leader else []
    assert not t.settings.homes or actives == ("gateway0", "gateway2"), "a standby took over unasked"
    nodes = host_of(t, t.nodes[0]) if t.settings.homes else draw_host(t)
    t.for_good("killed", [*nodes, *actives, *control])
    have_taken_over = eventually(lambda: all(map(t.is_active, standbys)), 30)
    if not t.expect([37, 81, 108, 109], have_taken_over, "the standbys take over within 30 s"):
        return
    t.log("taken over")
    t.catches_up()
    time.sleep(10)
    t.catches_up()
    t.expect([17], eventually(t.is_all_clear, 30), "status is all clear within 30 s")
    t.end_stream()


@scene(**CHAIN, with_leader=[False, True])
def rack_feed(t: ChainTrial) -> None:
    """The same, with gateways that have only the right to feed."""
    rack(t)


@scene(**CHAIN | {"sample_rate": 200_000, "wait": 0.2, "buffer": "4MiB"})
def salvage(t: ChainTrial) -> None:
    """Some digitisers' heaps come seconds late. Later all nodes sleep for longer than the buffers last."""
    for antennas in 0x01, t.dice.choice([0x12, 0x84, 0xE0]):
        time.sleep(t.dice.uniform(1, 3))
        t.board["delayed"] = antennas
        time.sleep(t.dice.uniform(0.5, 2))
        t.board["delayed"] = 0
    time.sleep(t.dice.uniform(0, 2 * DELAY_SECONDS))
    with t.fault("paused", t.nodes):
        time.sleep(t.dice.uniform(4, 7))
    t.catches_up()
    time.sleep(DELAY_SECONDS)
    t.end_stream()


@scene(
    nodes=6,
    hosts=3,
    credentials=[True, False],
    backlog=[True, False],
    flushes=True,
    force=True,
    readers="who,plain,loop",
)
def machine(t: Trial) -> None:
    """A host dies for good with a plain source, perhaps behind a backlog. The source restarts elsewhere."""
    t.operate("switches", "updates")
    source = t.dice.choice(t.sources)
    with t.fault("killed", t.readers) if t.settings.backlog else contextlib.nullcontext():
        time.sleep(t.dice.uniform(3, 10))
        t.for_good("killed", [*draw_host(t), source])
        sent = max(t.board["sent0"], t.board["sent1"])
        time.sleep(t.dice.choice([0, 1, 4]))
        t.machine.start(source)
    goes_on = eventually(lambda: t.output() > sent, 30) and t.flows()
    t.expect([12, 27, 37, 108, 109], goes_on, "output flows without the host")
    t.finish([12, 22, 37, 107, 108, 109])


class ChainJudge(ArrayJudge):
    """A standby hears all that its active gateway does, so only the scene `salvage` may have any zeros."""

    def checks(self) -> list[Callable[[], None]]:
        # A run that failed before its dumps has said why, and has no input to compare with.
        of_data = [self.samples, self.completeness, self.outputs] if self.events["stored"] else []
        return [*of_data, self.delays, self.processes]

    def stream(self) -> tuple[np.ndarray, np.ndarray]:
        (e,) = self.events["stored"]
        return e.samples, e.flags

    def may_be_salvaged(self) -> set[tuple[int, int]]:
        """The last 50 heaps come seconds after the last fault, so the stream must have them."""
        heaps = self.events["heap"][:-50] if self.settings.scene == "salvage" else []
        return {(e.heap, antenna) for e in heaps for antenna in range(ANTENNAS)}

    def completeness(self) -> None:
        (e,) = self.events["stored"]
        self.rule([11, 29], len(e.samples) == e.sent, f"{len(e.samples)} of {e.sent} samples are stored")
        sent = np.concatenate([voltages(heap) for heap in range(e.sent // HEAP)])
        self.rule([88, 105], np.array_equal(e.mended, sent), "`dump --salvage` does not give what was sent")
        self.counts["samples only in salvage"] = zeros = int((e.flags == 0).sum()) * STRETCH
        if self.settings.scene == "salvage":
            self.rule([79], zeros > 0, "heaps came seconds late, yet none is flagged as missing")

    def outputs(self) -> None:
        samples, flags = self.stream()
        reference = retune.Program.load(LIVE, **SMALL).reference(antennas=samples, arrived=flags)
        for name, right in reference.items():
            position = 0
            for e in (e for e in self.events["got"] if e.name == name):
                self.rule([3], e.first == position, f"{name} got token {e.first} in place of {position}", e)
                position = e.first + len(e.data)
                is_exact = e.data.tobytes() == right[e.first : position].tobytes()
                self.rule([2, 5, 30], is_exact, f"{name} differs from the reference after token {e.first}", e)
            self.rule([29], position == len(right), f"{name} ended at {position} in place of {len(right)}")
            self.counts["tokens compared"] = self.counts.get("tokens compared", 0) + position

    def delays(self) -> None:
        """Only a takeover under a live leader has a promised time. The rest is measured and not judged."""
        for e in self.events["taken over"]:
            killed = self.faults[0].time
            self.counts["worst takeover, ms"] = int(1000 * (e.time - killed))
            if not self.settings.with_leader:
                self.rule([117], e.time - killed <= 1, f"the takeover took {e.time - killed:.2f} s", e)
            times = np.array([got.time for got in self.events["got"] if got.name == "beams"])
            self.counts["worst gap, ms"] = int(1000 * np.diff(times)[times[1:] > killed].max(initial=0))


def send(folder: Path, addresses: list[str]) -> None:
    """Plays the digitisers by the clock. The board's `delayed` has a bit for each antenna that comes late."""
    board, log = record.open_board(folder), record.open_log(folder, "digitisers")
    settings = json.loads((folder / "settings.json").read_text())
    halves = [range(4), range(4), range(4, 8), range(4, 8)]
    hearers = {(address, PORT): half for address, half in zip(addresses, halves, strict=True)}
    digitisers, delayed = digitisers_for(hearers, settings["packet"]), deque()
    for digitiser in digitisers:
        digitiser.describe()
    began = time.monotonic()
    for heap in itertools.takewhile(lambda heap: heap * HEAP < board["end"], itertools.count()):
        due = began + heap * HEAP / settings["sample_rate"]
        time.sleep(max(0, due - time.monotonic()))
        samples, late_antennas = voltages(heap, settings.get("packable", True)), int(board["delayed"])
        for digitiser in digitisers:
            if late_antennas >> digitiser.antennas.start & 1:
                delayed.append((due + DELAY_SECONDS, digitiser, heap * HEAP, samples))
            else:
                digitiser.send(heap * HEAP, samples)
        while delayed and delayed[0][0] <= due:
            _, digitiser, first, samples = delayed.popleft()
            digitiser.send(first, samples)
        log("heap", heap=heap)
        board["sent0"] = (heap + 1) * HEAP
    for digitiser in digitisers:
        digitiser.stop()


def read(folder: Path, output: str) -> None:
    board, log = record.open_board(folder), record.open_log(folder, output)
    opened = retune.Cluster(folder / "keys/read.toml").read(output, subscription=output)
    for tokens in opened:
        log("got", first=opened.position - len(tokens), data=tokens, withheld=opened.withheld)
        board[output] = opened.position * SMALL["integrate"] * SMALL["channels"]


if __name__ == "__main__":
    if sys.argv[2] == "digitisers":
        send(Path(sys.argv[1]), sys.argv[3:])
    else:
        read(Path(sys.argv[1]), sys.argv[2])
