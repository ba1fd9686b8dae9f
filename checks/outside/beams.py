"""Scenes of the standard and the search chain, whose beams are judged by NumPy alone. See `jobs.Chain`."""

import contextlib
import os
import random
import statistics
import threading
import time
from collections import defaultdict
from pathlib import Path

import jobs
import numpy as np
from judge import Judge
from restarts import STORMY
from scenes import scene, weather
from trial import Trial, background, eventually

BEAMS = {
    "chain": "short",
    "rate": 40,
    "nodes": 5,
    "memory": 512,
    "disk": 256,
    "lead": 5,
    "readers": "plain,part,loop",
    "commits": True,
    "endless": True,
}
SLACK = {"memory": (75, 16), "files": (43, 8), "disk": (76, 64)}
"""The promise, and the MiB or open files by which a process may grow in a soak, beyond a fifth."""


def end_with_stragglers(t: Trial, promises: list[int]) -> None:
    """Once the stream has ended no source may be left waiting, and the slice that ended it takes no more."""
    t.finish(promises)
    for index in 0, t.job.sources - 1:
        t.client(name := f"straggler{index}", "straggler", index)
        has_ended = eventually(lambda it=name: t.machine.processes[it].poll() == 0, 30)
        t.expect([29, 57], has_ended, "a source that comes after the end is answered within 30 s")
    t.expect([26, 29], (t.folder / "straggler0.error").exists(), "a closed slice takes no more")


def dribble(t: Trial) -> None:
    """In spells, sources flush after each small send, and one dies with a frame that is partly acknowledged."""
    dice = random.Random(t.settings.seed)
    while not t.quiet.wait(dice.uniform(3, 8)):
        t.board["dribbling"] = 1
        time.sleep(dice.uniform(0.3, 2))
        t.restart(dice.choice(t.sources))
        t.board["dribbling"] = 0


@scene(**BEAMS | STORMY, fixed=[False, False, True], homes=[0, 2], etcd=[True, False])
def beam_storm(t: Trial) -> None:
    """A storm in which sources dribble, and readers commit."""
    t.operate("switches", "updates", *["guests"] * (t.settings.chain == "short"))
    background(dribble, t)
    weather(t)
    end_with_stragglers(t, [37])


@scene(**BEAMS | STORMY | {"chain": ["long", "large"], "disk": 1024, "rate": 70})
def long_beams(t: Trial) -> None:
    """The same, where each output sums 82 MB of input."""
    beam_storm(t)


@scene(**STORMY, stirred=True, state=True, commits=True, endless=True, disk=256, trails="loop", trail=12)
def stirred(t: Trial) -> None:
    """The same for words, in a loop of written stages with a state of their own."""
    beam_storm(t)


@scene(**BEAMS | {"readers": ["plain,part,loop", "plain,part,loop,trailing"]}, steady=True, trail=12)
def calm_beams(t: Trial) -> None:
    """Switches, updates and guests at a steady rate, with no fault."""
    t.operate("switches", "updates", "guests")
    time.sleep(30)
    end_with_stragglers(t, [7])


@scene(**BEAMS | {"commits": False, "disk": 192}, leisure=0.2)
def backlog(t: Trial) -> None:
    """Nobody reads until the store is full. Plans then change while the readers work that off at three times the rate."""
    t.machine.kill(*t.readers)
    t.pace = 10
    is_full = eventually(lambda: "full" in " ".join(t.latest["waiting_for"]), 60)
    t.expect([58, 77], is_full, "status says that the store is full")
    t.pace, t.board["throttled"], before = 1, 1, t.output()
    for name in t.readers:
        t.machine.start(name)
    eventually(lambda: t.output() > before, 30)
    time.sleep(2)
    t.operate("switches")
    time.sleep(12)
    t.rest_operators()
    time.sleep(2.5)
    t.board["throttled"] = 0
    t.finish([6, 7])


@scene(**BEAMS, power=True, etcd=[False, False, True])
def hung(t: Trial) -> None:
    """Every write to the disks waits, or all of etcd sleeps. `status` must say so."""
    for fault in [("frozen", t.nodes)] + [("paused", t.members)] * t.settings.etcd:
        t.expect([37], eventually(lambda: t.delay() < 1.5, 30), "output catches up")
        with t.fault(*fault):
            time.sleep(5)
            status = t.status()
        # With etcd it may be that no controller leads by then, and none need answer.
        if status or not t.settings.etcd:
            said = " ".join(status["waiting_for"] if status else [])
            t.expect([58, 197], "control store" in said, f"status names the control store: {said}")
            t.expect([58], fault[0] == "paused" or "the disk" in said, f"status names a disk: {said}")
    t.finish([37, 38])


def harm_a_client(t: Trial, spared: tuple[str, ...] = ()) -> None:
    one = [t.dice.choice([name for name in t.sources + t.readers if name not in spared])]
    faults = [("killed", one), ("paused", one)] + [("paused", one, True)] * (one[0] in t.sources)
    with t.fault(*t.dice.choice(faults)):
        time.sleep(t.dice.uniform(0, 3))


