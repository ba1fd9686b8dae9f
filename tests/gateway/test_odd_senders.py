"""What a gateway makes of senders' descriptors, items and long heaps."""

import socket
import struct

import numpy as np
import pytest
import spead2
import spead2.send
from edge_tools import Gateway, copying
from gateway_kit import Array, Plain, audit, await_flags, spead, start, stop, to
from testbed import eventually, require


def items_of(timestamp_bits=48, **samples):
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x1600, "timestamp", "", shape=(), format=[("u", timestamp_bits)], value=0)
    items.add_item(0x3300, "samples", "", value=np.ones(samples["shape"], samples["dtype"]), **samples)
    return items


def is_taken(bed, token, items):
    """Whether one heap, which has its descriptors, goes into the stream. Also returns the gateway's complaints."""
    bed.start(2).submit(copying(bed, token, 1))
    gateway = Gateway(bed, "gateway")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        (packet,) = spead2.send.PacketGenerator(items.get_heap(data="all"), 1, 9000)
        sender.sendto(bytes(packet), gateway.address)
    require(eventually(lambda: gateway.counts.get("packets") == 1, 20), "the packet to be heard")
    counts = stop(gateway)
    return counts["real_samples"] > 0, counts["unusable_senders"]


def pairs(names, type="i1"):
    return items_of(shape=(64,), dtype=np.dtype([(name, type) for name in names.split()]))


@pytest.mark.parametrize("names", ["imagPart realPart", "ImX ReX", "quadrature inphase"])
def test_fields_in_camel_case_that_put_the_imaginary_part_first_are_refused(bed, names):
    assert not is_taken(bed, "ci8[antenna=1]", pairs(names))[0], (
        "they are real in the stream, with their parts swapped"
    )


@pytest.mark.parametrize("names, is_sound", [("I_R Q_R", True), ("Q_R I_R", False), ("i_R r_R", False)])
def test_a_polarisation_in_both_names_says_nothing_of_their_order(bed, names, is_sound):
    assert is_taken(bed, "ci8[antenna=1]", pairs(names))[0] == is_sound


def test_control_such_fields_with_underscores_are_refused(bed):
    assert not is_taken(bed, "ci8[antenna=1]", pairs("imag_part real_part"))[0]


@pytest.mark.parametrize("form", ["last axis", "fields"])
def test_cf32_samples_that_are_described_as_the_manual_says_are_taken(bed, form):
    items = pairs("re im", "<f4") if form == "fields" else items_of(shape=(64, 1, 2), dtype="<f4")
    taken, complaints = is_taken(bed, "cf32[antenna=1]", items)
    assert taken, complaints


def test_control_ci16_samples_that_are_described_so_are_taken(bed):
    assert is_taken(bed, "ci16[antenna=1]", items_of(shape=(64, 1, 2), dtype="<i2"))[0]


def other_item(bed, was_sound):
    """Antenna 0's digitiser puts its samples in item 0x3301."""
    telescope = Plain().submit(bed)
    sound, change = telescope.packets, telescope.rate * was_sound

    def wrong(position):
        return [spead(1, {0x1600: position, 0x3101: 0}, bytes(2 * telescope.heap), samples=0x3301)]

    telescope.packets = lambda position, lane: (
        sound(position, lane) if lane or position < change else wrong(position)
    )
    Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    await_flags(bed, telescope, change + 3 * telescope.rate)
    require(gateway.counts["unknown"] > 100, "its packets to be salvaged")
    assert gateway.counts["unusable_senders"], (
        f"{gateway.counts['unknown']} packets in 3 s were of no use, and nobody is named"
    )


def test_a_digitiser_that_changes_to_an_unknown_item_is_named(bed):
    other_item(bed, was_sound=True)


def test_control_a_digitiser_that_begins_with_an_unknown_item_is_named(bed):
    other_item(bed, was_sound=False)


def long_heaps(bed, is_reordered):
    """A heap lasts 0.32 s, and all heaps of one time are sent in one burst. Each one's first packet may come last."""
    telescope = Plain(heap=16384).submit(bed)

    def packets(position, lane):
        payload, items = (
            telescope.sky(position, position + telescope.heap)[:, lane].tobytes(),
            {0x1600: position, 0x3101: lane},
        )
        offsets = np.roll(range(0, len(payload), 4096), -is_reordered).tolist()
        number = position // telescope.heap + 1
        return [spead(number, items, payload[at : at + 4096], size=len(payload), offset=at) for at in offsets]

    telescope.packets = packets
    Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    await_flags(bed, telescope, 5 * telescope.rate)
    share = audit(bed, telescope, 0, 5 * telescope.rate)[0].mean()
    assert share > 0.95, (
        f"{share:.0%} of the samples are real, and {gateway.counts['early']} packets count as early"
    )


def test_whole_heaps_that_outlast_the_wait_are_kept_although_their_packets_are_reordered(bed):
    long_heaps(bed, is_reordered=True)


def test_control_whole_heaps_that_outlast_the_wait_are_kept(bed):
    long_heaps(bed, is_reordered=False)


def test_a_heap_whose_size_only_its_first_packet_states_is_joined(bed):
    bed.start(2).submit(copying(bed, "ci8[antenna=1]", 1))
    gateway = Gateway(bed, "gateway", "--join-heaps", "--wait=2")
    words = [1 << 63 | id << 48 | value for id, value in {1: 1, 3: 64, 4: 64}.items()]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(spead(1, {0x1600: 0}, b"\1" * 64, size=128), gateway.address)
        sender.sendto(struct.pack(">4B2H3Q", 0x53, 4, 2, 6, 0, 3, *words) + b"\1" * 64, gateway.address)
    require(eventually(lambda: gateway.counts.get("packets") == 2, 20), "the packets to be heard")
    assert stop(gateway)["real_samples"] == 64
