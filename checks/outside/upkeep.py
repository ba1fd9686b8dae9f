"""Scenes of what an operator meets: signals, clocks, disks at a start, `forget`, the tuner and full limits."""

import shutil
import time

from scenes import scene
from trial import eventually


@scene(flushes=True, force=True)
def signals(t):
    """Nodes are ended by one signal after another, while plans and tables change."""
    t.operate("switches", "updates")
    for name in "SIGTERM", "SIGINT", "SIGHUP", "SIGQUIT", "SIGUSR1", "SIGABRT", "SIGALRM", "SIGTERM":
        with t.fault("signalled", [t.dice.choice(t.nodes)], name):
            time.sleep(t.dice.uniform(0, 3))
        t.expect([17, 25], eventually(t.is_all_clear, 30), f"status is all clear within 30 s of {name}")
    t.finish([25, 37])


@scene(clocks=True, force=True)
def clocks(t):
    """The time of day steps by seconds or years, on any node or controller. The leader is killed once."""
    t.operate("switches", "updates", "guests")
    for step in range(12):
        for name in t.dice.sample(t.nodes, 2) + [t.leader()]:
            t.machine.set_clock(name, t.dice.choice([-1, 1]) * t.dice.choice([5, 40, 86_400, 10**9]))
        if step == 8:
            with t.fault("killed", [t.leader()]):
                time.sleep(4)
        time.sleep(3)
        t.expect(
            [45],
            step >= 8 or all(node["state"] == "up" for node in t.latest["nodes"]),
            "no step takes a node down",
        )
    t.expect([45], t.flows(), "output flows")
    t.finish([45])


@scene(nodes=4, lanes=32, readers="who,plain,loop")
def dead_start(t):
    """Behind a backlog a node starts on a disk that gives only errors. Later another starts on one that holds rubbish."""
    first, second = t.dice.sample(t.nodes, 2)
    with t.fault("killed", t.readers):
        time.sleep(5)
        with t.fault("killed", [first]):
            before = t.machine.fingerprint(first)
            with t.fault("bad_disk", [first], "dead"):
                t.expect(
                    [20], t.machine.run_alone(first, 40), "a node whose disk gives errors exits as it starts"
                )
            t.expect([20], t.machine.fingerprint(first) == before, "it leaves its files alone")
        is_clear = eventually(t.is_all_clear, 40)
    doubted = [node["name"] for node in t.latest["nodes"] if node["catching_up"]]
    if t.expect(
        [17],
        is_clear,
        f"repair ends within 40 s; single copies: {t.latest['single_copies']}, catching up: {doubted}",
    ):
        with t.fault("killed", [second]):
            blocks = t.machine.data / second / "blocks"
            blocks.write_bytes(rubbish := t.dice.randbytes(1 << 24))
        aside = eventually(lambda: list(blocks.parent.glob("blocks.unreadable-*")), 30)
        t.expect([20], aside and aside[0].read_bytes() == rubbish, "a file with no journal is set aside")
    t.finish([20, 37])


@scene(nodes=4, lanes=32, readers="who,plain,loop", etcd=False, accept=[True, False])
def both_copies(t):
    """Behind a backlog three nodes of four die together, and a new one joins. They are to be forgotten, and then return."""
    gone = t.nodes[:3]
    t.machine.kill(*t.readers)
    time.sleep(6)
    with t.fault("killed", gone):
        t.machine.start_node("node4")
        for name in t.readers:
            t.machine.start(name)
        names_them = lambda: any(name in line for line in t.latest["waiting_for"] for name in gone)
        t.expect([24, 58], eventually(names_them, 30), "status names the nodes that have the missing input")
        time.sleep(5)
        t.expect(
            [51],
            not any(t.order("forget", name).ok for name in gone),
            "plain forget refuses nodes that have only copies",
        )
        if t.settings.accept:
            t.expect(
                [51],
                all(t.order("forget", name, "--accept-loss").ok for name in gone),
                "they can be given up",
            )
        with t.fault("killed", t.sources):
            t.log("refusable")  # The judge sees it if a source goes on from less than was acknowledged.
        time.sleep(10)
        t.machine.kill(*t.sources)
    eventually(t.is_all_clear, 30)
    for name in t.sources:
        t.machine.start(name)
    t.finish([24, 37, 51])


