"""Scenes of readers that are away, of clients that are idle, and of answers that come in parts."""

import time

import model
import numpy as np
import record
from homes import acked_frames, takes_input
from restarts import STORMY
from scenes import scene, storm
from trial import NEVER, Trial, eventually

# The reader `trailing` keeps up here, except while a scene holds it back.
AWAY = {
    "readers": "who,plain,loop,wide,trailing",
    "trails": ["wide", "wide", "loop", "plain"],
    "trail": 0,
    "state": True,
    "sliced": False,
    "lanes": 32,
    "rate": 10,
    "nodes": [3, 4],
    "memory": 128,
    "disk": 512,
    "etcd": False,
    "force": True,
    "homes": [0, 2],
}


def cached_pages(t: Trial) -> dict[str, np.ndarray]:
    """For each node, the offsets in its file of the pages that begin as a token of the trailing output does."""
    got = [e.data for e in record.load(t.folder) if e.kind == "got" and e.output == t.settings.trails]
    marks, pages = np.concatenate(got).view(np.uint64), {}
    for node in t.nodes:
        starts = np.fromfile(t.machine.data / node / "blocks", np.uint64)[::512]
        pages[node] = 4096 * np.flatnonzero(np.isin(starts, marks) & (starts > 0))
    return pages


def catches_up(t: Trial, seconds: float) -> bool:
    lag = 2 * t.settings.rate * model.FRAME
    return eventually(lambda: t.board["due"] - t.board["trailing"] < lag, seconds)


@scene(**AWAY | {"readers": "who,plain,loop,trailing", "leisure": 4}, how=["killed", "paused"], turns=2000)
def away(t: Trial) -> None:
    """A reader is away for a minute, while plans and tables change. Nobody else may notice."""
    t.log("at stake", promises=[120])
    t.operate("switches", "updates")
    input_lags, output_lags = [], []

    def watch(seconds: float) -> None:
        for _ in range(int(10 * seconds)):
            time.sleep(0.1)
            input_lags.append(t.board["due"] - acked_frames(t) * model.FRAME)
            output_lags.append(t.board["due"] - min(t.board["plain"], t.board["loop"]))

    time.sleep(5)
    with t.fault(t.settings.how, ["trailing"]):
        watch(60)
    watch(15)
    t.expect([120], catches_up(t, 1), "the reader catches up within 15 s")
    second = t.settings.rate * model.FRAME
    waited, delay = max(input_lags) / second, np.percentile(output_lags, 99) / second
    t.expect([120], waited < 2, f"no input is refused; some waited for {waited:.1f} s")
    t.expect([120], delay < 2, f"the other readers' p99 delay is under 2 s; it is {delay:.1f} s")
    t.log("counted", what="worst p99 delay beside an absence, ms", count=int(1000 * delay))
    t.finish([28, 120])


@scene(**AWAY)
def rotten(t: Trial) -> None:
    """What is kept for a reader is damaged, and nodes restart or go back to old disks, also as it catches up."""
    t.log("at stake", promises=[121])
    t.operate("switches", "updates")
    damaged = 0
    for _ in range(3):
        one = [t.dice.choice(t.nodes)]
        faults = [("killed", one), ("paused", one), ("lost_disk", one, True), ("killed", t.sources)]
        faults += [("bad_disk", one, how) for how in ("dead", "hung", "garbled")]
        with t.fault("killed", ["trailing"]):
            time.sleep(15)
            # A node that is paused cannot give such a page to input before it has been damaged.
            with t.fault("paused", t.nodes):
                for node, offsets in cached_pages(t).items():
                    with open(t.machine.data / node / "blocks", "r+b") as file:
                        for offset in offsets[::3]:
                            file.seek(offset + t.dice.randrange(8, 120))
                            damaged += bool(file.write(b"rotten"))
            t.expect([17], eventually(t.is_all_clear, 40), "repair ends within 40 s")
        time.sleep(t.dice.uniform(0, 1))
        with t.fault(*t.dice.choice(faults)):
            time.sleep(t.dice.uniform(0, 4))
        t.expect([37, 121], catches_up(t, 30), "the reader catches up within 30 s")
    t.log("counted", what="cached values damaged", count=damaged)
    t.expect([120], damaged, "missed output is found on the disks")
    t.finish([28, 121])


@scene(**AWAY | STORMY | {"trail": [4, 8], "memory": [128, 256]}, chains=[False, True], fill_after=[0, 0, 2])
def away_storm(t: Trial) -> None:
    """A storm with guests, in which a reader always trails by seconds."""
    t.log("at stake", promises=[121])
    storm(t)


