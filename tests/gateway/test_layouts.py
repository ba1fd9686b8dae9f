"""MeerKAT's digitisers and F-engines, played by spead2, and VDIF stations, played by baseband, feed a gateway."""

import io
import socket
import time

import astropy.units as u
import numpy as np
import pytest
import spead2
import spead2.send
from astropy.time import Time
from baseband import vdif
from edge_tools import START, Gateway, mark, stop_and_audit, stored
from salvage import ANTENNA, POSITION, SKIPPED_BYTES, Sent, parse_packet, salvaged_packets
from testbed import eventually

import retune

PROGRAM = """
frame = {frame}
[parameters]
sample_rate = {rate}
start = "{start}"
[inputs]
antennas = "{token}"
arrived = {{ token = "{flags}", every = {stretch} }}
[stages]
samples = {{ kind = "copy", from = "antennas" }}
flags = {{ kind = "copy", from = "arrived" }}
[outputs]
samples = "samples"
flags = "flags"
"""
HEAPS, HEAPS_A_SECOND = 40, 50
RANGES = 0x7110


def spead_packets(numbers, samples, descriptors="none", **sample_type):
    """`samples` is an id and a value."""
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    for id, value in numbers.items():
        items.add_item(id, hex(id), "", shape=(), format=[("u", 48)], value=value)
    items.add_item(samples[0], "samples", "", shape=samples[1].shape, value=samples[1], **sample_type)
    heap = items.get_heap(descriptors=descriptors, data="all" if descriptors == "none" else "none")
    heap.repeat_pointers = descriptors == "none"
    stream = spead2.send.BytesStream(spead2.ThreadPool(), spead2.send.StreamConfig(max_packet_size=1472))
    stream.send_heap(heap)
    data, packets = stream.getvalue(), []
    while data:
        items, rest = parse_packet(data)
        packets.append(data[: len(data) - len(rest) + items[4]])
        data = rest[items[4] :]
    return packets


class Telescope:
    """Two antennas with two lanes each. To the audit, a lane is an antenna whose samples are pairs of its bytes."""

    def __init__(self):
        self.tokens = self.make_tokens(np.random.default_rng(0))

    def submit(self, bed, **changes):
        usual = dict(
            frame=4 * self.stretch, rate=self.heap * HEAPS_A_SECOND, start=START, stretch=self.stretch
        )
        path = bed.folder / "layout.toml"
        path.write_text(PROGRAM.format(**usual | dict(token=self.token, flags=self.flags) | changes))
        bed.start(2).submit(retune.Program.load(path))

    def lanes(self, tokens):
        """As [pair, lane, 2], in the order of the heaps."""
        rows = tokens.view(np.int8).reshape(len(tokens), 4, -1).swapaxes(0, 1)
        return rows.reshape(4, -1, 2).swapaxes(0, 1)

    def locate(self, items):
        start = items[POSITION] * self.tokens[0].size // 4 + items[SKIPPED_BYTES]
        return start // 2, start % 2, 2 * items[ANTENNA] + bool(items[RANGES + 2 * self.divided_axis - 2]), 1

    def stored(self, bed, *options):
        names = ["antennas"] if options else ["antennas", "arrived"]
        return [stored(bed, name, 0, len(self.tokens), *options) for name in names]

    def stored_lanes(self, bed):
        tokens, flags = self.stored(bed)
        return self.lanes(tokens), flags.reshape(len(flags), 4)

    def sent(self, heap, lane):
        """Each packet of a heap, with the samples that it has."""
        pairs = self.lanes(self.tokens[heap * self.heap :][: self.heap])[:, lane]
        for packet in self.packets(heap, lane):
            items = parse_packet(packet)[0] if packet[2:4] == b"\x02\x06" else {}
            start, count = items.get(3, 0) // 2, items.get(4, 2 * len(pairs)) // 2
            yield packet, Sent(heap * len(pairs) + start, lane, pairs[start:][:count])

    def descriptors(self, lane):
        return self.packets(0, lane, descriptors="all")


