"""Heaps that outlast `--wait`, and whose packets leave in one burst."""

import random
import socket
import time

import pytest
from gateway_kit import Plain, audit, spead, start, stop
from testbed import require

pytestmark = pytest.mark.timed

HEAP, PACKET, HEAPS = 32768, 1024, 14
"""A heap lasts 0.64 s."""


def assert_sound_antennas_are_whole(bed, order=list, error=0, delay=0.0, is_repeated=False):
    """From heap 6 on, antenna 3 stamps its heaps `error` heaps ahead, and sends them `delay` seconds later."""
    telescope = Plain().submit(bed, keep=600)
    gateway = start(bed, "gateway", telescope, "--origin=0", "--buffer=64MiB")
    schedule = []
    for heap in range(HEAPS):
        for antenna in range(4):
            is_odd = antenna == 3 and heap >= 6
            items = {0x1600: (heap + error * is_odd) * HEAP, 0x3101: antenna}
            for turn, offset in enumerate(order(range(0, HEAP, PACKET))):
                first = heap * HEAP + offset
                payload = telescope.sky(first, first + PACKET)[:, antenna].tobytes()
                due = (heap + 1) * HEAP / telescope.rate + delay * is_odd + turn * 1e-5
                schedule.append(
                    (due, antenna, spead(heap + 1, items, payload, size=2 * HEAP, offset=2 * offset))
                )
    if is_repeated:
        chance = random.Random(1)
        for due, antenna, packet in sorted(schedule, key=lambda entry: entry[1]):
            schedule += [(due + later, antenna, packet) for later in (0.01, chance.random() * 1.5)]
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(4)]
    began, lateness = time.monotonic(), 0
    for due, antenna, packet in sorted(schedule):
        time.sleep(max(began + due - time.monotonic(), 2e-5))
        sockets[antenna].sendto(packet, gateway.address)
        lateness = max(lateness, time.monotonic() - began - due)
    time.sleep(1.5)
    require(lateness < 0.1 and not gateway.dropped_packets(), "every packet to arrive in time")
    stop(gateway)
    flags, is_wrong = audit(bed, telescope, end=HEAPS * HEAP)
    assert not is_wrong.any()
    missing = (flags[:, :3] == 0).sum() * telescope.stretch // PACKET
    assert not missing, f"timely packets of sound antennas are missing: {missing}"


def test_one_wrong_clock_costs_the_others_nothing(bed):
    assert_sound_antennas_are_whole(bed, error=2, delay=0.3)


def test_control_a_right_clock_that_sends_as_late(bed):
    assert_sound_antennas_are_whole(bed, delay=0.3)


def test_a_heap_whose_last_packet_comes_first_is_kept(bed):
    assert_sound_antennas_are_whole(bed, lambda offsets: [offsets[-1], *offsets[:-1]])


def test_a_heap_whose_packets_are_shuffled_is_kept(bed):
    chance = random.Random(0)
    assert_sound_antennas_are_whole(bed, lambda offsets: chance.sample(offsets, len(offsets)))


def test_control_packets_in_order(bed):
    assert_sound_antennas_are_whole(bed)


def test_a_clock_half_a_heap_ahead_costs_the_others_nothing(bed):
    assert_sound_antennas_are_whole(bed, error=1, delay=0.32)


def test_a_heap_whose_packets_are_repeated_is_kept(bed):
    assert_sound_antennas_are_whole(bed, is_repeated=True)
