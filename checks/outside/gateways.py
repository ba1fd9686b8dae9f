"""A run whose input comes as SPEAD, through a gateway and its standby for each half of an array. Also its scene, clients and judge."""

import contextlib
import json
import random
import re
import socket
import struct
import sys
import time
from pathlib import Path

import numpy as np
import record
import retune
from judge import Judge
from machine import RETUNE
from scenes import scene
from trial import Trial, background, eventually

sys.path.append(str(Path(__file__).absolute().parents[2] / "tests/kit"))
from salvage import Salvage, Sent  # noqa: E402

ANTENNAS, HEAP, STRETCH, RATE, PORT = 8, 2048, 64, 50_000, 7148
PAIRS = [["gateway0", "gateway1"], ["gateway2", "gateway3"]]
ARRAY_SCENES = ("array", "pooling", "skewed", "dark_antenna", "turns", "fast_array")
PROGRAM = f"""frame = 4096
[parameters]
sample_rate = {RATE}
[inputs]
antennas = "ci8[antenna={ANTENNAS}]"
arrived = {{ token = "u8[antenna={ANTENNAS}]", every = {STRETCH} }}
[stages]
samples = {{ kind = "select", from = "antennas", axis = "antenna", indices = {list(range(ANTENNAS))} }}
flags = {{ kind = "select", from = "arrived", axis = "antenna", indices = {list(range(ANTENNAS))} }}
[outputs]
samples = "samples"
flags = "flags"
"""


def voltages(heap, is_packable=True):
    """No value is zero, so that none is mistaken for what stands in for a lost one."""
    if not is_packable:
        return np.random.default_rng(heap).integers(1, 256, (HEAP, ANTENNAS, 2), np.uint8).view(np.int8)
    return np.random.default_rng(heap).integers(1, 128, (HEAP, ANTENNAS, 2), np.int8)


class ArrayTrial(Trial):
    def begin(self):
        is_fast = "declared_rate" in vars(self.settings)
        rate = self.settings.declared_rate if is_fast else RATE
        (self.folder / "array.toml").write_text(PROGRAM.replace(f"sample_rate = {RATE}", f"sample_rate = {rate}"))
        self.readers = self.holders = ["samples", "flags"]
        flags = [f"--subscription={name}={name}" for name in self.readers]
        assert self.order("submit", self.folder / "array.toml", *flags).ok, "the program was refused"
        self.start_array(__file__, "keys/feed.toml" if self.settings.credentials else "cluster.toml", "--playback" * is_fast)

    def start_array(self, script, cluster_file, options=""):
        """Starts the gateways, and then the readers and the digitisers, which `script` plays."""
        feeder = [RETUNE, "-c", self.folder / cluster_file]
        (self.folder / "salvage").mkdir()
        for half, pair in enumerate(PAIRS):
            for name in pair:
                flags = f"--listen {self.machine.address(name)}:{PORT} --slice antenna={4 * half}..{4 * half + 4} --wait {self.settings.wait}"
                flags += f" --link {self.machine.address(name)}:{PORT}"  # Where a cut can find it.
                flags += f" --layout plain --origin 0 --senders 0.0.0.0/0 --salvage {self.folder / 'salvage'} {options}"
                if self.settings.homes:  # The first of each pair share a machine, and so do the second.
                    flags += f" --host {self.host_beside(self.nodes[pair.index(name)])}"
                self.machine.start(name, [*feeder, "gateway", "antennas", *flags.split(), "--report", "1"])
                self.await_listening(name, 0)
        addresses = [self.machine.address(name) for pair in PAIRS for name in pair]
        for name, *arguments in *zip(self.readers), ["digitisers", *addresses]:
            self.machine.start(name, [sys.executable, script, self.folder, name, *arguments])
        assert eventually(self.output, 30), "no output at all"

    def await_listening(self, name, skipped):
        log = self.folder / f"{name}.log"
        return self.expect(
            [82], eventually(lambda: '"listening"' in log.read_text()[skipped:], 30), f"{name} starts"
        )

    def is_active(self, gateway):
        roles = re.findall(r'"role": ?"(\w+)"', (self.folder / f"{gateway}.log").read_text())
        return roles[-1] == "active"

    def catches_up(self):
        """Whether the output reaches what has been sent by now, so that no gateway has the only copy of anything."""
        sent = int(self.board["sent0"])
        return self.expect(
            [37, 81], eventually(lambda: self.output() >= sent, 40), "output catches up within 40 s"
        )

    def record_salvage(self):
        """Stops the gateways, and records which heaps their salvage files hold with the exact bytes."""
        self.catches_up()
        heaps = int(self.board["sent0"]) // HEAP
        for gateway in self.gateways():
            gateway.terminate()
        self.read_salvage(heaps)

    def gateways(self):
        return [process for name, process in list(self.machine.processes.items()) if name.startswith("gateway")]

    def read_salvage(self, heaps):
        gateways = self.gateways()
        self.expect([82], eventually(lambda: all(it.poll() == 0 for it in gateways), 30), "the gateways stop")
        salvage, masks = Salvage(self.folder / "salvage", after_kill=True), {}
        for heap in range(heaps + getattr(self.settings, "skew", 0)):
            samples = voltages(heap)
            for antenna in range(ANTENNAS):
                if (mask := salvage.holds(Sent(heap * HEAP, antenna, samples[:, antenna])).all(1)).any():
                    masks[heap, antenna] = mask
        held = {key for key, mask in masks.items() if mask.all()}
        self.log("salvage", heaps=heaps, held=held, parts={key: masks[key] for key in masks.keys() - held})


