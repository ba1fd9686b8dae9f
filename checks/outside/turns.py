"""Scenes in which a slice passes between two running senders, while one of them, a home or the leader fails."""

import contextlib
import re
import signal
import time
from collections.abc import Iterator

import numpy as np
from gateways import PAIRS, ArrayTrial
from homes import HOMES, acked_frames, holds, takes_input
from scenes import scene
from trial import Trial, eventually


@scene(wait=[0.2, 1], nodes=4, homes=2, credentials=[True, False], etcd=False, seconds=70)
def turns(t: ArrayTrial) -> None:
    """A standby gateway is asked to take the turn, and a fault strikes before or just after the edge."""
    until, asked = time.monotonic() + t.settings.seconds, 0
    time.sleep(3)
    while time.monotonic() < until and t.catches_up():
        pair = t.dice.choice(PAIRS)
        if not t.expect(
            [81, 399], eventually(lambda it=pair: sum(map(t.is_active, it)) == 1, 20), "one is active"
        ):
            break
        new, old = sorted(pair, key=t.is_active)
        victim = t.dice.choice([old, old, new, new, *t.nodes[:2], t.leader()])
        skipped, how = len((t.folder / f"{victim}.log").read_text()), t.dice.choice(["killed", "paused"])
        t.machine.processes[new].send_signal(signal.SIGUSR1)
        asked += 1
        time.sleep(t.dice.uniform(0, 0.5 + t.settings.wait))
        with t.fault(how, [victim]):
            time.sleep(t.dice.choice([0.1, 0.4, 1, 2.5]))
        if how == "killed" and victim in pair:
            t.await_listening(victim, skipped)
        time.sleep(2)
    t.count("moves asked for", asked)
    t.count("incarnations", sum(it["incarnation"] for it in t.latest["run"]["sources"]))
    t.record_salvage()


def moves(t: Trial) -> list[str]:
    """The host to which the leader has sent each slice that was late."""
    lines = sorted(line for it in t.controllers for line in (t.folder / f"{it}.log").read_text().splitlines())
    return re.findall(r'moving a slice.* from=.* to="(.+?)"', "\n".join(lines))


@contextlib.contextmanager
def moving_slice(t: Trial, index: int) -> Iterator[list[str]]:
    """Makes a slice's supplier late. Gives that, and its successor if the leader names one, just after it does."""
    old, before = (t.folder / f"slice{index}.holder").read_text(), len(moves(t))
    flag, deadline = t.folder / f"{old}.late", time.monotonic() + 12
    with contextlib.ExitStack() as late:
        if t.dice.random() < 0.6:  # It then has blocks on their way for long after the edge.
            late.enter_context(t.fault("slow", [old], t.nodes, 1500))
        else:
            flag.touch()
            late.callback(flag.unlink)
        while len(moves(t)) == before and time.monotonic() < deadline:
            time.sleep(0.005)
        new = [it for it in t.sources if it != old and [t.host_beside(t.homes[it])] == moves(t)[before:][:1]]
        time.sleep(t.dice.choice([0.03, 0.3, 1, 1]) * t.dice.random())
        yield [old, *new]


@scene(
    **HOMES | {"homes": 2, "etcd": [True, False]},
    suppliers=5,
    nodes=5,
    lanes=32,
    rate=10,
    disk=256,
    seconds=75,
)
def suppliers(t: Trial) -> None:
    """A supplier falls behind, and a fault strikes as its slice moves. At times nobody reads, and a disk is lost."""
    t.log("at stake", promises=[397])
    until, found = time.monotonic() + t.settings.seconds, 0
    time.sleep(3)
    while time.monotonic() < until:
        is_unread, first = t.dice.random() < 0.4, acked_frames(t) + 1
        with t.fault("killed", t.readers) if is_unread else contextlib.nullcontext():
            with moving_slice(t, t.dice.choice([0, 0, 1])) as senders:
                victim = t.dice.choice([*senders, *senders, *map(t.homes.get, senders), t.leader()])
                with t.fault(t.dice.choice(["killed", "paused"]), [victim]):
                    time.sleep(t.dice.choice([0.1, 0.5, 1.5, 3]))
            t.expect([27, 115, 398], takes_input(t), "input is acknowledged within 30 s")
            if is_unread and t.expect([17], eventually(t.is_all_clear, 30), "repair ends within 30 s"):
                frames = range(first + t.settings.rate, acked_frames(t))
                copies = np.sum([holds(t, node, frames) for node in t.nodes], 0)
                t.expect([107, 112, 396], (copies >= 2).all(), "each acknowledged block is on two hosts")
                t.count("blocks found twice", found := found + len(frames))
                with t.fault("lost_disk", [t.dice.choice(t.nodes)]):
                    time.sleep(0.5)
        t.expect([17], eventually(t.is_all_clear, 30), "repair ends within 30 s")
    t.count("moves", len(moves(t)))
    t.finish([27, 115])