class Digitisers(Telescope):
    token, flags, divided_axis = "u8[antenna=2, pol=2, byte=5]", "u8[antenna=2, pol=2]", 1
    heap, stretch, origin = 1024, 2048, (1 << 48) - 9 * 4096
    options = ("--layout", "meerkat-digitiser", "--antenna-ids", "70,12", "--origin", origin)
    slices = ("pol=0", "pol=1")

    def make_tokens(self, random):
        self.values = random.integers(-512, 512, (HEAPS * 1024, 2, 2, 4))
        bits = self.values[..., None] >> np.arange(9, -1, -1) & 1
        return np.packbits(bits.reshape(-1, 2, 2, 40), axis=-1)

    def packets(self, heap, lane, bits=10, ids=(70, 12), **options):
        numbers = {
            0x1600: (self.origin + 4096 * heap) % (1 << 48),
            0x3101: 2 * ids[lane // 2] + lane % 2,
            0x3102: 0,
        }
        values = self.values[1024 * heap :][:1024, lane // 2, lane % 2].ravel().astype(object)
        return spead_packets(numbers, (0x3300, values), format=[("i", bits)], **options)


class FEngines(Telescope):
    token, flags, divided_axis = "ci8[antenna=2, pol=2, channel=32]", "u8[antenna=2, channel=2]", 2
    heap, stretch, origin = 64, 64, 5 * 64 * 2048
    options = (
        "--layout=meerkat-fengine",
        "--heap=channel=16,time=64",
        "--timestamp-step=2048",
        "--origin",
        origin,
    )
    slices = ("channel=0..16", "channel=16..32")

    def make_tokens(self, random):
        return random.integers(-127, 128, (HEAPS * 64, 2, 2, 32, 2), np.int8)

    def lanes(self, tokens):
        return tokens.reshape(-1, 64, 2, 2, 2, 16, 2).transpose(0, 5, 1, 3, 2, 4, 6).reshape(-1, 4, 2)

    def packets(self, heap, lane, axes=(2, 0, 1, 3), channel=0x4103, first=0, samples=0x4300, **options):
        start = lane % 2 * 16
        numbers = {0x1600: self.origin + 2048 * 64 * heap, 0x4101: lane // 2, channel: first + start}
        values = self.tokens[64 * heap :][:64, lane // 2, :, start : start + 16].transpose(axes).copy()
        return spead_packets(numbers, (samples, values), dtype=np.int8, **options)


class Stations(Telescope):
    """Their frames are not whole stretches."""

    token, flags, divided_axis = "i8[antenna=2, pol=2, channel=2]", "u8[antenna=2, pol=2]", 1
    heap, stretch = 800, 256
    options = ("--layout", "vdif", "--stations", "Ef,7", "--threads", "5,3")
    slices = ("pol=0", "pol=1")

    def make_tokens(self, random):
        self.values = random.choice(np.int8([-3, -1, 1, 3]), (HEAPS * 800, 2, 2, 2))
        return self.values

    def packets(self, heap, lane, **changes):
        keys = dict(edv=1, bps=2, nchan=2, complex_data=False, samples_per_frame=800, sample_rate=40 * u.kHz)
        keys |= dict(
            station=["Ef", 7][lane // 2], thread_id=[5, 3][lane % 2], time=Time(START) + heap * 20 * u.ms
        )
        values, out = self.values[800 * heap :][:800, lane // 2, lane % 2].astype(float), io.BytesIO()
        vdif.VDIFFrame.fromdata(values, vdif.VDIFHeader.fromvalues(**keys | changes)).tofile(out)
        # The second station numbers its packets, as in the VDIF Transport Protocol.
        return [heap.to_bytes(8, "little") * (lane // 2) + out.getvalue()]

    def descriptors(self, lane):
        return []


class PackedStations(Stations):
    token, heap, stretch = "u8[antenna=2, pol=2, byte=2]", 200, 64

    def make_tokens(self, random):
        codes = (super().make_tokens(random).reshape(-1, 4, 4, 2).swapaxes(1, 2) + 3) // 2
        return (codes.reshape(-1, 2, 2, 2, 4) @ [1, 4, 16, 64]).astype(np.uint8)


class Network:
    def __init__(self, telescope, *gateways):
        """With two gateways, each hears one lane of each antenna."""
        self.gateways, self.sent = gateways, []
        self.sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(4)]
        self.packets = {
            (heap, lane): list(telescope.sent(heap, lane)) for heap in range(HEAPS) for lane in range(4)
        }
        for lane in range(4):
            self.send(lane, [(packet, None) for packet in telescope.descriptors(lane)])

    def send(self, lane, packets):
        for packet, samples in packets:
            self.sockets[lane].sendto(packet, self.gateways[lane % len(self.gateways)].address)
            self.sent += [samples] if samples else []

    def play(self):
        """Sends each heap's packets backwards, and one of them twice."""
        began = time.monotonic()
        for (heap, lane), packets in self.packets.items():
            time.sleep(max(0, began + heap / HEAPS_A_SECOND - time.monotonic()))
            self.send(lane, packets[::-1] + packets[:1])


def start(bed, telescope, name, *options):
    # The long wait keeps a busy machine from making packets late.
    return Gateway(bed, name, "--wait", 2, *telescope.options, *options)


def await_flags(bed, telescope):
    rows = len(telescope.tokens) // telescope.stretch
    assert eventually(lambda: all(it["acknowledged"] >= rows for it in mark(bed, "sources")), 60)


TELESCOPES = [Digitisers, FEngines, Stations, PackedStations]


@pytest.mark.parametrize("kind", TELESCOPES)
@pytest.mark.parametrize("is_sliced", [False, True], ids=["whole", "sliced"])
def test_samples_are_placed_and_late_ones_are_flagged_and_salvaged(bed, kind, is_sliced):
    telescope = kind()
    telescope.submit(bed)
    options = [("--slice", it) for it in telescope.slices] if is_sliced else [()]
    gateways = [start(bed, telescope, f"gateway{index}", *it) for index, it in enumerate(options)]
    network = Network(telescope, *gateways)
    # Nothing more is sent in time, so the array seems to have stalled and these are believed.
    late = {1: [network.packets[HEAPS - 2, 1].pop()], 2: network.packets.pop((HEAPS - 5, 2))}
    network.play()
    await_flags(bed, telescope)
    for lane, packets in late.items():
        network.send(lane, packets)
    flags = stop_and_audit(bed, network.sent, *gateways, layout=telescope)

    is_real = np.ones((HEAPS, 4), np.uint8)
    is_real[-2, 1] = is_real[-5, 2] = 0
    wanted = np.repeat(is_real, telescope.heap, axis=0).reshape(-1, telescope.stretch, 4).min(axis=1)
    np.testing.assert_array_equal(flags, wanted)
    salvage = [f"--salvage={it.salvage}" for it in gateways]
    np.testing.assert_array_equal(*telescope.stored(bed, *salvage), telescope.tokens)
    corner = telescope.stored(bed, *salvage, "--slice", "antenna=0", "--slice", "pol=1")
    np.testing.assert_array_equal(*corner, telescope.tokens[:, :1, 1:])


@pytest.mark.parametrize("kind", TELESCOPES[:3])
def test_a_standby_supplies_the_lanes_that_the_active_gateway_does_not_hear(bed, kind):
    telescope = kind()
    telescope.submit(bed)
    gateways = [start(bed, telescope, name) for name in ["active", "standby"]]
    network = Network(telescope, *gateways)
    network.play()
    await_flags(bed, telescope)
    assert stop_and_audit(bed, network.sent, *gateways, layout=telescope).all()
    assert gateways[0].counts["supplied_samples"] == 2 * len(telescope.tokens)


def test_a_layout_in_a_file_names_its_own_items_and_order(bed):
    class Engines(FEngines):
        options = ("--layout", bed.folder / "engines.toml", "--origin", FEngines.origin)

        def lanes(self, tokens):
            return tokens.reshape(-1, 64, 2, 2, 2, 16, 2).transpose(0, 3, 1, 5, 2, 4, 6).reshape(-1, 4, 2)

        def packets(self, heap, lane, **options):
            return super().packets(heap, lane, (1, 0, 2, 3), 0x5001, 512, 0x5002, **options)

    (bed.folder / "engines.toml").write_text("""
        timestamp = 0x1600
        step = 2048
        samples = 0x5002
        order = ["pol", "time", "channel"]
        heap = { time = 64, channel = 16 }
        place = { antenna = { item = 0x4101 }, channel = { item = 0x5001, first = 512 } }
    """)
    telescope = Engines()
    telescope.submit(bed)
    network = Network(telescope, gateway := start(bed, telescope, "gateway"))
    network.play()
    await_flags(bed, telescope)
    assert stop_and_audit(bed, network.sent, gateway, layout=telescope).all()
    np.testing.assert_array_equal(telescope.stored(bed)[0], telescope.tokens)


MISFITS = {
    Digitisers: {"take 6144 bytes": dict(bits=12), "antenna id 9": dict(ids=(9, 9))},
    FEngines: {
        "lack the item 0x4103": dict(channel=0x4104),
        "channel 8 begins no group of 16": dict(first=8),
        "no samples (item 0x4300)": dict(samples=0x3300),
    },
    Stations: {
        "station 8": dict(station=8),
        "thread 0": dict(thread_id=0),
        "invalid": dict(invalid_data=True),
        "sample_rate of 80000": dict(sample_rate=80 * u.kHz),
    },
}


@pytest.mark.parametrize("kind", MISFITS)
def test_packets_that_do_not_fit_are_salvaged_and_their_cause_is_named(bed, kind):
    telescope = kind()
    telescope.submit(bed)
    cases = {cause: telescope.packets(0, 0, **changes) for cause, changes in MISFITS[kind].items()}
    if kind is FEngines:
        packets = [telescope.packets(0, 0, axes=(0, 2, 1, 3), descriptors=it) for it in ["all", "none"]]
        cases["says i8[64][16][2][2], where the input needs i8[16][64][2][2]"] = packets[0] + packets[1]
    gateway, senders = (
        start(bed, telescope, "gateway"),
        [socket.socket(type=socket.SOCK_DGRAM) for _ in cases],
    )
    for sender, (cause, packets) in zip(senders, cases.items(), strict=True):
        for packet in packets:
            sender.sendto(packet, gateway.address)
        assert eventually(lambda cause=cause: cause in str(gateway.counts.get("unusable_senders")), 30), (
            gateway.counts
        )
    gateway.process.terminate()
    assert gateway.last_counts()["real_samples"] == gateway.counts["salvaged_samples"] == 0
    assert {packet for packets in cases.values() for packet in packets} <= set(
        salvaged_packets(gateway.salvage)
    )


@pytest.mark.parametrize(
    ("kind", "changes", "options", "cause"),
    [
        (Digitisers, dict(flags="u8[antenna=2]"), None, "the axis pol=2"),
        (Digitisers, dict(token="i16[antenna=2, pol=2]"), None, "stay packed"),
        (FEngines, dict(stretch=32), None, "a multiple of 64"),
        (FEngines, dict(token="i16[antenna=2, pol=2, channel=32]"), None, "tokens of ci8"),
        (FEngines, {}, FEngines.options[:1], "--heap channel"),
        (FEngines, {}, FEngines.options[:2], "--timestamp-step"),
        (FEngines, {}, (*FEngines.options[:3], "--join-heaps"), "only for the plain layout"),
        (Stations, dict(start="unknown"), None, "start=TIME"),
        (Stations, {}, Stations.options[:2], "--stations"),
    ],
    ids=range(9),
)
def test_a_gateway_does_not_start_with_a_layout_that_it_would_have_to_guess(
    bed, kind, changes, options, cause
):
    kind().submit(bed, **changes)
    words = ["--listen", "127.0.0.1:0", "--salvage", bed.folder, *(options or kind.options)]
    done = bed.run("gateway", "antennas", *map(str, words))
    assert done.returncode == 1 and cause in " ".join(it for it in done.stderr.split() if it not in "│|")
