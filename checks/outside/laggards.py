"""Scenes of work that is too slow: nodes that hold state, and best-effort guests."""

import contextlib
import json
import re
import time
from types import SimpleNamespace

from scenes import scene
from trial import Trial, background, eventually

# The loop then takes about 0.4 of a core in all, so an owner that stutters falls ever further behind.
HEAVY_STATE = {"state": True, "nodes": 4, "lanes": 64, "rate": 10, "toil": 600, "readers": "who,plain,loop"}


def worst_delay(t: Trial, seconds: float) -> float:
    delays = []
    eventually(lambda: delays.append(t.delay()), seconds)
    return max(delays)


def catches_up(t: Trial, seconds: float = 30) -> bool:
    return eventually(lambda: t.delay() < 1, seconds)


def crawl(t: Trial, node: str, how: str) -> tuple:
    """The fault by which a node's processor or link is far too slow for its shard."""
    return ("stuttering", [node]) if how == "processor" else ("narrow", [node], peers(t, node), 600)


def peers(t: Trial, node: str) -> list[str]:
    return [name for name in t.nodes + t.sources + t.readers if name != node]


def mishap(t: Trial, owner: str, heirs: list[str]) -> tuple:
    """A fault to strike while state leaves `owner`."""
    heir = [t.dice.choice(heirs)]
    faults = [(how, who) for how in ("killed", "paused") for who in ([owner], heir, [t.leader()], ["loop"])]
    faults += [("cut", [owner], heirs), ("cut", ["loop"], heir), ("cut", ["loop"], t.controllers)]
    return t.dice.choice(faults)


def node_numbers(t: Trial) -> dict[str, int]:
    """A plan numbers the nodes in the order in which they first joined."""
    lines = sorted(
        line for name in t.controllers for line in (t.folder / f"{name}.log").read_text().split("\n")
    )
    names = dict.fromkeys(re.findall(r'joined node="(\w+)"', "".join(lines)))
    return {name: number for number, name in enumerate(names)}


def place_state(t: Trial, owners: list[str], force: bool = True) -> SimpleNamespace:
    """Switches to a plan that shares the loop unevenly among `owners`, and leaves all else to the holders."""
    numbers = node_numbers(t)
    width = t.settings.lanes // len(owners)
    edges = [
        0,
        *(width * at + t.dice.choice([-8, -3, 0, 0, 8]) for at in range(1, len(owners))),
        t.settings.lanes,
    ]
    shards = [
        {
            "nodes": [numbers[owner], numbers[owners[at - 1]]][: len(owners)],
            "slice": {"lane": edges[at : at + 2]},
        }
        for at, owner in enumerate(owners)
    ]
    loop = {"stages": ["mix", "back", "loop"], "tile": 1024, "teams": [{"share": 1, "shards": shards}]}
    plan = {"pieces": [{"stages": ["keyed", "who", "plain"]}, loop]}
    (path := t.folder / "plan.json").write_text(json.dumps(plan))
    return t.order("switch", "--plan", path, *["--force"] * force)


def new_owner(t: Trial) -> str:
    """Gives the loop to two or three nodes, and returns one of them."""
    owners = t.dice.sample(t.nodes, t.dice.choice([2, 3]))
    is_placed = eventually(lambda: t.are_all_up() and place_state(t, owners).ok, 40)
    t.expect([34, 37], is_placed, "state can be given to sound nodes within 40 s")
    return owners[0]


# With a sliced reader such a switch is mostly refused, since the shards that nobody reads lag.
@scene(**HEAVY_STATE, tune=False, homes=[0, 2], sliced=False)
def mirrors(t: Trial) -> None:
    """Owners of state crawl in turn, and a switch takes it away in other slices. Each switch meets a fault."""
    t.log("at stake", promises=[8, 125])
    t.operate("updates")
    until, aimed, longest = time.monotonic() + 70, 0, 0.0
    while time.monotonic() < until:
        owner = new_owner(t)
        heirs = t.dice.sample([name for name in t.nodes if name != owner], t.dice.choice([2, 3]))
        epoch = eventually(t.status, 15)["epoch"]
        with t.fault(*crawl(t, owner, t.dice.choice(["processor", "processor", "link"]))):
            eventually(lambda: t.delay() > 2, 5)
            switch = background(place_state, t, heirs)
            if t.dice.random() < 0.7:
                eventually(lambda at=epoch: t.latest["epoch"] > at, 8)
            time.sleep(t.dice.uniform(0, 0.6))
            aimed += t.latest["epoch"] > epoch and t.board["loop"] < t.latest["run"]["plans"][-1]["cut"]
            with t.fault(*mishap(t, owner, heirs)):
                time.sleep(t.dice.choice([0.3, 2, 4]))
            switch.join()
            began, cut = time.monotonic(), t.latest["run"]["plans"][-1]["cut"]
            is_past = eventually(lambda at=cut: t.board["loop"] > at, 30)
            t.expect([125], is_past, "output passes the cut within 30 s, although the owner still crawls")
            longest = max(longest, time.monotonic() - began)
        if not t.expect([12, 125], catches_up(t), "output catches up after state has left a slow node"):
            break
    t.count("faults between a commit and a slow owner's cut", aimed)
    t.count("worst wait for a slow owner's cut, ms", 1000 * longest)
    t.finish([8, 125])