@scene(wait=[0.2, 1], nodes=4, tune=True, seconds=70)
def array(t):
    """A gateway dies, sleeps, goes deaf or is cut off, or a pair hears different antennas. Meanwhile a node or the leader may fail."""
    until = time.monotonic() + t.settings.seconds
    while time.monotonic() < until and t.catches_up():
        victim, partner = t.dice.sample(t.dice.choice(PAIRS), 2)
        one, skipped, antennas = (
            [victim],
            len((t.folder / f"{victim}.log").read_text()),
            t.dice.randrange(256),
        )
        faults = [
            ("killed", one),
            ("signalled", one, "SIGTERM"),
            ("paused", one),
            ("cut", one, t.nodes),
            ("cut", one, t.controllers),
        ]
        deafness = [
            {victim: 255},
            {victim: antennas},
            {victim: antennas, partner: ~antennas},
            {victim: 0x11, partner: 0x11},
        ]
        fault = t.dice.choice(faults + deafness)
        with contextlib.ExitStack() as held:
            if t.dice.random() < 0.4:
                held.enter_context(
                    t.fault(t.dice.choice(["killed", "paused"]), [t.dice.choice([*t.nodes, t.leader()])])
                )
            held.enter_context(unheard(t, fault) if fault in deafness else t.fault(*fault))
            time.sleep(t.dice.choice([0.1, 0.3, 1, 2, 5]))
        if fault in faults[:2]:
            t.await_listening(victim, skipped)
        time.sleep(1)
    t.record_salvage()


@scene(wait=1, nodes=4, tune=True, seconds=50, declared_rate=2**30)
def fast_array(t):
    """As `array`, for the playback of an array so fast that each gateway reads its socket on several threads."""
    threads = [it.read_text() for it in Path(f"/proc/{t.gateways()[0].pid}/task").glob("*/comm")]
    assert threads.count("reader\n") > 1, "several readers need four cores or more"
    array(t)


