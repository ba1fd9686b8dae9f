"""Senders that run by the clock, and programs whose outputs are a gateway's samples and flags."""

import socket
import struct
import threading
import time

import numpy as np
from edge_tools import Gateway, mark, stored
from testbed import NotStaged, eventually, require

import retune

START = "2027-01-04T10:00:00Z"
VDIF_EPOCH, VDIF_SECOND = 54, 3 * 86400 + 10 * 3600
"""The same time, as VDIF counts it."""
MAX_SECONDS = 300
"""No sender runs for longer."""

PROGRAM = """
frame = {frame}
[parameters]
sample_rate = {rate}
start = "{start}"
[inputs]
antennas = "{token}"
arrived = {{ token = "{flags}", every = {stretch} }}
[stages]
samples = {{ {stage}, from = "antennas" }}
flags = {{ kind = "copy", from = "arrived" }}
[outputs]
samples = "samples"
flags = "flags"
"""


def spead(number, items, payload, samples=0x3300, bits=48, size=None, offset=0):
    """One packet. `items` are immediate, and the heap's payload is the item `samples`."""
    place = {1: number, 2: size or len(payload), 3: offset, 4: len(payload)}
    words = [1 << 63 | id << bits | value % (1 << bits) for id, value in (place | items).items()] + [
        samples << bits
    ]
    return (
        struct.pack(f">4B2H{len(words)}Q", 0x53, 4, 8 - bits // 8, bits // 8, 0, len(words), *words) + payload
    )


class Plain:
    """The plain layout, with a sender for each antenna. No sample is zero."""

    rate, frame, stretch, heap, stage = 51_200, 2048, 64, 1024, 'kind = "copy"'
    origin, step, bits, antennas, start = 0, 1, 48, 4, START
    options = ()

    def __init__(self, **changes):
        vars(self).update(changes)
        self.loop = self.make_loop(np.random.default_rng(0), 499 * self.heap)

    token = property(lambda self: f"ci8[antenna={self.antennas}]")
    flags = property(lambda self: f"u8[antenna={self.antennas}]")
    lanes = property(lambda self: range(self.antennas))

    def make_loop(self, random, tokens):
        return random.integers(1, 128, (tokens, self.antennas, 2), np.int8)

    def sky(self, first, end):
        return self.loop[np.arange(first, end) % len(self.loop)]

    def packets(self, position, lane):
        items = {0x1600: self.origin + position * self.step, 0x3101: lane}
        payload = self.sky(position, position + self.heap)[:, lane].tobytes()
        return [spead(position // self.heap + 1, items, payload, bits=self.bits)]

    def widen(self, flags):
        """The flags in a shape that broadcasts against the samples."""
        return flags.repeat(self.stretch, 0)[..., None].astype(bool)

    def write_program(self, bed):
        path = bed.folder / "program.toml"
        names = "frame rate start token flags stretch stage".split()
        path.write_text(PROGRAM.format(**{name: getattr(self, name) for name in names}))
        return path

    def submit(self, bed, nodes=2, **options):
        bed.start(nodes).submit(retune.Program.load(self.write_program(bed)), **options)
        return self


class FEngines(Plain):
    """MeerKAT's F-engines. A lane is an antenna and a group of 16 channels, and has one flag."""

    rate, frame, stretch, heap, step, groups, first_channel = 3200, 128, 64, 64, 2048, 2, 0
    options = ("--layout=meerkat-fengine", "--heap=channel=16,time=64", "--timestamp-step=2048")
    token = property(lambda self: f"ci8[antenna={self.antennas}, pol=2, channel={16 * self.groups}]")
    flags = property(lambda self: f"u8[antenna={self.antennas}, channel={self.groups}]")
    lanes = property(
        lambda self: [(antenna, group) for antenna in range(self.antennas) for group in range(self.groups)]
    )

    def make_loop(self, random, tokens):
        return random.integers(1, 128, (53 * self.heap, self.antennas, 2, 16 * self.groups, 2), np.int8)

    def packets(self, position, lane):
        antenna, first = lane[0], 16 * lane[1]
        items = {
            0x1600: self.origin + position * self.step,
            0x4101: antenna,
            0x4103: self.first_channel + first,
        }
        values = self.loop[position % len(self.loop) :][: self.heap, antenna, :, first : first + 16]
        return [spead(position // self.heap + 1, items, values.transpose(2, 0, 1, 3).tobytes(), 0x4300)]

    def widen(self, flags):
        return flags.repeat(self.stretch, 0).repeat(16, 2)[:, :, None, :, None].astype(bool)


class PackedVdif(Plain):
    """One station, whose threads have one channel of 2-bit samples. They stay packed, as in hardware.md."""

    stage = 'kind = "unpack", bits = 2, bit_order = "little", coding = "odd"'
    options = ("--layout=vdif", "--stations=7")
    token = property(lambda self: f"u8[antenna={self.antennas}{self.byte}]")
    byte, sample_bits = "", 2

    def make_loop(self, random, tokens):
        return random.integers(1, 256, (tokens, self.antennas), np.uint8)

    def packets(self, position, lane):
        second, within = divmod(position, self.rate)
        words = [VDIF_SECOND + second, VDIF_EPOCH << 24 | within // self.heap, (32 + self.heap) // 8]
        words += [self.sample_bits - 1 << 26 | lane << 16 | 7]
        return [
            struct.pack("<8I", *words, 0, 0, 0, 0)
            + self.sky(position, position + self.heap)[:, lane].tobytes()
        ]

    def widen(self, flags):
        return flags.repeat(self.stretch, 0).astype(bool)


class Array(threading.Thread):
    """Sends each heap when its last sample has been taken. `route(position, lane)` names the gateways that hear it."""

    def __init__(self, bed, telescope, route, first=0):
        super().__init__(daemon=True)
        self.telescope, self.route, self.sent, self._closing = telescope, route, first, bed.closing
        self.sockets = {lane: socket.socket(type=socket.SOCK_DGRAM) for lane in telescope.lanes}
        self.start()

    def run(self):
        rate, heap = self.telescope.rate, self.telescope.heap
        began, end = time.monotonic() - self.sent / rate, self.sent + MAX_SECONDS * rate
        while self.sent < end and not self._closing.wait(
            max(0, began + (self.sent + heap) / rate - time.monotonic())
        ):
            route = self.route
            for lane in self.sockets:
                self.send(self.sent, lane, route(self.sent, lane))
            self.sent += heap

    def send(self, position, lane, gateways):
        for packet in self.telescope.packets(position, lane) if gateways else []:
            for gateway in gateways:
                self.sockets[lane].sendto(packet, gateway.address)

    def send_to(self, *gateways):
        self.route = to(*gateways)


def to(*gateways):
    return lambda position, lane: gateways


def start(bed, name, telescope, *options, **more):
    return Gateway(bed, name, *telescope.options, *options, **more)


def start_or_refusal(bed, name, telescope, *options, **more):
    """Returns the gateway, or else None and the words with which it has refused to start."""
    try:
        return Gateway(bed, name, *telescope.options, *options, **more), None
    except NotStaged as error:
        if bed.processes[name].poll() != 1:
            raise
        return None, " ".join(str(error).removeprefix("expected the gateway to start, not").split())


def stop(*gateways):
    for gateway in gateways:
        gateway.process.terminate()
    return [gateway.last_counts() for gateway in gateways][0]


def acknowledged(bed, input):
    return min((it["acknowledged"] for it in mark(bed, "sources") if it["input"] == input), default=0)


def await_flags(bed, telescope, position, seconds=30):
    def has_them():
        return acknowledged(bed, "arrived") * telescope.stretch >= position

    require(eventually(has_them, seconds), f"flags up to position {position}")


def audit(bed, telescope, first=0, end=None):
    """Returns the flags, and for each position whether it has a wrong sample that is flagged as real."""
    end = end or acknowledged(bed, "arrived") * telescope.stretch
    samples, flags = (stored(bed, name, first, end) for name in ["antennas", "arrived"])
    sky = telescope.sky(first, end)
    is_wrong = (samples.reshape(sky.shape) != sky) & telescope.widen(flags)
    return flags, is_wrong.reshape(len(is_wrong), -1).any(axis=1)
