"""Scenes in which sources share machines with nodes. The setting `homes` is how many nodes have a source."""

import contextlib
import time
from pathlib import Path

import model
import numpy as np
import record
from racks import CHAIN, ChainTrial, host_of, rack
from restarts import STORMY, blackout
from scenes import lose_another, scene, storm
from trial import Trial, eventually

HOMES = {
    "homes": [1, 2, 2],
    "credentials": [True, False],
    "etcd": False,
    "flushes": True,
    "force": True,
    "readers": "who,plain,loop",
}
SHARED_MIB = 16


def shared_mib(t: Trial, name: str) -> int:
    """How much memory a process shares for the hand-over of blocks."""
    return SHARED_MIB * Path(f"/proc/{t.machine.processes[name].pid}/maps").read_text().count("retune-arena")


def begin_at_home(t: Trial, *promises: int) -> str:
    """Makes sure that the scene has its case, and returns the first source's home."""
    home = t.homes["source0"]
    t.log("at stake", promises=promises)
    t.expect([112], eventually(lambda: shared_mib(t, home), 10), "a home shares memory with its source")
    return home


def acked_frames(t: Trial) -> int:
    return int(min(t.board["acked0"], t.board["acked1"])) // model.FRAME


def takes_input(t: Trial, seconds: float = 30) -> bool:
    """Whether all that has been sent by now is acknowledged, and a second's worth more."""
    wanted = max(t.board["sent0"], t.board["sent1"]) // model.FRAME + t.settings.rate
    return eventually(lambda: acked_frames(t) >= wanted, seconds)


def holds(t: Trial, node: str, frames: range) -> np.ndarray:
    """For each of the first source's blocks, whether the node's file has the start of its last token."""
    life = [e.life for e in record.load(t.folder) if e.kind == "opened" and e.source == 0][-1]
    lives = np.full(1, life, np.uint32)
    marks = [model.samples((frame + 1) * model.FRAME - 1, lives, 2)[0, 1] for frame in frames]
    words = np.fromfile(t.machine.data / node / "blocks", np.uint32)
    return np.isin(marks, words[1:][words[:-1] == life])


@scene(**HOMES, nodes=6, hosts=[3, 6], racks=[True, False], lanes=32, rate=10, disk=256)
def lost_home(t: Trial) -> None:
    """While nobody reads, the home and the workers come back in turn with old or empty disks."""
    home = begin_at_home(t, 114)
    with t.fault("killed", t.readers):
        first = acked_frames(t) + 1
        time.sleep(8)
        frames = range(first, acked_frames(t))
        held = {node: holds(t, node, frames) for node in t.nodes}
        by_host = {tuple(host_of(t, node)) for node in t.nodes}
        by_host = {host: np.any([held[node] for node in host], 0) for host in by_host}
        t.expect([107, 112], (sum(by_host.values()) >= 2).all(), "each acknowledged block is on two hosts")
        share = by_host[tuple(host_of(t, home))].mean()
        t.expect([112], share > 0.8, f"the source's own host has its blocks; it has {share:.0%}")
        for victim in home, t.dice.choice(t.nodes[1:]), home, t.dice.choice(t.nodes[1:]), home:
            if not t.expect([17, 114], eventually(t.is_all_clear, 40), "repair ends within 40 s"):
                break
            with t.fault("lost_disk", [victim], t.dice.random() < 0.5):
                time.sleep(t.dice.choice([0, 1, 5]))
            time.sleep(2)
    t.finish([11, 18, 114])