@scene(wait=[0.2, 1], nodes=4, tune=True, seconds=70)
def pooling(t):
    """The gateways of a pair hear different antennas, while their link or their way to the controllers fails, or both."""
    until = time.monotonic() + t.settings.seconds
    while time.monotonic() < until and t.catches_up():
        one, other = t.dice.sample(t.dice.choice(PAIRS), 2)
        links = [("cut", [one], [other]), ("cut", [one], [other], False), ("lossy", [one], [other])]
        controllers = [
            ("paused", t.controllers),
            ("killed", t.controllers),
            ("cut", [one], t.controllers),
            ("cut", [one, other], t.controllers),
        ]
        link, controller = t.dice.choice(links), t.dice.choice(controllers)
        antennas = t.dice.choice([0x11, 0x33, 0x55, 0x66])
        faults, first = t.dice.choice([[link], [controller], [controller], [controller, link]]), int(t.board["sent0"])
        with contextlib.ExitStack() as held:
            for fault in faults:
                held.enter_context(t.fault(*fault))
            with unheard(t, {one: antennas, other: ~antennas}):
                time.sleep(t.dice.choice([0.3, 1, 1.5]))
        if link in faults:
            t.log("unlinked", heaps=range(first // HEAP, int(t.board["sent0"]) // HEAP + 1))
        time.sleep(3)
    t.record_salvage()


@scene(wait=[0.2, 1], nodes=4, tune=True, seconds=60, credentials=[True, False], clocks=True, skew=[100, 1024])
def skewed(t):
    """As `array`, but the first digitiser's clock is `skew` heaps ahead, and the gateways' times of day step."""

    def step_clocks(dice):
        while not time.sleep(dice.uniform(1, 4)):
            seconds = dice.choice([-1, 1]) * dice.choice([5, 40, 86_400, 10**9])
            t.machine.set_clock(dice.choice(dice.choice(PAIRS)), seconds)

    background(step_clocks, random.Random(t.settings.seed))
    array(t)


@scene(wait=[0.2, 1], nodes=3, tune=True, loss=["gateway", "leader"])
def dark_antenna(t):
    """Nobody hears one antenna. `status` must name it, also after the loss of its gateway or the leader, until it is back."""
    antenna = t.dice.randrange(ANTENNAS)
    pair = PAIRS[antenna // 4]

    def named():
        actives = [it for it in (eventually(t.status, 15) or t.latest)["run"]["gateways"] if it["active"]]
        return {it["range"][0] + at for it in actives for at, share in enumerate(it["arrived"]) if share < 0.99}

    with unheard(t, dict.fromkeys(pair, 1 << antenna)):
        t.expect([135], eventually(lambda: named() == {antenna}, 15), "status names the antenna within 15 s")
        t.for_good("killed", pair[:1] if t.settings.loss == "gateway" else [t.leader()])
        time.sleep(8)
        t.expect([135], eventually(lambda: named() == {antenna}, 15), "status still names the antenna")
    t.expect([135], eventually(lambda: not named(), 15), "status names no antenna once all are heard")
    t.record_salvage()


@contextlib.contextmanager
def unheard(t, antennas):
    t.log("fault", fault="unheard", victims=list(antennas), arguments=list(antennas.values()), aimed=False)
    for name, bits in antennas.items():
        t.board[name] = bits
    yield
    for name in antennas:
        t.board[name] = 0


def digitisers(*addresses):
    """Sends by the clock. The board has a bit for each antenna that a gateway is not to hear."""
    senders, began = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(ANTENNAS)], time.monotonic()
    skew = json.loads((folder / "settings.json").read_text()).get("skew", 0)
    for heap in range(2**30):
        time.sleep(max(0, began + heap * HEAP / RATE - time.monotonic()))
        samples, unheard = voltages(heap), [int(board[f"gateway{index}"]) for index in range(4)]
        for antenna, sender in enumerate(senders):
            stamp = heap + skew * (antenna == 0)
            items = {1: heap + 1, 2: 2 * HEAP, 3: 0, 4: 2 * HEAP, 0x1600: stamp * HEAP, 0x3101: antenna}
            words = [1 << 63 | item << 48 | value for item, value in items.items()] + [0x3300 << 48]
            packet = struct.pack(">4B2H7Q", 0x53, 4, 2, 6, 0, 7, *words)
            packet += (samples if stamp == heap else voltages(stamp))[:, antenna].tobytes()
            hearers = [
                index
                for index in range(4)
                if index // 2 == antenna // 4 and not unheard[index] >> antenna & 1
            ]
            if not hearers or stamp != heap:
                log("withheld", heap=heap, antenna=antenna)
            if hearers and stamp != heap:
                log("misstamped", heap=heap, antenna=antenna, stamp=stamp)
            if len(hearers) == 1:
                log("unshared", heap=heap, antenna=antenna)
            for index in hearers:
                sender.sendto(packet, (addresses[index], PORT))
        log("heap", heap=heap)
        board["sent0"] = (heap + 1) * HEAP


def reader(output):
    opened = retune.Cluster(folder / "cluster.toml").read(output, subscription=output)
    for tokens in opened:
        log("got", output=output, first=opened.position - len(tokens), data=tokens)
        board[output] = opened.position * (STRETCH if output == "flags" else 1)


class ArrayJudge(Judge):
    """The scene harms one gateway of a pair at a time, so whatever was sent to either must come out.

    Only what one gateway alone heard while their link failed may be zeros, and then it must have been salvaged.
    """

    def checks(self):
        return [self.samples, self.processes]

    def stream(self):
        """The stored samples and their flags."""
        return (
            np.concatenate([e.data for e in self.events["got"] if e.output == name])
            for name in ("samples", "flags")
        )

    def may_be_salvaged(self):
        """The heaps that need not be in the stream, with their antennas."""
        unlinked = {heap for e in self.events["unlinked"] for heap in e.heaps}
        return {(e.heap, e.antenna) for e in self.events["unshared"] if e.heap in unlinked}

    def samples(self):
        samples, flags = self.stream()
        withheld = {(e.heap, e.antenna) for e in self.events["withheld"]}
        # A run that was cut short has no record of its salvage, and is judged by its stream alone.
        salvage = next(iter(self.events["salvage"]), None)
        excused = self.may_be_salvaged()
        saved = set(salvage.held) if salvage else set()
        # Only a part of a heap may have crossed the link. The salvage must then have every sample that the stream lacks.
        for (heap, antenna), mask in salvage.parts.items() if salvage else []:
            real = flags[heap * HEAP // STRETCH :][: HEAP // STRETCH, antenna].repeat(STRETCH) == 1
            if len(real) == HEAP and (real | mask).all():
                saved.add((heap, antenna))
        excused &= saved if salvage else excused
        for e in self.events["misstamped"]:
            is_real = flags[e.stamp * HEAP // STRETCH :][: HEAP // STRETCH, e.antenna].any()
            self.rule([80, 102], not is_real, f"heap {e.stamp} came seconds early, and is flagged as real", e)
            if salvage and e.heap < salvage.heaps:
                self.rule([79, 100], (e.stamp, e.antenna) in salvage.held, f"the early heap {e.stamp} is lost", e)
        heaps = self.events["heap"][: min(len(samples), len(flags) * STRETCH) // HEAP][: salvage and salvage.heaps]
        for e in heaps:
            real = flags[e.heap * HEAP // STRETCH :][: HEAP // STRETCH].repeat(STRETCH, 0) == 1
            is_right = np.array_equal(samples[e.heap * HEAP :][:HEAP], voltages(e.heap) * real[..., None])
            self.rule([2, 80, 101], is_right, f"heap {e.heap} is not what its flags say", e)
            lost = [
                antenna
                for antenna in range(ANTENNAS)
                if (e.heap, antenna) not in withheld and (e.heap, antenna) not in excused and not real[:, antenna].all()
            ]
            unsaved = [antenna for antenna in lost if (e.heap, antenna) not in saved]
            self.rule([100] * bool(salvage), not unsaved, f"heap {e.heap} of antennas {unsaved} is neither stored nor salvaged", e)
            self.rule(
                [11, 79, 81] + [399] * (self.settings.scene == "turns"),
                not lost,
                f"heap {e.heap} of antennas {lost} was sent to a sound gateway, and is zeros; not salvaged: {unsaved}",
                e,
            )
        self.counts |= {"heaps compared": len(heaps) * ANTENNAS, "heaps withheld": len(withheld)}
        self.counts["heaps salvaged"] = len(salvage.held) if salvage else 0


if __name__ == "__main__":
    folder, name = Path(sys.argv[1]), sys.argv[2]
    board, log = record.open_board(folder), record.open_log(folder, name)
    digitisers(*sys.argv[3:]) if name == "digitisers" else reader(name)
