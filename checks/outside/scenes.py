"""What happens in a run. A scene harms the trial and says what it expects meanwhile; the judge does the rest."""

import contextlib
import random
import re
import threading
import time

import numpy as np
from model import FRAME
from trial import background, eventually

SCENES = {}


def scene(**settings):
    """A list among the settings is a choice, which the seed makes."""
    return lambda play: SCENES.setdefault(play.__name__, (play, settings))[0]


def draw(name, seed):
    usual = {
        "nodes": [4, 5, 6],
        "etcd": True,
        "memory": [256, 512],
        "disk": 1024,
        "lanes": [32, 64],
        "rate": 20,
        "turns": 1,
        "state": [True, False],
        "readers": "who,plain,loop,casual",
        "sliced": [True, False],
        "lead": [2, 5],
        "fill_after": 0,
        "give_up_after": 0,
        "suppliers": 0,
        "tune": [True, False],
        "chains": False,
        "flushes": False,
        "force": False,
        "leisure": 1,
        "clocks": False,
        "files": False,
        "credentials": False,
        "hosts": 0,
        "power": False,
        "trails": "plain",
        "trail": 6,
        "homes": 0,
        "racks": True,
        "toil": 0,
        "rectangles": False,
        "stirred": False,
        "chain": None,
        "fixed": False,
        "commits": False,
        "endless": False,
        "old": False,
        "drives": 1,
        "cluster": None,
    }
    dice = random.Random(seed)
    return {
        key: dice.choice(value) if isinstance(value, list) else value
        for key, value in (usual | SCENES[name][1]).items()
    }