@scene(
    nodes=[4, 5],
    lanes=32,
    rate=40,
    disk=[96, 1024],
    etcd=False,
    readers="who,plain,loop",
    how=["paused", "drained", "killed"],
)
def doubt(t):
    """Behind a backlog a node dies for good, and another sleeps or restarts with its disk. Then the sources restart."""
    dead, other = t.dice.sample(t.nodes, 2)
    if t.settings.how == "drained":
        t.expect([48], t.order("drain", other, seconds=25).ok, "drain returns within 25 s")
    with t.fault("killed", t.readers):
        time.sleep(12)
        t.for_good("killed", [dead])
        with t.fault("paused" if t.settings.how == "paused" else "killed", [other]):
            time.sleep(4)
        with t.fault("killed", t.sources):
            time.sleep(1)
    t.finish([12, 37])


@scene(tune=True, turns=300, nodes=5, readers="who,plain,loop")
def tuner(t):
    """With no orders the tuner does not thrash. Paused, it keeps its plan beside a slow node, and routes round a dead one."""

    def epoch_after(seconds):
        time.sleep(seconds)
        return eventually(t.status, 15)["epoch"]

    t.expect(
        [13], epoch_after(10) + 2 >= epoch_after(25), "a steady load causes at most two switches in 25 s"
    )
    t.expect([36], t.order("tune", "pause").ok, "the tuner can be paused")
    before = epoch_after(3)
    for _ in range(40):
        with t.fault("paused", t.nodes[:1]):
            time.sleep(0.3)
        time.sleep(0.1)
    t.expect([36], epoch_after(2) == before, "a paused plan stays")
    t.for_good("killed", t.nodes[:1])
    t.expect(
        [36],
        t.flows() and t.order("why").said.strip(),
        "a paused plan routes round a dead node, and `why` answers",
    )
    t.finish([36, 37])


@scene(nodes=4, readers="who,plain,loop", lanes=32)
def crowd(t):
    """Subscriptions with long names are made until their part of the view is full. Then the leader dies."""
    t.operate("switches", "updates")
    t.client("crowd", "crowd")
    refusal = eventually((path := t.folder / "crowd.error").exists, 90) and eventually(path.read_text, 1)
    t.expect(
        [99],
        refusal and "subscription" in refusal,
        f"one too many is refused with the reason; it was told: {refusal}",
    )
    with t.fault("killed", [t.leader()]):
        t.expect([40, 99], t.flows(), "output flows under a new leader")
    t.finish([37, 99])


@scene(etcd=False, nodes=4, lanes=32, force=True, readers="who,plain,loop", restarts=[True, True, False], age=[3, 8])
def gone_back(t):
    """The controller starts on an old copy of its store, perhaps with all nodes restarted. Later the right store is put back."""
    t.log("at stake", promises=[132])
    t.operate("switches", "updates")
    store, old, right = (t.machine.data / name for name in ("controller0", "old", "right"))
    time.sleep(4)
    with t.fault("paused", t.controllers):
        shutil.copytree(store, old)
    time.sleep(t.settings.age)
    t.rest_operators()
    with t.fault("killed", t.controllers + t.nodes * t.settings.restarts):
        began = time.monotonic()
        store.rename(right)
        old.rename(store)
    with t.fault("killed", t.sources + t.readers):
        time.sleep(0.5)
        acked = int(t.board["acked0"]), int(t.board["acked1"])
    time.sleep(15)
    t.expect([46, 132], "up" not in t.states().values(), "the nodes refuse a controller that has gone back")
    t.expect([46, 132], acked == (t.board["acked0"], t.board["acked1"]), "its sources get nothing acknowledged")
    with t.fault("killed", t.controllers + t.sources + t.readers):
        store.rename(old)
        right.rename(store)
        t.log("gone back", began=began)
    t.finish([46, 132])
