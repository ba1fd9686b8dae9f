"""Scenes with no room to spare: the fewest nodes, the least disks, less memory than before, and a sudden backlog."""

import contextlib
import time

import model
from scenes import scene
from trial import eventually


def restart_a_source(t):
    """It is killed, or replaced while it sleeps."""
    victim = [t.dice.choice(t.sources)]
    with t.fault(*t.dice.choice([("killed", victim), ("killed", t.sources), ("paused", victim, True)])):
        time.sleep(t.dice.uniform(0, 1.5))


@scene(nodes=3, credentials=True, etcd=[True, False], flushes=True, force=True, readers="who,plain,loop")
def rights(t):
    """Clients have only their own rights. Sources restart again and again, while one of three nodes is out of reach."""
    t.operate("switches", "updates")
    until = time.monotonic() + 45
    while time.monotonic() < until:
        one = [t.dice.choice(t.nodes)]
        faults = [("killed", one), ("paused", one), ("cut", one, t.sources), ("cut", one, t.others(*one))]
        with t.fault(*t.dice.choice(faults)):
            time.sleep(t.dice.uniform(0, 1))
            restart_a_source(t)
            time.sleep(t.dice.uniform(0, 2))
        time.sleep(t.dice.uniform(0, 2))
    t.expect([37, 39], t.flows(), "output flows within 30 s of the last fault")
    t.finish([27, 37])


@scene(
    nodes=[3, 4, 5, 6],
    disk=16,
    lanes=[256, 512],
    rate=2,
    etcd=False,
    readers="who,plain,loop",
    loses=[True, False],
)
def least(t):
    """The disks are as small as `submit` takes, and full behind sleeping readers. Sources restart, and a node may die."""
    for turn in range(8):
        with t.fault("paused", t.readers):
            t.pace = 5
            time.sleep(1.5)
            with t.fault("paused", [t.dice.choice(t.nodes)]) if turn in (1, 2) else contextlib.nullcontext():
                restart_a_source(t)
                time.sleep(1)
        t.pace, before = 1, t.output()
        if not t.expect(
            [37, 77],
            eventually(lambda at=before: t.output() > at + 4 * model.FRAME, 30),
            "the stream goes on once it is read",
        ):
            return t.finish([], 0)
        if turn == 5 and t.settings.loses and eventually(t.is_all_clear, 15):
            t.for_good("killed", [t.dice.choice(t.nodes)])
    t.finish([12, 37, 77])


@scene(nodes=5, memory=512, less=[48, 64, 96], lanes=[128, 256], rate=10, state=True, etcd=False, force=True)
def shrunk(t):
    """Two nodes in turn come back at once with less memory, while plans and tables change."""
    t.operate("switches", "updates")
    for name in t.dice.sample(t.nodes, 2):
        time.sleep(6)
        t.for_good("shrunk", [name], t.settings.less)
        time.sleep(6)
        t.expect([37, 50], t.flows(), "output flows beside a node with less memory")
    with t.fault("killed", t.readers):
        time.sleep(5)
    t.finish([37, 50])


@scene(
    nodes=4,
    turns=8000,
    lanes=8,
    rate=10,
    state=True,
    sliced=False,
    tune=False,
    readers="who,plain,loop",
    layout=["dealt", "unfused", "fetched"],
    delay=[0.2, 1, 2],
)
def burst(t):
    """Much input comes at once, and a switch with state just after it. There is no fault."""
    time.sleep(5)
    t.board["due"] = end = t.board["due"] + 2000 * model.FRAME
    assert eventually(lambda: min(t.board["acked0"], t.board["acked1"]) >= end, 60), "the burst was not taken"
    time.sleep(t.settings.delay)
    answer = t.order("switch", "--layout", t.settings.layout, "--force")
    if t.expect([57], not answer.unknown, "a switch is carried out or refused") and answer.ok:
        t.expect(
            [34],
            eventually(lambda: len(t.latest["run"]["plans"]) == 1, 20),
            "the old plan leaves within 20 s",
        )
    t.finish([7, 44])
