"""Heaps that a gateway must keep. Only one digitiser sends, so however late it is, no other has passed it."""

import signal
import socket
import struct
import time

import numpy as np
import pytest

from edge_tools import CHANNELS, Gateway, chain, heap, mark, stored, voltages
from testbed import eventually, require
from witness import assert_in_time

HEAP, HEAPS, PACKET_BYTES = 256, 16, 1024
"""Samples in a heap, which takes four packets."""


def packets(number, payload, place=None, always_stamped=False):
    """`place` is the heap's in the stream, if that is not its number."""
    timestamp = (number if place is None else place) * HEAP
    for offset in range(0, len(payload), PACKET_BYTES):
        piece = payload[offset:][:PACKET_BYTES]
        where = {1: number + 1, 2: len(payload), 3: offset, 4: len(piece)}
        words = [1 << 63 | id << 48 | value for id, value in where.items()]
        words += [1 << 63 | 0x1600 << 48 | timestamp, 0x3300 << 48] if offset == 0 or always_stamped else []
        yield struct.pack(f">4B2H{len(words)}Q", 0x53, 4, 2, 6, 0, len(words), *words) + piece


STALL = (lambda number, packet: 0.5 * ((number, packet) == (10, 1)), 0)
PACED = (lambda number, packet: 0.1 * (number < 4), 0)
CASES = [
    pytest.param(*STALL, True, id="a stall inside a heap"),
    pytest.param(*STALL, False, id="a stall, with one timestamp", marks=pytest.mark.open_bug("B29", timing=True)),
    pytest.param(*PACED, True, id="packets that are paced over more than the wait"),
    pytest.param(*PACED, False, id="paced, with one timestamp", marks=pytest.mark.timed(anywhere=True)),
    pytest.param(lambda number, packet: 0, 2 * HEAP + CHANNELS, False, id="an origin inside a heap"),
]


@pytest.mark.parametrize("pause_after, origin, always_stamped", CASES)
def test_a_heap_that_comes_whole_and_in_time_is_kept(bed, pause_after, origin, always_stamped):
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 8, "--origin", origin), voltages(HEAPS * HEAP)

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number in range(HEAPS):
            payload = data[number * HEAP :][:HEAP].tobytes()
            for index, packet in enumerate(packets(number, payload, always_stamped=always_stamped)):
                sender.sendto(packet, gateway.address)
                time.sleep(pause_after(number, index))

    end = HEAPS * HEAP - origin
    assert_in_time(eventually(lambda: gateway.counts.get("real_samples") == 8 * end, 30), f"{gateway.counts}")
    gateway.process.terminate()
    assert eventually(lambda: mark(bed, "ingested") >= end, 60)
    assert np.array_equal(stored(bed, "antennas", 0, end), data[origin:])


@pytest.mark.parametrize("lost_heaps", [0, 4])
def test_a_gateway_that_is_paused_while_a_digitiser_restarts_makes_no_heap_of_two(bed, lost_heaps):
    """The digitiser dies after one packet of its fifth heap. Of its new fifth, that packet is lost."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 8, "--wait", 2), voltages(HEAPS * HEAP)

    def life(first):
        payloads = [data[(first + number) * HEAP :][:HEAP].tobytes() for number in range(6)]
        return [packet for number, it in enumerate(payloads) for packet in packets(number, it, first + number)]

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet in life(0)[:17]:
            sender.sendto(packet, gateway.address)
        time.sleep(0.3)
        gateway.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        for packet in life(10)[4 * lost_heaps : 16] + life(10)[17:]:
            sender.sendto(packet, gateway.address)
    gateway.process.send_signal(signal.SIGCONT)
    require(eventually(lambda: gateway.counts.get("packets") == 40 - 4 * lost_heaps, 30), "all packets to come")
    gateway.process.terminate()
    require(eventually(lambda: mark(bed, "ingested") >= 5 * HEAP, 90), "the fifth heap to be settled")

    fifth = stored(bed, "antennas", 0, 5 * HEAP)[4 * HEAP :]
    assert not fifth.any(), "it was completed with samples from another time"


@pytest.mark.parametrize("end", ["close", "SIGTERM"])
def test_a_gateway_that_ends_while_it_doubts_a_jump_hands_over_what_it_holds(bed, end):
    """The other of its two digitisers is dead. After SIGTERM, the doubt takes its minute."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 4, "--close"), voltages(140 * HEAP, antennas=4)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for first in range(100 * HEAP, len(data), HEAP):
            sender.sendto(heap(first, {0x1600: first}, data[first:][:HEAP].tobytes()), gateway.address)
            time.sleep(0.005)
        require(eventually(lambda: gateway.counts.get("heaps") == 40, 30), "all heaps to be heard")
        if end == "close":
            sender.sendto(heap(0, {6: 2}), gateway.address)
        else:
            gateway.process.terminate()

    assert gateway.process.wait(180) == 0
    assert eventually(lambda: gateway.counts["real_samples"] == 4 * 40 * HEAP, 10), gateway.counts
    assert np.array_equal(stored(bed, "antennas", 100 * HEAP, len(data))[:, :4], data[100 * HEAP :])


def test_two_strays_before_a_restart_cost_the_others_nothing(bed):
    """In a break, one digitiser comes up with a wrong clock, and is switched off."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 4), voltages(HEAP, antennas=4).tobytes()

    def send(to, numbers, antennas):
        heard = to.counts.get("packets", 0) + len(numbers) * len(antennas)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for number in numbers:
                for antenna in antennas:
                    sender.sendto(heap(2 * number + antenna // 4, {0x1600: number * HEAP, 0x3101: antenna}, data), to.address)
        require(eventually(lambda: to.counts.get("packets") == heard, 30), "all heaps to be heard")

    send(gateway, range(8), [0, 4])
    time.sleep(1)
    send(gateway, [20_000, 20_001], [4])
    gateway.process.terminate()
    assert gateway.process.wait(180) == 0

    successor = Gateway(bed, "successor", "--heap-antennas", 4)
    send(successor, range(100, 108), [0, 4])
    assert successor.counts["late"] == 0
    assert gateway.counts["held_samples"] == 4 * 2 * HEAP


def test_a_gateway_that_is_stopped_tells_the_controller_of_its_last_samples(bed):
    """Its last heap is settled only by the signal, since the other digitiser has not sent it."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    data = voltages(HEAP, antennas=4).tobytes()
    for number in range(5):
        gateway = Gateway(bed, f"gateway{number}", "--heap-antennas", 4, "--wait", 2)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(heap(number, {0x1600: number * HEAP}, data), gateway.address)
        require(eventually(lambda it=gateway: it.counts.get("heaps") == 1, 30), "the heap to be heard")
        gateway.process.terminate()
        assert gateway.process.wait(60) == 0
        assert eventually(lambda end=(number + 1) * HEAP: mark(bed, "ingested") >= end, 20)