def draw_fault(t, dice, losses):
    """A victim, and the arguments of `Trial.fault`."""
    victim = dice.choice(
        dice.choice([t.nodes] * 5 + [[t.leader()]] * 2 + [t.members or t.nodes, t.sources + t.readers])
    )
    one, rest = [victim], t.others(victim)
    peers = dice.choice(
        [rest, rest, [dice.choice(t.nodes)], t.nodes, t.controllers, t.members or rest, t.sources + t.readers]
    )
    peers = [name for name in peers if name != victim] or rest
    half = dice.sample(rest, len(rest) // 2)
    faults = [("killed", one), ("paused", one)] * 3 + [
        ("cut", one, peers),
        ("cut", one, peers, False),
        ("cut", peers, one, False),
    ] * 2
    faults += [("lossy", one, peers), ("slow", one, peers, 2000), ("cut", half, t.others(*half))]
    if victim in t.nodes:
        faults += [("bad_disk", one, how) for how in ("dead", "full", "hung")]
        faults += [("lost_disk", one), ("lost_disk", one, True)] * 5 * losses + [
            ("flipped_bits", one)
        ] * losses
    return victim, dice.choice(faults + [("paused", one, True), ("killed", one)] * 6 * (victim in t.sources))


def rage(t, dice, until, busy, loss):
    """Faults overlap freely, but a disk is lost only when `status` allows it."""
    while time.monotonic() + (pause := dice.uniform(0.3, 2.5)) < until:
        time.sleep(pause)
        victim, fault = draw_fault(t, dice, not loss.locked())
        destroys = fault[0] in ("lost_disk", "flipped_bits")
        with contextlib.ExitStack() as held:
            locks = [busy.setdefault(victim, threading.Lock())] + [loss] * destroys
            if (
                not all(lock.acquire(False) and held.callback(lock.release) for lock in locks)
                or destroys
                and not t.is_all_clear()
            ):
                continue
            if dice.random() < 0.6 and t.switching.wait(2):
                time.sleep(dice.uniform(0, 0.05))
            with t.fault(*fault):
                time.sleep(dice.choice([0.2, 1, 1, 2, 4, 8]) * dice.uniform(0.5, 1.3))
            passed = int(t.board["due"])
            if fault[0] == "flipped_bits" and not eventually(
                lambda at=passed: t.latest["run"]["floor"] > at, 15
            ):
                held.pop_all()  # Damage that nobody has noticed may remain, so no other disk may be lost.


@scene(
    seconds=70,
    flushes=True,
    force=True,
    etcd=[True, True, False],
    fill_after=[0, 0, 0, 2],
    chains=[False, False, True],
    tempo=[2, 3],
)
def storm(t):
    """Overlapping faults that heal, aimed inside switches, while tables change and guests come and go."""
    t.operate("switches", "updates", *["guests"] * (t.settings.chains is not None))
    weather(t)
    t.finish([37])


def squall(t, seconds):
    """`tempo` series of faults, side by side."""
    until, busy, loss = time.monotonic() + seconds, {}, threading.Lock()
    dice = [random.Random(f"{t.settings.seed} {number}") for number in range(t.settings.tempo)]
    for thread in [background(rage, t, each, until, busy, loss) for each in dice]:
        thread.join()


def weather(t):
    """The faults of a storm, and the recovery from them."""
    busy, loss = {}, threading.Lock()
    for half in range(2):
        until = time.monotonic() + t.settings.seconds / 2
        dice = [random.Random(f"{t.settings.seed} {half} {number}") for number in range(t.settings.tempo)]
        for thread in [background(rage, t, each, until, busy, loss) for each in dice]:
            thread.join()
        if half == 0 and t.dice.random() < 0.5:
            with t.fault("killed", t.nodes + t.controllers + t.members + t.sources):
                time.sleep(1)
    t.expect([37, 38, 39, 40], t.flows(), "output flows within 30 s of the last fault")
    t.expect([17, 58], eventually(t.is_all_clear, 15), "status is all clear after the storm")


@scene(
    seconds=70,
    flushes=True,
    force=True,
    etcd=False,
    chains=None,
    tempo=[1, 2],
    memory=128,
    lanes=[64, 128],
    state=True,
    leisure=0.5,
)
def tight(t):
    """A storm on nodes with little memory, under a feedback loop."""
    storm(t)


@scene(rate=40, readers=["who,plain,loop", "who,plain,loop,trailing"], steady=True)
def calm(t):
    """Switches, updates and guests under load, with no fault."""
    t.operate("switches", "updates", "guests")
    time.sleep(40)
    t.finish([7])


@scene(
    nodes=4,
    turns=2000,
    lanes=32,
    state=[True, True, False],
    readers="who,plain,loop",
    disk=128,
    force=True,
    haste=6,
)
def overload(t):
    """Switches with no fault, while more is offered than the nodes can compute."""
    t.operate("switches")
    t.pace = t.settings.haste
    time.sleep(40)
    t.finish([6, 7, 44])


@scene(nodes=3, turns=6000, lanes=32, state=False, readers="casual", disk=256, lead=0.5, tune=False)
def laggard(t):
    """A best-effort reader under overload and table updates, whose link to the controllers hangs now and then."""
    t.operate("updates")
    t.pace = 4
    for _ in range(5):
        time.sleep(3)
        before = t.board["acked0"]
        with t.fault("cut", ["casual"], t.controllers):
            time.sleep(4)
    t.expect([74], t.board["acked0"] > before, "ingress goes on while a best-effort reader is away")
    t.finish([44])


@scene(
    how=["killed", "paused", "deaf", "mute", "one peer", "lossy"],
    layout=["dealt", "corner-turn"],
    switches=[True, False],
)
def lasting(t):
    """One node fails and never heals, while updates and perhaps switches go on."""
    t.order("switch", "--layout", t.settings.layout, "--force")
    t.operate("updates", *["switches"] * t.settings.switches)
    time.sleep(5)
    how, (victim, peer) = t.settings.how, t.dice.sample(t.nodes, 2)
    one, rest = [victim], t.others(victim)
    links = {
        "deaf": ("cut", rest, one, False),
        "mute": ("cut", one, rest, False),
        "one peer": ("cut", one, [peer]),
    }
    links["lossy"] = ("lossy", one, rest)
    t.for_good(*links.get(how, (how, one) if how in ("killed", "paused") else ("bad_disk", one, how)))
    time.sleep(15)
    promises = [12, 37] + [39] * (how in links) + [38] * (how in ("dead", "full", "hung"))
    t.finish(
        promises if t.expect(promises, t.flows(), f"output flows beside a node that is {how}") else [], 20
    )


@scene(how=["dead", "full", "hung"], state=True, nodes=4, layout="corner-turn", switches=False)
def bad_disk(t):
    """The same, for a disk under a live process."""
    lasting(t)


def lose_another(t, first):
    is_clear = eventually(t.is_all_clear, 40)
    doubted = [node["name"] for node in t.latest["nodes"] if node["catching_up"]]
    if t.expect(
        [17],
        is_clear,
        f"repair ends within 40 s; single copies: {t.latest['single_copies']}, catching up: {doubted}",
    ):
        t.for_good("lost_disk", [t.dice.choice([name for name in t.nodes if name != first])])


@scene(how=["dead", "hung"], state=False, nodes=4, lanes=32, readers="who,plain")
def second_loss(t):
    """Behind a backlog a disk fails for good. Once `status` is all clear, another is lost."""
    victim = t.dice.choice(t.nodes)
    with t.fault("killed", t.readers):
        time.sleep(8)
        t.for_good("bad_disk", [victim], t.settings.how)
        time.sleep(20)
        lose_another(t, victim)
    t.finish([11, 18])


@scene(nodes=7, disk=96, lanes=32, rate=40, etcd=False, readers="who,plain,loop", pauses=[True, True, False])
def full_store(t):
    """Nobody reads until the store is full, and nodes may pause meanwhile. Then two disks are lost in turn."""
    with t.fault("killed", t.readers):
        for name in t.nodes[:5] * t.settings.pauses:
            with t.fault("paused", [name]):
                time.sleep(3.5)
        t.expect(
            [58, 77],
            eventually(lambda: "full" in " ".join(t.latest["waiting_for"]), 60),
            "status says that the store is full",
        )
        run = eventually(t.status, 15)["run"]
        t.expect([6, 76], run["ingested"] < run["limit"] + FRAME, "no block is taken that begins beyond the limit")
        t.for_good("lost_disk", [t.nodes[-1]])
        time.sleep(5)
        lose_another(t, t.nodes[-1])
    t.finish([6, 15, 18, 77])


@scene(pause=[True, True, False], lead=5)
def deposed(t):
    """Leaders lose etcd, and perhaps sleep, while new clients go on calling them."""
    t.operate("updates", "guests")
    for _ in range(3):
        time.sleep(4)
        with t.fault("cut", [leader := t.leader()], t.members):
            with t.fault("paused", [leader]) if t.settings.pause else contextlib.nullcontext():
                t.order("switch", "--force", through=(t.controllers.index(leader) + 1) % 3, seconds=20)
            time.sleep(6)
    t.expect([40], t.flows(), "output flows after changes of leader")
    t.finish([37, 40])


@scene(old=[True, False])
def etcd_disk(t):
    """A member of etcd comes back with an old or empty disk, and is simply started. Then another dies for good."""
    t.operate("switches", "updates")
    with t.fault("lost_disk", ["etcd0"], t.settings.old):
        time.sleep(10)
        (log := t.folder / "etcd0.log").write_text("")
    t.expect(
        [10, 46], eventually(lambda: "votes again" in log.read_text(), 50), "the member rejoins as a learner"
    )
    t.for_good("killed", ["etcd1"])
    time.sleep(15)
    t.finish([40, 46])


@scene(spared=[0, 1], lead=2)
def deaf_leader(t):
    """The leader can reach etcd for good, and otherwise at most one node. Its successors are restarted."""
    deaf = t.leader()
    t.for_good("cut", [deaf], t.others(deaf, *t.members, *t.nodes[: t.settings.spared]))
    for _ in range(3):
        time.sleep(5)
        if not t.expect([37, 40], t.flows(), "output flows although a controller is cut off"):
            return t.finish([], 0)
        with t.fault("killed", [name for name in t.controllers if name != deaf]):
            time.sleep(4)
    t.finish([37, 40])


@scene(lead=5, pause=[0, 2.5], readers="who,plain,loop")
def leaderless(t):
    """Every controller dies, perhaps soon after a pause of the input."""
    for pace, seconds in (1, 10), (0, t.settings.pause), (1, 2):
        t.pace = pace
        time.sleep(seconds)
    acked, output, second = t.board["acked0"], t.output(), t.settings.rate * 4096
    with t.fault("killed", t.controllers):
        time.sleep(8)
        t.expect([41], t.board["acked0"] - acked > 7 * second, "ingress goes on with no controller")
        lasted = (t.output() - output) / second
        t.expect(
            [41],
            lasted > 4,
            f"output goes on for about the lead of 5 s with no controller; it did for {lasted:.1f} s",
        )
    t.finish([37, 40])


@scene(fill_after=2, lead=10)
def fill(t):
    """One source is cut from the leader alone. Then one really dies."""
    time.sleep(8)
    with t.fault("cut", ["source1"], [t.leader()]):
        time.sleep(5)
    time.sleep(8)
    with t.fault("killed", ["source0"]):
        time.sleep(3)
        t.expect([71], t.flows(10), "output flows while an absent source is filled")
    time.sleep(5)
    t.finish([37, 71])


@scene(
    verb=["stop", "remove"],
    how=["new leader", "new leader", "sources cut", "sources killed"],
    readers="who,plain",
    state=False,
)
def hasty(t):
    """A plain `stop` or `remove` comes when input has been acknowledged of which the leader has not heard."""
    t.pace, leader = 0, t.leader()
    t.board["due"] = (
        t.board["due"] // 102_400 + 1
    ) * 102_400  # Whole frames and sums, so that all can be confirmed.
    assert eventually(lambda: t.latest["run"]["floor"] == t.board["due"], 15), (
        "the readers did not confirm everything"
    )
    cut = ([leader], t.members) if t.settings.how == "new leader" else (t.sources, t.controllers)
    with t.fault("killed", t.readers), t.fault("cut", *cut):
        t.board["due"] += 204_800
        assert eventually(lambda: min(t.board["acked0"], t.board["acked1"]) == t.board["due"], 10), (
            "nothing was acknowledged"
        )
        with t.fault("killed", t.sources) if t.settings.how == "sources killed" else contextlib.nullcontext():  # noqa: SIM117
            with (
                t.fault("cut", ["operator"], [leader])
                if t.settings.how == "new leader"
                else contextlib.nullcontext()
            ):
                t.order("tables", "--json")
                if (
                    t.order(t.settings.verb, *["plain"] * (t.settings.verb == "remove"), guest="plain").ok
                    and t.settings.verb == "stop"
                ):
                    return
    t.finish([37])


@scene(chains=True, state=[False, False, False, True], readers="who,plain,loop")
def guests(t):
    """With no fault, guests with state come and go in chains. Then a node is drained."""
    t.operate("guests", "switches", "updates")
    time.sleep(35)
    t.rest_operators()
    if t.expect([7, 66], t.flows(10), "output flows after guests have left"):
        time.sleep(8)
        t.expect([48, 57], t.order("drain", t.nodes[0], seconds=25).ok, "drain returns within 25 s")
    t.finish([7, 66], 20)


@scene(nodes=5, lanes=32, readers="who,plain,loop,trailing")
def rolling(t):
    """Nodes are drained and replaced in turn. The last sleeps, and is then lost together with another."""
    for name in t.nodes[:3]:
        t.expect([17, 50], eventually(t.is_all_clear, 20), "status is all clear within 20 s")
        answer = t.order("drain", name, seconds=25)
        said = " ".join(re.sub("[│|]", "", answer.said).split())[-250:]
        if not t.expect([48, 50], answer.ok, f"drain returns within 25 s: {said}"):
            return t.finish([50])
        with t.fault(*(("paused" if name == t.nodes[2] else "lost_disk"), [name])):
            time.sleep(5)
        time.sleep(3)
    state = next(node["state"] for node in t.latest["nodes"] if node["name"] == name)
    if (
        t.expect([49], state == "drained", f"a drained node that was paused stays drained; it is {state}")
        or t.order("drain", name).ok
    ):
        t.for_good("lost_disk", [name])
        t.for_good("lost_disk", [t.nodes[3]])
    t.finish([48, 50])


@scene(
    victim=["plain", "plain", "source0"],
    speed=1,
    nodes=3,
    lanes=128,
    rate=4,
    etcd=False,
    state=False,
    readers="who,plain",
)
def slow_link(t):
    """A client's link loses nothing, but needs seconds for each message."""
    is_source, speed = t.settings.victim == "source0", t.settings.speed
    counter = "acked0" if is_source else "plain"
    with t.fault(
        "slow", *((["source0"], t.nodes, 150 * speed) if is_source else (t.nodes, ["plain"], 4 * speed))
    ):
        time.sleep(10)
        before = int(t.board[counter])
        t.expect(
            [37, 39],
            eventually(lambda: t.board[counter] > before, 50),
            "a frame crosses in 50 s, where three or more would fit",
        )
    t.finish([37, 39])


@scene(readers="who,plain,loop", etcd=False, lanes=32)
def late(t):
    """Two requests are held up until their callers have given up. One arrives in its own run, and one in the next."""

    def is_subscribed():
        return any(each["name"] == "spare" for each in eventually(t.status, 10)["run"]["subscriptions"])

    t.order("read", "plain", "--to", "-", "--subscription", "spare", "--best-effort", seconds=1)
    for request in ("unsubscribe", "stop"):
        t.client(request, "latecomer", request)
    time.sleep(3)
    with t.fault("cut", ["stop"], t.controllers):
        with t.fault("cut", ["unsubscribe"], t.controllers):
            t.board["go"] = 1
            error = t.folder / "unsubscribe.error"
            assert eventually(error.exists, 25) and is_subscribed(), "the request was not held up"
        promise = 54 if eventually(error.read_text, 1) == "OutcomeUnknown" else 53
        t.expect(
            [promise],
            not eventually(lambda: not is_subscribed(), 15),
            "a failed request that status did not show never acts",
        )
        t.finish([7])
        t.log("over")
        assert t.order("stop", "--discard-unread").ok and t.order("submit", t.folder / "host.toml").ok, (
            "no second run"
        )
    t.expect(
        [52],
        not eventually(lambda: t.latest["state"] == "idle" and t.status()["state"] == "idle", 25),
        "a late stop spares the next run",
    )


@scene(seconds=70, flushes=True, force=True, etcd=[True, False], chains=None, tempo=2, files=True)
def archive(t):
    """A storm in which dumps are taken up to the newest sample, and a `read` into a file is killed again and again."""
    t.machine.start(
        "file", [*t.machine.retune, "read", "plain", "--to", t.folder / "plain.npy", "--subscription", "file"]
    )
    t.operate("dumps", "kills_of_the_recorder")
    storm(t)
    if t.expect([84], eventually(lambda: t.machine.processes["file"].poll() == 0, 30), "the recording ends"):
        t.log("recorded", data=np.load(t.folder / "plain.npy"))


@scene(
    seconds=70,
    flushes=True,
    force=True,
    etcd=False,
    disk=[96, 512],
    lanes=32,
    rate=10,
    readers="who,plain,loop",
    tempo=3,
)
def hoard(t):
    """A storm while nobody reads, so that every block is still needed after many repairs and lost disks."""
    readers, t.readers = t.readers, []
    with t.fault("killed", readers):
        t.operate("switches", "updates")
        squall(t, t.settings.seconds)
    t.readers = readers
    t.finish([11, 18, 37])


@scene(force=True)
def members(t):
    """One member of etcd after another returns with an old or empty disk, while the others or the leader sleep, die or are cut off."""
    t.operate("switches", "updates", "guests")
    for _ in range(5):
        victim, other, _ = t.dice.sample(t.members, 3)
        log, rest = t.folder / f"{victim}.log", t.others(other)
        beside = t.dice.choice(
            [("paused", [other]), ("killed", [other]), ("cut", [other], rest), ("killed", [t.leader()])]
        )
        with contextlib.ExitStack() as held:
            with t.fault("lost_disk", [victim], t.dice.random() < 0.7):
                time.sleep(t.dice.uniform(0, 2))
                log.write_text("")
                held.enter_context(t.fault(*beside))
            time.sleep(t.dice.uniform(0, 5))
        is_whole = lambda: "votes again" in log.read_text() and t.order("tables", "--json", seconds=3).ok  # noqa: B023
        if not t.expect([40, 46], eventually(is_whole, 45), f"{victim} rejoins as a learner within 45 s"):
            break
        time.sleep(4)
    t.finish([37, 40, 46])
