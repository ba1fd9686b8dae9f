"""Scenes with no room to spare: the fewest nodes, the least disks, less memory than before, and a sudden backlog."""

import contextlib
import time

import model
from scenes import scene, squall, storm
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


STORMY = {"seconds": 70, "flushes": True, "force": True, "tempo": 2}


@scene(**STORMY, credentials=True, nodes=[3, 4, 5, 6], etcd=[True, False], chains=[None, False])
def jury(t):
    """A storm in which clients have only their own rights."""
    storm(t)


@scene(
    **STORMY,
    etcd=False,
    nodes=[3, 4],
    memory=[72, 80],
    disk=[192, 1024],
    lanes=128,
    rate=10,
    state=True,
    chains=[None, True],
    readers="who,plain,loop,trailing",
    trails="loop",
    trail=[1, 1, 2],
)
def spill(t):
    """A storm in so little memory that what state has made for a trailing reader must go to the disks."""
    storm(t)


@scene(credentials=True, nodes=[4, 6], hosts=[2, 3], flushes=True, force=True, readers="who,plain,loop")
def hosts(t):
    """Clients have only their own rights. Whole hosts die, sleep, lose their disks or are cut off, and one stays away."""
    t.operate("switches", "updates")
    for turn in range(5):
        if not t.expect([17], eventually(t.is_all_clear, 30), "status is all clear within 30 s"):
            break
        time.sleep(3)
        host = t.machine.hosts[t.dice.choice(t.nodes)]
        lost = [name for name in t.nodes if t.machine.hosts[name] == host]
        faults = [("killed", lost), ("paused", lost), ("cut", lost, t.others(*lost))]
        if turn == 4:
            t.for_good(*t.dice.choice(faults))
            break
        with contextlib.ExitStack() as held:
            emptied = [("lost_disk", [name]) for name in lost]
            singles = [[each] for each in [*faults, ("cut", lost, [t.leader()])]]
            for fault in t.dice.choice([*singles, emptied]):
                held.enter_context(t.fault(*fault))
            time.sleep(t.dice.uniform(1, 6))
    t.expect([12, 37], t.flows(), "output flows without a host")
    t.finish([12, 37])


@scene(power=True, credentials=[True, False], etcd=[True, False], nodes=[3, 4, 5], flushes=True, force=True)
def blackout(t):
    """Again and again the power is cut, perhaps behind a backlog, or with a node cut off. The sources may outlive it."""
    t.operate("switches", "updates")
    for _ in range(6):
        one = [t.dice.choice(t.nodes)]
        before = [("killed", t.readers), ("cut", one, t.others(*one)), ("cut", one, t.sources)]
        time.sleep(t.dice.uniform(0, 3))
        with contextlib.ExitStack() as held:
            for fault in t.dice.sample(before, t.dice.randrange(3)):
                held.enter_context(t.fault(*fault))
            time.sleep(t.dice.uniform(0.1, 3))
            with t.fault("powerless", t.nodes + t.controllers + t.members + t.sources * t.dice.randrange(2)):
                time.sleep(0.5)
        acked = min(t.board["acked0"], t.board["acked1"])
        goes_on = eventually(lambda at=acked: t.output() > at + 4 * model.FRAME, 40)
        if not t.expect([15, 37], goes_on, "the stream goes on within 40 s of a power cut"):
            return t.finish([], 0)
    t.finish([15, 37])


@scene(**STORMY, rectangles=True, credentials=[True, False], etcd=False, chains=None, homes=[0, 2])
def rectangles(t):
    """A storm in which the sources share the input's second axis, and not its first."""
    t.log("at stake", promises=[133])
    storm(t)


@scene(**STORMY | {"seconds": 20}, drives=3, nodes=4, disk=128, lanes=32, rate=10, etcd=False, power=True, homes=[0, 2], readers="who,plain,loop")
def drives(t):
    """Nobody reads, while nodes lose, regain and add single drives. After each repair another node is lost, or the power."""
    t.log("at stake", promises=[11, 18, 413])
    t.operate("switches", "updates")
    with t.fault("killed", t.readers):
        for how in t.dice.sample(["empty", "old", "removed", "added"], 4):
            one, other = t.dice.sample(t.nodes, 2)
            second = [("lost_disk", [other]), ("lost_disk", [other], True), ("powerless", t.nodes + t.controllers)]
            for fault in ("changed_drive", [one], t.dice.choice(t.machine.drives[one]), how), t.dice.choice(second):
                time.sleep(1)
                if t.expect([17, 413], eventually(t.is_all_clear, 40), "repair ends within 40 s"):
                    with t.fault(*fault):
                        restart_a_source(t)
    t.expect([37, 413], t.flows(), "output flows within 30 s of the last fault")
    squall(t, t.settings.seconds)
    t.finish([11, 18, 413])
