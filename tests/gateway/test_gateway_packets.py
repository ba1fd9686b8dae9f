"""Heaps that a gateway must keep. Only one digitiser sends, so however late it is, no other has passed it."""

import signal
import socket
import struct
import time

import numpy as np
import pytest

from edge_tools import CHANNELS, RATE, Gateway, chain, heap, mark, stop_and_audit, stored, voltages
from salvage import Sent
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


def sent_in(samples, position, first_antenna=0, **details):
    """One `Sent` for each antenna of these samples."""
    return [Sent(position, first_antenna + a, samples[:, a], **details) for a in range(samples.shape[1])]


def life(data, first, heaps, always_stamped):
    """The packets of a digitiser that starts at heap `first` and numbers its heaps from 1, each with its samples."""
    result = []
    for number in range(heaps):
        start = (first + number) * HEAP
        for index, packet in enumerate(packets(number, data[start:][:HEAP].tobytes(), first + number, always_stamped)):
            position = start + index * CHANNELS
            result.append((packet, sent_in(data[position:][:CHANNELS], position, packet=packet)))
    return result


def send(sender, gateway, some_life):
    for packet, _ in some_life:
        sender.sendto(packet, gateway.address)
    return [it for _, samples in some_life for it in samples]


STALL = (lambda number, packet: 0.5 * ((number, packet) == (10, 1)), 0)
PACED = (lambda number, packet: 0.1 * (number < 4), 0)
INSIDE = (lambda number, packet: 0, 2 * HEAP + CHANNELS)
CASES = [
    pytest.param(*STALL, True, id="a stall inside a heap"),
    pytest.param(*PACED, True, id="packets that are paced over more than the wait"),
    pytest.param(*PACED, False, id="paced, with one timestamp", marks=pytest.mark.timed(anywhere=True)),
    pytest.param(*INSIDE, True, id="an origin inside a heap"),
    pytest.param(*INSIDE, False, id="an origin inside a heap with one timestamp"),
]


@pytest.mark.parametrize("pause_after, origin, always_stamped", CASES)
def test_a_heap_that_comes_whole_and_in_time_is_kept(bed, pause_after, origin, always_stamped):
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    options = ["--origin", origin] + ([] if always_stamped else ["--join-heaps"])
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 8, *options), voltages(HEAPS * HEAP)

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