@scene(**AWAY | {"disk": 128, "nodes": 4, "trails": "wide", "rate": 20})
def crowded_out(t: Trial) -> None:
    """The store fills once with no reader, and once with one reader away. Then a disk is lost."""
    t.log("at stake", promises=[122])
    backlogs = []
    for absent in t.readers, ["trailing"]:
        with t.fault("killed", absent):
            is_full = eventually(lambda: "full" in " ".join(t.latest["waiting_for"]), 60)
            t.expect([58, 77], is_full, "status says that the store is full")
            time.sleep(3)
            backlogs.append(acked_frames(t) - t.latest["run"]["floor"] // model.FRAME)
            if absent != t.readers:
                with t.fault("lost_disk", [t.dice.choice(t.nodes)]):
                    time.sleep(4)
                t.expect([17, 122], eventually(t.is_all_clear, 40), "repair ends within 40 s")
        t.expect([77, 122], catches_up(t, 40), "the reader catches up within 40 s")
        time.sleep(3)
    t.expect([122], backlogs[1] >= 0.95 * backlogs[0], f"kept output takes no room from input: {backlogs}")
    t.finish([77, 122])


@scene(**AWAY, sleeps=[True, False])
def second_run(t: Trial) -> None:
    """A run is stopped while output is kept, perhaps behind a node's back. The next has other bytes under the same names."""
    with t.fault("paused", ["trailing"]):
        time.sleep(15)
        t.expect([120], any(map(len, cached_pages(t).values())), "missed output is found on the disks")
        t.machine.kill(*t.readers, *t.sources, "sleeper")
    t.board["end"] = 0
    assert eventually(lambda: t.board["due"] == NEVER, 5), "the clock did not stop"
    with t.fault("paused", t.nodes[-1:] * t.settings.sleeps):
        assert t.order("stop", "--discard-unread").ok, "the first run did not stop"
        for name in record.BOARD:
            t.board[name] = NEVER * (name == "end")
        t.log("anew")
        t.log("at stake", promises=[10, 121])
        t.begin()
    with t.fault("killed", ["trailing"]):
        t.operate("switches")
        time.sleep(15)
    t.finish([10, 121])


@scene(**AWAY | {"trails": "wide", "lanes": 256, "rate": 3, "memory": 512}, credentials=[True, False])
def parts(t: Trial) -> None:
    """Answers of 4 MiB cross a slow link, so that kills, pauses, cuts and switches fall between their parts."""
    t.log("at stake", promises=[123])
    t.operate("switches", "updates")
    with t.fault("slow", t.nodes, ["trailing"], 8000):
        for _ in range(10):
            one = [t.dice.choice([*t.nodes, "trailing"])]
            cut = ("cut", [t.dice.choice(t.nodes)], ["trailing", "wide"], t.dice.random() < 0.5)
            with t.fault(*t.dice.choice([("killed", one), ("paused", one), cut])):
                time.sleep(t.dice.choice([0, 0.5, 3]))
            wanted = t.board["trailing"] + 4 * model.FRAME
            goes_on = eventually(lambda at=wanted: t.board["trailing"] >= at, 30)
            if not t.expect([37, 123], goes_on, "four frames cross in 30 s, where fifty would fit"):
                break
    t.finish([37, 123])


@scene(**AWAY | {"nodes": 6, "memory": 256}, credentials=[True, False], how=["idle", "asleep", "bereft"])
def idle(t: Trial) -> None:
    """Nothing is sent for 70 s. Meanwhile the clients may sleep, or a node may restart and another die."""
    t.log("at stake", promises=[124])
    time.sleep(5)
    t.pace = 0
    with t.fault("paused", (t.sources + t.readers) * (t.settings.how == "asleep")):
        time.sleep(50)
        with t.fault("killed", t.nodes[:1] * (t.settings.how == "bereft")):
            time.sleep(1)
        time.sleep(19)
    t.expect([47, 124], all(node["state"] == "up" for node in t.latest["nodes"]), "idle nodes stay up")
    t.for_good("killed", t.nodes[1:2] * (t.settings.how == "bereft"))
    t.pace, began, due = 1, time.monotonic(), int(t.board["due"])
    t.expect([124], eventually(lambda: t.output() > due, 10), "output resumes within 10 s")
    t.log("counted", what="worst wait after idling, ms", count=int(1000 * (time.monotonic() - began)))
    t.operate("switches", "updates")
    t.expect([124], takes_input(t) and t.flows(), "output flows")
    t.finish([7, 124])
