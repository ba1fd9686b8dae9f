"""A gateway refuses what would put samples in another place, or give them another meaning, than their senders meant."""

import socket

import astropy.units as u
import numpy as np
import spead2
import spead2.send
from astropy.time import Time
from edge_tools import START, Gateway, copying
from test_layouts import PROGRAM, Digitisers, FEngines, Stations, start
from testbed import eventually

import retune


def refusal(bed, *options):
    done = bed.run(
        "gateway", "antennas", "--listen=127.0.0.1:0", f"--salvage={bed.folder}", *map(str, options)
    )
    assert done.returncode == 1
    return " ".join(it for it in done.stderr.split() if it not in "│|")


def submit(bed, telescope, *replacements):
    shapes = dict(token=telescope.token, flags=telescope.flags, stretch=telescope.stretch)
    text = PROGRAM.format(frame=4 * telescope.stretch, rate=40_000, start=START, **shapes)
    for old, new in replacements:
        assert old in text
        text = text.replace(old, new)
    (bed.folder / "layout.toml").write_text(text)
    bed.start(2).submit(retune.Program.load(bed.folder / "layout.toml"))


def unpacked(arguments):
    return 'kind = "copy", from = "antennas"', f'kind = "unpack", from = "antennas", {arguments}'


def counts_after(gateway, packets):
    heard = gateway.counts.get("packets", 0) + len(packets)
    for packet in packets:
        socket.socket(type=socket.SOCK_DGRAM).sendto(packet, gateway.address)
    assert eventually(lambda: gateway.counts.get("packets") == heard, 30)
    return gateway.counts


def test_a_forgotten_origin_or_step_is_refused(bed):
    bed.start(2).submit(copying(bed, "ci8[antenna=2]", 2))
    first = Gateway(bed, "first", "--slice=antenna=0", "--origin=640", "--timestamp-step=2")
    assert "began at timestamp 640, so give --origin" in refusal(bed, "--slice=antenna=1")
    Gateway(bed, "second", "--slice=antenna=1", "--origin=0", "--timestamp-step=1")
    first.process.terminate()
    first.last_counts()
    assert "rise by 2 with each token, not 1" in refusal(bed, "--slice=antenna=0")
    assert Gateway(bed, "again", "--slice=antenna=0", "--timestamp-step=2").roles


def test_an_engine_that_describes_its_channel_as_little_endian_is_refused(bed):
    """Its channel 4,096 would be taken for channel 16."""
    FEngines().submit(bed, token="ci8[antenna=2, pol=2, channel=8192]", flags="u8[antenna=2, channel=512]")
    gateway = start(bed, FEngines, "gateway")
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    for id, value in {0x1600: FEngines.origin, 0x4101: 0}.items():
        items.add_item(id, hex(id), "", shape=(), format=[("u", 48)], value=value)
    items.add_item(0x4103, "frequency", "", shape=(), dtype="<u2", value=4096)
    items.add_item(0x4300, "feng_raw", "", shape=(16, 64, 2, 2), dtype="i1", value=np.ones((16, 64, 2, 2)))
    config = spead2.send.StreamConfig(max_packet_size=9000)
    spead2.send.UdpStream(spead2.ThreadPool(), [gateway.address], config).send_heap(items.get_heap())
    assert eventually(lambda: gateway.counts.get("packets"), 30)
    gateway.process.terminate()
    assert (gateway.last_counts()["heaps"], gateway.counts["misdescribed"]) == (0, 1)
    assert "little-endian u16" in gateway.last_words


def test_frames_that_the_program_would_unpack_wrongly_are_refused(bed):
    arguments = 'bits = 2, bit_order = "little", coding = "odd"'
    submit(bed, Stations, (Stations.token, "u8[antenna=2, pol=2, byte=2]"), unpacked(arguments))
    telescope, gateway = Stations(), start(bed, Stations, "gateway")
    counts = counts_after(gateway, telescope.packets(0, 0, edv=0) + telescope.packets(0, 2, edv=0, bps=4))
    assert (counts["heaps"], counts["misfit"]) == (1, 1) and "bits = 4" in counts["last_misfit"]


def test_frames_of_the_other_sideband_are_refused(bed):
    band = 'band = { middle = 1e9, width = 40e3, order = "rising" }'
    submit(bed, Stations, (f'"{Stations.token}"', f'{{ token = "{Stations.token}", {band} }}'))
    frames = [bytearray(*Stations().packets(0, lane)) for lane in range(2)]
    for frame, is_upper in zip(frames, [1, 0], strict=True):
        frame[19], frame[24], frame[30] = 3, 1, is_upper  # EDV 3, with a tuning and a sideband.
    counts = counts_after(start(bed, Stations, "gateway"), frames)
    assert (counts["heaps"], counts["misfit"]) == (1, 1) and "upper sideband" in counts["last_misfit"]


def test_a_numbered_frame_is_taken_in_the_second_that_looks_like_its_length(bed):
    time = Time("2020-01-01") + 55 * u.s
    submit(bed, Stations, (START, time.isot))
    (packet,) = Stations().packets(0, 2, time=time)
    assert 8 * int.from_bytes(packet[8:12], "little") == len(packet)
    assert counts_after(start(bed, Stations, "gateway"), [packet])["heaps"] == 1


def test_packed_heaps_must_fit_the_programs_unpack(bed):
    submit(bed, Digitisers, unpacked("bits = 4"))
    assert "have 10 bits, and the stage `samples` takes 4" in refusal(bed, *Digitisers.options)
    (bed.folder / "interleaved.toml").write_text("""
        timestamp = 0x1600
        step = 1
        samples = 0x3300
        bits = 4
        order = ["time", "pol"]
        place.antenna.item = 0x3101
    """)
    assert "cannot be parted along `pol`" in refusal(bed, "--layout", bed.folder / "interleaved.toml")