def test_packets_without_a_timestamp_are_salvaged_and_not_guessed_at(bed):
    """After a stall, such a packet may be the rest of its heap, or come from a sender that has started again."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, whole = Gateway(bed, "gateway", "--heap-antennas", 8), life(voltages(HEAPS * HEAP), 0, HEAPS, False)

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sent = send(sender, gateway, whole[:42])
        time.sleep(0.5)
        sent += send(sender, gateway, whole[42:])

    flags = stop_and_audit(bed, sent, gateway)
    assert list(np.flatnonzero(flags.any(axis=1))) == list(range(0, 4 * HEAPS, 4)), "only first packets are stamped"
    assert gateway.counts["unstamped"] == 3 * HEAPS


@pytest.mark.parametrize("lost_heaps", [0, 4])
@pytest.mark.parametrize(
    "stamps, pause",
    [("all", 3), ("all", 0), ("first", 3), ("first", 0), ("joined", 3)],
)
def test_a_digitiser_that_restarts_inside_a_heap_makes_no_heap_of_two(bed, stamps, pause, lost_heaps):
    """It dies after one packet of its fifth heap. Of its new fifth, that packet is lost.

    Either the gateway is paused meanwhile, or the digitiser is back at once.
    """
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    options = ["--wait", 2] + (["--join-heaps"] if stamps == "joined" else [])
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 8, *options), voltages(HEAPS * HEAP)
    old, new = (life(data, first, 6, stamps == "all") for first in [0, 10])

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sent = send(sender, gateway, old[:17])
        if pause:
            time.sleep(0.3)
            gateway.process.send_signal(signal.SIGSTOP)
            time.sleep(pause)
        sent += send(sender, gateway, new[4 * lost_heaps : 16] + new[17:])
    gateway.process.send_signal(signal.SIGCONT)
    require(eventually(lambda: gateway.counts.get("packets") == 40 - 4 * lost_heaps, 30), "all packets to come")

    flags = stop_and_audit(bed, sent, gateway)
    assert len(flags) > 20 and not flags[17:20].any(), "the fifth heap was completed with samples from another time"
    if stamps == "all":
        assert flags.all(axis=1).sum() == 40 - 4 * lost_heaps, "heaps were dropped because their numbers came again"


@pytest.mark.parametrize("end, jump", [("close", 100), ("SIGTERM", 100), ("later", 100), ("SIGTERM", 20_000)])
def test_a_gateway_that_ends_while_it_doubts_a_jump_loses_nothing(bed, end, jump):
    """The other of its two digitisers is dead. A signal decides nothing, so what is still in doubt is salvaged."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 4, "--close", origin=0), voltages(40 * HEAP, antennas=4)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number, samples in enumerate(np.split(data, 40), jump):
            sender.sendto(heap(number, {0x1600: number * HEAP, 0x3101: 0}, samples.tobytes()), gateway.address)
            time.sleep(0.005)
        require(eventually(lambda: gateway.counts.get("packets") == 40, 30), "all heaps to be heard")
        if end == "close":
            sender.sendto(heap(0, {6: 2}), gateway.address)
            gateway.last_counts()
    if end == "later":
        assert eventually(lambda: gateway.counts["held_samples"] == 0, 30), "the clock has not passed the jump"

    flags = stop_and_audit(bed, sent_in(data, jump * HEAP), gateway)

    real, salvaged = gateway.counts["real_samples"], gateway.counts["salvaged_samples"]
    assert real == flags.sum() * CHANNELS and real + salvaged == 4 * 40 * HEAP
    # How much of a jump of half a second the clock has passed at the signal depends on timing.
    assert real == 0 or jump == 100 if end == "SIGTERM" else salvaged == 0
    assert flags[jump * HEAP // CHANNELS :][: real // 4 // CHANNELS, :4].all(), "only the last may be salvaged"


def test_the_last_heaps_are_stored_if_digitisers_stop_in_turn_after_a_stall(bed):
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 2, "--wait", 1), voltages(300 * HEAP)
    lengths, sent, began = [224, 232, 240, 300], [], time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number in range(300):
            time.sleep(max(0, began + number * HEAP / RATE + 3 * (number >= 100) - time.monotonic()))
            for antenna in [2 * index for index, length in enumerate(lengths) if number < length]:
                samples = data[number * HEAP :][:HEAP, antenna : antenna + 2]
                items = {0x1600: number * HEAP, 0x3101: antenna}
                sender.sendto(heap(len(sent), items, samples.tobytes()), gateway.address)
                sent += sent_in(samples, number * HEAP, antenna)

    assert stop_and_audit(bed, sent, gateway).sum() * CHANNELS == 2 * sum(lengths) * HEAP


def test_two_strays_before_a_restart_cost_the_others_nothing(bed):
    """In a break, one digitiser comes up with a wrong clock, and is switched off."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 4), voltages(HEAP, antennas=4)
    sent, began = [], time.monotonic()

    def send(to, numbers, antennas, is_right=True):
        heard = to.counts.get("packets", 0) + len(numbers) * len(antennas)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for number in numbers:
                for antenna in antennas:
                    items = {0x1600: number * HEAP, 0x3101: antenna}
                    sender.sendto(heap(2 * number + antenna // 4, items, data.tobytes()), to.address)
                    sent.extend(sent_in(data, number * HEAP, antenna, is_right=is_right))
        require(eventually(lambda: to.counts.get("packets") == heard, 30), "all heaps to be heard")

    send(gateway, range(8), [0, 4])
    time.sleep(1)
    send(gateway, [20_000, 20_001], [4], is_right=False)
    gateway.process.terminate()
    assert gateway.process.wait(180) == 0

    successor = Gateway(bed, "successor", "--heap-antennas", 4)
    now = 8 + int((time.monotonic() - began) * RATE / HEAP)
    send(successor, range(now, now + 8), [0, 4])
    assert successor.counts["late"] == 0
    assert gateway.counts["salvaged_samples"] == 4 * 2 * HEAP
    assert stop_and_audit(bed, sent, successor).sum() * CHANNELS == 8 * 16 * HEAP


def test_a_gateway_that_is_stopped_tells_the_controller_of_its_last_samples(bed):
    """Its last heap is settled only by the signal, since the other digitiser has not sent it."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    data = voltages(HEAP, antennas=4).tobytes()
    for number in range(5):
        gateway = Gateway(bed, f"gateway{number}", "--heap-antennas", 4, "--wait", 2)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(heap(number, {0x1600: number * HEAP, 0x3101: 0}, data), gateway.address)
        require(eventually(lambda it=gateway: it.counts.get("heaps") == 1, 30), "the heap to be heard")
        gateway.process.terminate()
        assert gateway.process.wait(60) == 0
        assert eventually(lambda end=(number + 1) * HEAP: mark(bed, "ingested") >= end, 20)
