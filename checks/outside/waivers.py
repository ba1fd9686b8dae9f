"""Scenes of the rule that a block needs two hosts: as it is waived and restored, and as hosts are drained."""

import contextlib
import time

from homes import takes_input
from racks import draw_host, host_of
from scenes import scene
from trial import Trial, background, eventually

HOSTS = {
    "credentials": [True, False],
    "etcd": [True, False],
    "homes": [0, 2],
    "lanes": 32,
    "rate": 10,
    "flushes": True,
    "force": True,
    "readers": "who,plain,loop",
}


def outside(t: Trial, nodes: list[str]) -> list[str]:
    return [name for name in t.nodes if name not in nodes]


def is_repaired(t: Trial) -> bool:
    return t.expect([17], eventually(t.is_all_clear, 40), "status is all clear within 40 s")


def wipe(t: Trial, nodes: list[str], held: contextlib.ExitStack) -> None:
    """The nodes die at one instant, and come back with empty disks when `held` closes."""
    t.machine.kill(*nodes)
    for node in nodes:
        held.enter_context(t.fault("lost_disk", [node]))


@scene(**HOSTS, nodes=[4, 5, 6, 7], hosts=[2, 3], backlog=[True, False])
def waiver(t: Trial) -> None:
    """Blocks can go only to one host, for about as long as a waiver takes. Then that host is lost.

    The sources restart with other bytes. Disks are destroyed only if `status` has just allowed it.
    """
    t.log("at stake", promises=[107, 109])
    t.operate("updates")
    until, wiped, doubted = time.monotonic() + 70, 0, 0
    with t.fault("killed", t.readers) if t.settings.backlog else contextlib.nullcontext():
        while time.monotonic() < until and is_repaired(t):
            rest = outside(t, nodes := draw_host(t))
            causes = [("cut", t.sources, rest), ("cut", t.sources + nodes, rest)] * 2
            causes += [("paused", rest), ("killed", rest), ("cut", rest, t.others(*rest))]
            news = [("cut", t.sources, t.controllers), ("cut", nodes[:1], t.controllers)]
            news += [("killed", [t.leader()]), ("killed", nodes[:1])]
            with contextlib.ExitStack() as late:
                with t.fault(*t.dice.choice(causes)):
                    time.sleep(t.dice.uniform(1, 4))
                    if t.dice.random() < 0.5:
                        late.enter_context(t.fault(*t.dice.choice(news)))
                        time.sleep(t.dice.uniform(0, 1))
                is_clear = eventually(t.is_all_clear, t.dice.choice([0, 0.5, 2, 8]))
                is_clear = is_clear and t.are_all_up() and t.is_all_clear()
                late.close()
            with contextlib.ExitStack() as held:
                with t.fault("killed", t.sources):
                    if is_clear:
                        wipe(t, nodes, held)
                    else:
                        held.enter_context(t.fault(t.dice.choice(["killed", "paused"]), nodes))
                wiped, doubted = wiped + is_clear, doubted + (not is_clear)
                if not is_clear:
                    time.sleep(5)
                elif not t.expect([108, 109], takes_input(t), "new sources go on without the host"):
                    break
            if not t.expect([37], takes_input(t), "the sources go on once the host is back"):
                break
    t.count("hosts wiped just after a waiver", wiped)
    t.count("hosts lost while in doubt", doubted)
    t.finish([11, 37, 107])


@scene(**HOSTS | {"homes": 0}, nodes=[6, 7], hosts=3)
def rehoused(t: Trial) -> None:
    """While nobody reads, a node moves to another host with its disk, and that host is then lost."""
    t.log("at stake", promises=[107, 109])
    t.operate("updates")
    until = time.monotonic() + 50
    with t.fault("killed", t.readers):
        while time.monotonic() < until and is_repaired(t):
            time.sleep(2)
            node = t.dice.choice(t.nodes)
            former, other = t.machine.hosts[node], t.dice.choice(outside(t, host_of(t, node)))
            t.for_good("moved", [node], t.machine.hosts[other])
            with contextlib.ExitStack() as held:
                if t.dice.random() < 0.5 and is_repaired(t) and t.states()[node] == "up" and is_repaired(t):
                    with t.fault("killed", t.sources):
                        wipe(t, host_of(t, node), held)
                    t.expect([108, 109], takes_input(t), "new sources go on without the host")
                else:
                    time.sleep(t.dice.uniform(0, 1.5))
                    with t.fault("killed", t.sources):
                        held.enter_context(t.fault("killed", host_of(t, node)))
                    time.sleep(5)
            if is_repaired(t):
                t.for_good("moved", [node], former)
    t.finish([11, 37, 107])


@scene(**HOSTS, nodes=[6, 7], hosts=3, racks=[True, False], tune=False)
def drained_host(t: Trial) -> None:
    """Hosts are drained behind a backlog, mostly amid a fault. Each is then wiped, together with another."""
    t.log("at stake", promises=[48, 129])
    t.operate("updates")
    refusal = t.order("drain", *t.nodes[1:], seconds=25)
    t.expect([129], not refusal.ok and t.are_all_up(), "all stay if a drain is refused")
    for is_troubled in False, True, True, True:
        if not (eventually(t.are_all_up, 30) and is_repaired(t)):
            break
        rest, epoch = outside(t, nodes := draw_host(t)), t.latest["epoch"]
        host, answers = t.machine.hosts[nodes[0]], []

        def drain(host: str = host, answers: list = answers) -> bool:
            answers.append(t.order("drain", "--host", host, seconds=30))
            return answers[-1].ok

        with contextlib.ExitStack() as held:
            with t.fault("killed", t.readers):
                time.sleep(4)
                draining = background(drain)
                if is_troubled:
                    time.sleep(t.dice.uniform(0, 0.6))
                    one = [t.dice.choice([nodes[0], t.dice.choice(rest), t.leader()])]
                    with t.fault(*t.dice.choice([("killed", one), ("paused", one), ("cut", nodes, rest)])):
                        time.sleep(t.dice.choice([0.3, 2, 4]))
                draining.join()
                t.expect([48, 57], not answers[0].unknown, f"a drain ends within 30 s: {answers[0].said}")
                if not is_troubled:
                    switches = eventually(t.status, 15)["epoch"] - epoch
                    t.expect([129], switches <= 1, f"a host leaves in one switch; it took {switches}")
                elif is_repaired(t):
                    eventually(lambda it=nodes: all(t.states()[name] != "down" for name in it), 20)
                    drain()  # The manual says to repeat it. A node that has restarted is in service again.
                if not t.expect([48, 129], answers[-1].ok, f"the host is drained: {answers[-1].said}"):
                    break
                other = t.dice.choice(rest)
                is_whole = t.dice.random() < 0.5 and is_repaired(t)
                with t.fault("killed", t.sources):
                    wipe(t, nodes + (host_of(t, other) if is_whole else [other]), held)
            sent = max(t.board["sent0"], t.board["sent1"])
            goes_on = eventually(lambda at=sent: t.output() > at, 30) and takes_input(t)
            if not t.expect([48, 108], goes_on, "the stream goes on without them"):
                break
    t.finish([48, 129])
