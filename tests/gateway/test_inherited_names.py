"""Heaps that name no antenna, from a socket whose first heap named one.

A socket that sends for antennas 0 and 1 loses the heap that names antenna 0, and antenna 1 then falls silent. If it
numbers each antenna's heaps apart, the rest is just what a sound sender of antenna 1 sends. So these tests run both.
"""

import socket

import pytest
from gateway_kit import Plain, audit, spead, start, stop
from salvage import salvaged_packets
from test_new_senders import sound_descriptors
from testbed import eventually, require


def real_heaps(bed, later_antenna, is_described, lost_numbers=0, options=("--inherit-antennas",)):
    """Only the first heap names its antenna, which is 1. The three others must be stored rightly, or salvaged."""
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope, "--wait=1", *options)
    packets = [sound_descriptors(number=1)] if is_described else []
    for index in range(4):
        first = index * telescope.heap
        payload = telescope.sky(first, first + telescope.heap)[:, later_antenna if index else 1].tobytes()
        number = len(packets) + 1 + (lost_numbers if index else 0)
        packets.append(spead(number, {0x1600: first} | ({} if index else {0x3101: 1}), payload))
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet in packets:
            sender.sendto(packet, gateway.address)
    require(eventually(lambda: gateway.counts.get("packets") == len(packets), 30), "all packets to come")
    require(stop(gateway)["real_samples"], "samples to be stored")
    flags, is_wrong = audit(bed, telescope)
    assert not is_wrong.any(), "stored under another antenna"
    real = flags.sum() * telescope.stretch // telescope.heap
    assert real == 4 or set(packets[-3:]) <= set(salvaged_packets(gateway.salvage))
    return real


@pytest.mark.parametrize("later_antenna", [0, 1])
def test_a_socket_without_descriptors_passes_no_name_on(bed, later_antenna):
    assert real_heaps(bed, later_antenna, is_described=False) == 1


@pytest.mark.parametrize("later_antenna", [0, 1])
def test_nor_does_any_socket_by_default(bed, later_antenna):
    assert real_heaps(bed, later_antenna, is_described=True, options=()) == 1


def test_on_request_one_that_begins_with_descriptors_does(bed):
    assert real_heaps(bed, 1, is_described=True) == 4


def test_unless_its_heap_numbers_show_the_loss(bed):
    assert real_heaps(bed, 0, is_described=True, lost_numbers=1) == 1