@scene(**BEAMS | STORMY, cluster="up", etcd=[True, True, False])
def visit(t: Trial) -> None:
    """Processes of `retune up` crash, some lose their folders, and `up` is run again. On another cluster only clients fail."""
    t.log("at stake", promises=[93] * (t.settings.cluster == "up"))
    t.operate("switches", "updates", "guests")
    until = time.monotonic() + t.settings.seconds
    while time.monotonic() < until:
        harm_a_client(t)
        if t.settings.cluster == "up":
            t.expect([17], eventually(t.is_all_clear, 30), "repair ends within 30 s")
            names = sorted(t.machine.started_by_up())
            victims = t.dice.sample(names, t.dice.choice([1, 1, 2, len(names)]))
            emptied = [it for it in victims[: t.dice.randrange(2)] if not it.startswith("controller")]
            with t.fault("crashed", victims, emptied):
                time.sleep(t.dice.uniform(0, 3))
            complaint = t.machine.up()
            is_whole = not complaint and sorted(t.machine.started_by_up()) == names
            t.expect([46, 93], is_whole, f"`up` starts whatever is down: {complaint}")
        t.expect([37], t.flows(90), "output flows within 90 s")
    end_with_stragglers(t, [37])
    t.log("over")
    t.expect([55], t.order("stop", "--discard-unread").ok, "the run is stopped")


def note_usage(t: Trial) -> None:
    while not t.quiet.wait(t.settings.seconds / 100):
        for name, process in list(t.machine.processes.items()):
            with contextlib.suppress(OSError):
                pages = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
                stored = sum(path.stat().st_blocks for path in (t.machine.data / name).rglob("*"))
                files = len(os.listdir(f"/proc/{process.pid}/fd"))
                t.log(
                    "usage",
                    process=name,
                    pid=process.pid,
                    memory=pages / 256,
                    files=files,
                    disk=stored / 2048,
                )


def drift(t: Trial, stop: threading.Event) -> None:
    """Holds two nodes at a time to between 0.3 and full speed."""
    dice = random.Random(t.settings.seed)
    while not stop.is_set():
        slowed, speed = dice.sample(t.nodes, 2), dice.uniform(0.3, 1)
        for _ in range(200):
            for _ in t.machine.paused(slowed):
                stop.wait(0.1 * (1 - speed))
            stop.wait(0.1 * speed)


@scene(**BEAMS | STORMY | {"seconds": 120, "rate": 30}, leisure=4, state=True)
def soak(t: Trial) -> None:
    """Nodes drift, and now and then something dies. The first two nodes and the first of each other kind never do."""
    t.operate("switches", "updates")
    background(note_usage, t)
    background(drift, t, t.quiet)
    until = time.monotonic() + t.settings.seconds
    while time.monotonic() < until:
        harm_a_client(t, spared=("source0", "plain"))
        victim = t.dice.choice(t.nodes[2:] * 2 + t.controllers[1:] + t.members[1:])
        may_be_lost = victim in t.nodes and eventually(t.is_all_clear, 30)
        with t.fault(t.dice.choice(["killed"] + ["lost_disk"] * may_be_lost), [victim]):
            time.sleep(t.dice.uniform(0, 4))
        t.expect([37], t.flows(), "output flows within 30 s")
        time.sleep(max(min(t.dice.uniform(0, 30), until - time.monotonic()), 0))
    end_with_stragglers(t, [37])


class BeamJudge(Judge):
    def checks(self) -> list:
        return [*super().checks(), self.leaks]

    def reference(self) -> dict[str, np.ndarray]:
        """Each life's samples stand from where it opened, until a later life opened before their end."""
        lives, sent = [[(0, 0)] for _ in range(self.job.sources)], defaultdict(int)
        for e in self.events["sent"]:
            sent[e.source, e.life] = e.end
        for count, e in enumerate(openings := self.events["opened"]):
            # An earlier life's acknowledgement, however late, must lie below where each later one began.
            earlier = {(it.source, it.life) for it in openings[:count] if it.source == e.source}
            acks = [it.position for it in self.events["acked"] if (it.source, it.life) in earlier]
            acked, most = max(acks, default=0), max((sent[it] for it in earlier), default=0)
            story = f"{e.name} reopened at {e.position}, with {acked} acknowledged and {most} sent"
            self.rule([1, 11, 15, 27, *self.under_faults], acked <= e.position <= most, story, e)
            lives[e.source] = jobs.overwritten(lives[e.source], e.position, sent[e.source, e.life], e.life)
        end = min(max(end for (of, _), end in sent.items() if of == it) for it in range(self.job.sources))
        self.counts["MB of input"] = end * jobs.ANTENNAS * 2 // 10**6
        self.counts["openings inside a frame"] = sum(
            e.position % jobs.BLOCK > 0 for e in self.events["opened"]
        )
        versions = {table: sorted(self.tables(table).items()) for table in self.job.tables}
        return self.job.outputs(lives, versions, end)

    def leaks(self) -> None:
        """In a long life, the median of the last quarter may exceed that of the second by a fifth, and a little."""
        for what, (promise, slack) in SLACK.items():
            lives = defaultdict(list)
            for e in self.events["usage"]:
                lives[e.process, what == "disk" or e.pid].append(vars(e)[what])
            for (name, _), values in lives.items():
                if (quarter := len(values) // 4) >= max(max(map(len, lives.values())) // 8, 2):
                    early, late = map(statistics.median, (values[quarter : 2 * quarter], values[-quarter:]))
                    # A controller that becomes leader gains a link with each node and client.
                    leading = 12 * (what == "files" and name.startswith("controller"))
                    story = f"the {what} of {name} grew from {early:.0f} to {late:.0f}"
                    self.rule([promise], late <= 1.2 * early + slack + leading, story)