def rescues(t: Trial) -> int:
    return t.order("why", seconds=3).said.count("The slow nodes")


@scene(**HEAVY_STATE, tune=True, etcd=False, how=["processor", "link"])
def crawler(t: Trial) -> None:
    """A node with state falls silent, and later one crawls for good. The second may cost 2 s more."""
    t.log("at stake", promises=[128])
    t.operate("updates")
    dead = new_owner(t)
    time.sleep(5)
    with t.fault("paused", [dead]):
        beside_dead = worst_delay(t, 12)
    time.sleep(8)
    slow = new_owner(t)
    catches_up(t)
    time.sleep(8)
    t.for_good(*crawl(t, slow, t.settings.how))
    beside_slow = worst_delay(t, 25)
    story = f"a slow node costs no more than a dead one: {beside_slow:.1f} s against {beside_dead:.1f}"
    t.expect([128], beside_slow <= beside_dead + 2, story)
    t.expect([12, 39, 128], catches_up(t, 10), "output catches up beside a node that crawls")
    t.count("worst delay beside a dead node, ms", 1000 * beside_dead)
    t.count("worst delay beside a slow node, ms", 1000 * beside_slow)
    t.count("rescues", rescues(t))
    t.finish([12, 128])


@scene(**HEAVY_STATE, tune=True, homes=[0, 2])
def rescue(t: Trial) -> None:
    """Nodes with state crawl in turn. Just as the tuner acts, a fault strikes, and the node may recover."""
    t.log("at stake", promises=[8, 125])
    t.operate("updates")
    until, rescued = time.monotonic() + 70, 0
    while time.monotonic() < until:
        owner = new_owner(t)
        time.sleep(3)
        epoch, before = t.latest["epoch"], rescues(t)
        with contextlib.ExitStack() as crawling:
            crawling.enter_context(t.fault(*crawl(t, owner, t.dice.choice(["processor", "link"]))))
            eventually(lambda at=epoch, n=before: rescues(t) > n or t.latest["epoch"] > at, 10)
            rescued += rescues(t) > before
            with t.fault(*mishap(t, owner, [name for name in t.nodes if name != owner])):
                if t.dice.random() < 0.3:
                    crawling.close()
                time.sleep(t.dice.choice([0.3, 2, 4]))
            if not t.expect([12, 125], catches_up(t), f"output catches up although {owner} has crawled"):
                break
    t.count("rescues", rescued)
    t.finish([12, 125])


def add_best_effort(t: Trial, name: str, stage: str, reads: str) -> None:
    flags = [
        "--name",
        name,
        "--input",
        f"feed={reads}",
        "--subscription",
        "guest",
        "--best-effort",
        "--force",
    ]
    added = t.order("add", t.folder / f"{stage}.toml", *flags, guest=name, stage=stage, reads=reads)
    assert added.ok, f"the guest was refused: {added.said}"
    t.client(name, "reader", f"{name}.out", True)


def evicted(t: Trial) -> set[str]:
    return {output["name"] for output in t.latest["run"]["outputs"] if output["evicted"]}


@scene(
    nodes=3, lanes=32, rate=10, disk=256, readers="who,plain,loop", sliced=False, troubled=[False, True, True]
)
def slow_guest(t: Trial) -> None:
    """Of three best-effort guests with state, one keeps up, one cannot, and one reads the slow one."""
    t.log("at stake", promises=[67, 127])
    t.operate("updates")
    add_best_effort(t, "guest0", "accumulate", "plain")
    add_best_effort(t, "guest1", "slow", "plain")
    add_best_effort(t, "guest2", "accumulate", "guest1.out")
    until, delay = time.monotonic() + 90, 0.0
    t.operate(*["switches"] * t.settings.troubled)
    while not evicted(t) and time.monotonic() < until:
        delay = max(delay, worst_delay(t, 1))
        if t.settings.troubled:
            one = [t.dice.choice([*t.nodes, t.leader(), t.leader(), "guest0", "guest1"])]
            with t.fault(*t.dice.choice([("killed", one), ("paused", one), ("cut", one, t.others(*one))])):
                time.sleep(t.dice.choice([0.3, 1, 3]))
            time.sleep(2)
    delay = max(delay, worst_delay(t, 8))
    if not t.settings.troubled:
        t.expect([67, 126], delay < 2, f"the host's delay stays under 2 s; it reached {delay:.1f} s")
        t.count("worst delay beside a slow guest, ms", 1000 * delay)
    t.expect([67, 126], catches_up(t), "the host's output catches up after the eviction")
    t.expect([127], evicted(t) == {"guest1.out", "guest2.out"}, f"the slow guests are evicted: {evicted(t)}")
    t.expect([127], t.settings.troubled or "evicted" in t.order("why").said, "`why` tells of the eviction")
    t.finish([67, 126, 127])
