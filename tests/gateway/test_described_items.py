"""What only a descriptor can tell: the width of a timestamp, and the order of a sample's parts."""

import socket

import numpy as np
import spead2
import spead2.send
from edge_tools import CHANNELS, Gateway, copying, stored, voltages
from salvage import salvaged_packets
from testbed import eventually, require


def plain_items(timestamp_bits, **samples):
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x1600, "timestamp", "", shape=(), format=[("u", timestamp_bits)], value=0)
    items.add_item(0x3300, "samples", "", **samples)
    return items


def packet_of(items, number):
    (packet,) = spead2.send.PacketGenerator(items.get_heap(data="all"), number + 1, 9000)
    return bytes(packet)


def await_count(gateway, name, count):
    require(eventually(lambda: gateway.counts.get(name) == count, 60), f"{count} {name}")


def stop(gateway):
    gateway.process.terminate()
    return gateway.last_counts()


def test_narrow_timestamps_that_have_wrapped_are_not_placed_until_they_are_described(bed):
    """The gateway starts too late for the first heap, which has the descriptors and is the last before the wrap."""
    bed.start(2).submit(copying(bed, "ci8[antenna=1]", 1))
    gateway = Gateway(bed, "gateway", "--origin", (1 << 32) - CHANNELS, "--wait", 1)
    sky, packets = voltages(4 * CHANNELS, antennas=1), []
    for index, samples in enumerate(np.split(sky, 4)):
        if index in (0, 3):
            items = plain_items(32, shape=samples.shape, dtype="i1")
        items["timestamp"].value, items["samples"].value = (index - 1) * CHANNELS % (1 << 32), samples
        packets.append(packet_of(items, index))

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet in packets[1:3]:
            sender.sendto(packet, gateway.address)
        require(eventually(lambda: gateway.counts.get("salvaged", 0) >= 2, 60), "both to be salvaged")
        sender.sendto(packets[3], gateway.address)
    await_count(gateway, "packets", 3)

    counts = stop(gateway)
    assert (counts["misfit"], counts["salvaged_samples"], counts["heaps"]) == (2, 0, 1)
    assert "may have wrapped at 32 bits" in counts["last_misfit"]
    assert set(packets[1:3]) <= set(salvaged_packets(gateway.salvage))
    sky[: 3 * CHANNELS] = 0
    np.testing.assert_array_equal(stored(bed, "antennas", 0, len(sky), f"--salvage={gateway.salvage}"), sky)


def test_samples_that_are_described_with_the_imaginary_part_first_are_refused(bed):
    taken = ["re im", "real imag", "r i", "I Q", "f0 f1"]
    refused = ["im re", "Imag Real", "i r", "Q I", "x_im x_re"]
    bed.start(2).submit(copying(bed, "ci8[antenna=1]", 1))
    gateway = Gateway(bed, "gateway", "--wait", 1)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for index, names in enumerate(taken + refused):
            fields = np.dtype([(name, "i1") for name in names.split()])
            items = plain_items(
                48, shape=(CHANNELS,), dtype=fields, value=np.array([(1, 2)] * CHANNELS, fields)
            )
            items["timestamp"].value = index * CHANNELS
            sender.sendto(packet_of(items, index), gateway.address)
    await_count(gateway, "packets", len(taken + refused))
    counts = stop(gateway)
    assert (counts["heaps"], counts["misdescribed"]) == (len(taken), len(refused))
