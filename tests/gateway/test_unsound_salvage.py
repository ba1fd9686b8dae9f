"""A salvage file that is damaged or full gives no wrong sample."""

import resource
import socket

import numpy as np
import pytest
from gateway_kit import Plain, await_flags, start, stop
from salvage import parse_packet, salvaged_packets
from test_new_senders import Describing, dump, sound_from_the_start, wrong_descriptors
from testbed import eventually, require

CONTRADICTED_STREAM = 0x710E


def test_a_flipped_bit_costs_its_packet_and_puts_undescribed_samples_in_doubt(bed):
    """Antenna 0 sends no descriptors, so all its samples are salvaged."""
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope, "--wait=5", states_layout=False)
    Describing(bed, telescope, gateway, sound_from_the_start(1, 2, 3))
    await_flags(bed, telescope, end := 20 * telescope.heap)
    stop(gateway)
    sky = telescope.sky(0, end)[:, 0]
    require(np.array_equal(dump(bed, telescope, end, "--layout=plain")[0][:, 0], sky), "all to be salvaged")

    (path,), hit = gateway.salvage.glob("*.pcap"), slice(5 * telescope.heap, 6 * telescope.heap)
    content = bytearray(path.read_bytes())
    content[content.index(sky[hit].tobytes()) + 10] ^= 0x40
    path.write_bytes(content)
    merged, notes = dump(bed, telescope, end, "--layout=plain")
    assert not merged[:, 0].any() and "1 damaged stretches" in notes
    sky[hit] = 0
    assert np.array_equal(np.load(bed.folder / "dump.npy.doubted").reshape(merged.shape)[:, 0], sky)


@pytest.mark.parametrize("what_is_full", ["file", "disk"])
def test_a_contradiction_is_noted_although_there_is_no_room(bed, what_is_full):
    telescope = Plain().submit(bed)
    limit = ["--salvage-limit=1100B"] if what_is_full == "file" else []
    gateway = start(bed, "gateway", telescope, "--origin=0", *limit, states_layout=False)
    usual = resource.getrlimit(resource.RLIMIT_FSIZE)
    if what_is_full == "disk":
        resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (1100, usual[1]))

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet, count in [(bytes(1000), "salvaged"), (wrong_descriptors(), "unsaved")]:
            sender.sendto(packet, gateway.address)
            require(eventually(lambda it=count: gateway.counts.get(it), 30), f"a packet to be {count}")
    require(eventually(lambda: gateway.counts["misdescribed"], 30), "the sender to be refused")
    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, usual)

    def is_noted():
        packets = salvaged_packets(gateway.salvage, after_kill=True)
        return any(CONTRADICTED_STREAM in parse_packet(it)[0] for it in packets)

    assert eventually(is_noted, 20)