@scene(**HOMES | {"homes": 2}, nodes=6, hosts=3, racks=True, lanes=32, rate=10, disk=192)
def late_home(t: Trial) -> None:
    """While a home or its source is late, all nodes are frozen, and must have each acknowledged block on two hosts."""
    one, checked = [begin_at_home(t, 113)], 0
    faults = [("stuttering", one), ("paused", one), ("bad_disk", one, "hung"), ("stuttering", ["source0"])]
    faults += [
        ("slow", ["source0"], t.nodes, 3000),
        ("cut", one, t.nodes[1:]),
        ("lossy", ["source0"], t.nodes[1:3]),
    ]
    for fault in t.dice.sample(faults, len(faults)):
        with t.fault("killed", t.readers):
            first = int(t.board["sent0"]) // model.FRAME + 1
            time.sleep(1)
            with t.fault(*fault):
                time.sleep(t.dice.uniform(2, 7))
                with t.fault("paused", t.nodes[1:]):
                    frames = range(first, int(t.board["acked0"]) // model.FRAME)
                    held = {node: holds(t, node, frames) for node in t.nodes}
        hosts = sum(np.any([held[node] for node in host_of(t, it)], 0) for it in t.nodes[: t.settings.hosts])
        t.expect(
            [107, 112, 396],
            (hosts >= 2).all(),
            f"each acknowledged block is on two hosts under {fault}: {hosts}",
        )
        t.count("blocks found twice", checked := checked + len(frames))
        t.expect([12, 113], takes_input(t) and eventually(lambda: t.delay() < 2, 30), "output catches up")
    t.finish([12, 113])


@scene(**HOMES, lanes=32, last=["killed", "paused", "stuttering", "drained"])
def bad_home(t: Trial) -> None:
    """A home has one trouble after another, and the stream must flow during each. The last never ends."""
    one = [begin_at_home(t, 113)]
    t.operate("updates")
    faults = [(how, one) for how in ("killed", "paused", "stuttering")]
    faults += [("bad_disk", one, how) for how in ("dead", "full", "hung")]
    faults += [("cut", one, t.sources), ("cut", one, t.others(*one, *t.sources))]
    for fault in t.dice.sample(faults, 4):
        with t.fault(*fault):
            time.sleep(2)
            t.expect([12, 113], t.flows(), f"output flows while the home has the fault {fault}")
        time.sleep(t.dice.uniform(1, 5))
    if t.settings.last == "drained":
        t.expect([17], eventually(t.is_all_clear, 40), "repair ends within 40 s")
        with t.fault("killed", t.readers):
            time.sleep(4)
            is_drained = t.order("drain", *one, seconds=25).ok
            if t.expect([48, 113], is_drained, "a home is drained within 25 s"):
                time.sleep(3)
                t.for_good("lost_disk", one)
                t.for_good("lost_disk", [t.dice.choice(t.nodes[1:])])
    else:
        t.for_good(t.settings.last, one)
    t.expect([12, 113], takes_input(t) and t.flows(), f"output flows beside a home that is {t.settings.last}")
    t.finish([12, 113])


@scene(**HOMES, nodes=[4, 5, 6], lanes=32, rate=10)
def relay(t: Trial) -> None:
    """The home dies, and the source's link cannot carry two copies. The nodes that pass them on fail in turn."""
    t.for_good("killed", [begin_at_home(t, 113, 114, 396)])
    kilobytes_a_second = t.settings.rate * model.FRAME * t.settings.lanes * 2 // 1000
    with t.fault("slow", ["source0"], t.nodes, kilobytes_a_second * 3 // 2), t.fault("killed", t.readers):
        time.sleep(25)
        lag = (t.board["due"] / model.FRAME - acked_frames(t)) / t.settings.rate
        t.log("counted", what="worst lag of a relayed source, ms", count=int(1000 * lag))
        t.expect([113], lag < 2, f"input is acknowledged within 2 s; it takes {lag:.1f} s")
        for _ in range(5):
            if not t.expect([17], eventually(t.is_all_clear, 40), "repair ends within 40 s"):
                break
            worker, other = t.dice.sample(t.nodes[1:], 2)
            with t.fault(*t.dice.choice([("cut", [worker], [other]), ("bad_disk", [other], "hung")])):
                time.sleep(t.dice.uniform(0.3, 1))
                with t.fault("lost_disk", [worker]), t.fault("killed", t.sources[: t.dice.randrange(2)]):
                    time.sleep(0.2)
            time.sleep(4)
    t.finish([11, 113, 114])


@scene(**HOMES | {"homes": 1}, nodes=7, disk=96, lanes=32, rate=40)
def full_home(t: Trial) -> None:
    """Both sources share a home, and nobody reads until the store is full. The home is lost, and then another."""
    home = begin_at_home(t, 113, 114)
    with t.fault("killed", t.readers):
        is_full = eventually(lambda: "full" in " ".join(t.latest["waiting_for"]), 60)
        t.expect([58, 77], is_full, "status says that the store is full")
        mib = (acked_frames(t) * model.FRAME - t.latest["run"]["floor"]) * t.settings.lanes * 4 >> 20
        t.expect([113], mib > t.settings.disk, f"the backlog outgrows the home's disk; it has {mib} MiB")
        t.for_good("lost_disk", [home])
        time.sleep(5)
        lose_another(t, home)
    t.finish([6, 18, 77, 113])


@scene(**HOMES, nodes=4, memory=[256, 512], lanes=[32, 256], rate=6)
def moving(t: Trial) -> None:
    """In the midst of bursts, sources are killed or replaced in their sleep, and go on at any other machine."""
    begin_at_home(t, 115)
    t.operate("switches", "updates")
    for is_read in True, False, True, False:
        with contextlib.nullcontext() if is_read else t.fault("killed", t.readers):
            for _ in range(5):
                index = t.dice.randrange(2)
                one, sent = [t.sources[index]], int(t.board[f"sent{index}"])
                t.move(*one, t.dice.choice([*t.nodes, None]))
                t.board["due"] += 8 * model.FRAME
                deadline = time.monotonic() + 1
                while t.board[f"sent{index}"] < sent + 2 * model.FRAME and time.monotonic() < deadline:
                    time.sleep(0.001)
                with t.fault(*t.dice.choice([("killed", one), ("paused", one, True)])):
                    time.sleep(t.dice.uniform(0, 1.5))
                if not t.expect([27, 115], takes_input(t), "a source that has moved goes on within 30 s"):
                    break
            if not is_read and t.expect([17], eventually(t.is_all_clear, 30), "repair ends within 30 s"):
                with t.fault("lost_disk", [t.dice.choice(t.nodes)]):
                    time.sleep(1)
        most = max(shared_mib(t, node) for node in t.nodes)
        t.expect([115], most <= t.settings.memory / 16, f"a node shares a sixteenth at most, not {most} MiB")
    t.finish([27, 115])


@scene(**HOMES, nodes=6, hosts=[3, 6], racks=False, lanes=32, backlog=[True, False])
def home_machine(t: Trial) -> None:
    """Machines die with their nodes, disks and sources, perhaps after a time in which they reached few others."""
    begin_at_home(t, 109, 116)
    t.operate("switches", "updates")
    for is_last in False, False, False, True:
        if not t.expect([17], eventually(t.is_all_clear, 40), "repair ends within 40 s"):
            break
        nodes = host_of(t, t.homes[t.dice.choice(t.sources)])
        sources = [name for name in t.sources if t.homes[name] in nodes]
        rest = [name for name in t.nodes if name not in nodes]
        unreached = t.dice.choice([rest, rest[1:], t.others(*nodes, *sources)])
        with contextlib.ExitStack() as held:
            with t.fault("killed", t.readers) if t.settings.backlog else contextlib.nullcontext():
                time.sleep(t.dice.uniform(1, 4))
                with t.fault("cut", nodes + sources, unreached):
                    # Any longer, and the rule of two hosts may be waived (K54).
                    time.sleep(t.dice.choice([0, 0.4, 1]))
                    t.machine.kill(*nodes, *sources)
                for node in nodes:
                    (t.lasting if is_last else held).enter_context(t.fault("lost_disk", [node]))
                for source in sources:
                    t.move(source, t.dice.choice(rest))
                    t.machine.start(source)
            t.expect([12, 109, 116], takes_input(t) and t.flows(), "output flows without the machine")
    t.finish([12, 109, 116])


@scene(**HOMES, lanes=[8, 128], rate=10, nodes=4)
def stalled_source(t: Trial) -> None:
    """One source stops with grants and credit in hand. The other's input must still be taken."""
    begin_at_home(t, 118)
    for _ in range(6):
        stalled, other = t.dice.sample(range(2), 2)
        one = [t.sources[stalled]]
        t.board["due"] += 10 * model.FRAME
        time.sleep(t.dice.uniform(0.01, 0.05))
        with t.fault(*t.dice.choice([("paused", one), ("stuttering", one), ("cut", one, t.nodes, False)])):
            time.sleep(2)
            due = int(t.board["due"]) - model.FRAME
            time.sleep(2)
            t.expect([118], t.board[f"acked{other}"] >= due, "the other source is acknowledged within 2 s")
        t.expect([37, 118], takes_input(t), "the stalled source goes on")
    t.finish([37, 118])


@scene(**STORMY | HOMES | {"etcd": [True, False]}, nodes=[3, 4, 5, 6], chains=[None, False])
def home_storm(t: Trial) -> None:
    """A storm among homes."""
    begin_at_home(t, 114, *[119] * t.settings.credentials)
    storm(t)


@scene(**HOMES, power=True, nodes=[3, 4, 5])
def home_blackout(t: Trial) -> None:
    """Power cuts among homes."""
    begin_at_home(t, 16, 114)
    blackout(t)


@scene(**HOMES | {"credentials": True}, nodes=[3, 5, 7], lanes=8, sliced=False, rate=100)
def rivals(t: Trial) -> None:
    """Fast sources with only the right to feed get successors elsewhere, of which they and some nodes hear late."""
    begin_at_home(t, 119)
    for _ in range(10):
        one, node = [t.dice.choice(t.sources)], [t.dice.choice(t.nodes)]
        t.move(*one, t.dice.choice(t.nodes))
        beside = [("cut", node, t.controllers), ("killed", node), ("paused", node), ("cut", node, one)]
        with t.fault(*t.dice.choice(beside)):
            with t.fault("paused", one, True):
                time.sleep(t.dice.choice([0, 0, 0.5, 1]))
            time.sleep(t.dice.uniform(0.5, 2))
        if not t.expect([27, 119], takes_input(t), "the successor goes on within 30 s"):
            break
    t.finish([27, 119])


@scene(**CHAIN | {"hosts": [3, 6], "right": ["feed", "cluster"]}, homes=2, racks=False, with_leader=False)
def home_gateway(t: ChainTrial) -> None:
    """As `rack`, where the machine that dies is the home of both active gateways."""
    begin_at_home(t, 116)
    rack(t)
