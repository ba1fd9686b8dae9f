"""Heaps of several packets. One digitiser has all the antennas, so however late it sends, no other has passed it."""

import socket
import struct
import time

import numpy as np
import pytest

from edge_tools import CHANNELS, Gateway, chain, mark, stored, voltages
from testbed import eventually

HEAP, HEAPS, PACKET_BYTES = 256, 16, 1024
"""Samples in a heap, which takes four packets."""


def packets(number, payload):
    for offset in range(0, len(payload), PACKET_BYTES):
        piece = payload[offset:][:PACKET_BYTES]
        place = {1: number + 1, 2: len(payload), 3: offset, 4: len(piece)}
        words = [1 << 63 | id << 48 | value for id, value in place.items()]
        words += [1 << 63 | 0x1600 << 48 | number * HEAP, 0x3300 << 48] if offset == 0 else []
        yield struct.pack(f">4B2H{len(words)}Q", 0x53, 4, 2, 6, 0, len(words), *words) + piece


CASES = {
    "a stall inside a heap": (lambda heap, packet: 0.5 * ((heap, packet) == (10, 1)), 0),
    "packets that are paced over more than the wait": (lambda heap, packet: 0.1 * (heap < 4), 0),
    "an origin inside a heap": (lambda heap, packet: 0, 2 * HEAP + CHANNELS),
}


@pytest.mark.parametrize("case", CASES)
def test_a_heap_that_comes_whole_and_in_time_is_kept(bed, case):
    pause_after, origin = CASES[case]
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    gateway, data = Gateway(bed, "gateway", "--heap-antennas", 8, "--origin", origin), voltages(HEAPS * HEAP)

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for heap in range(HEAPS):
            for index, packet in enumerate(packets(heap, data[heap * HEAP :][:HEAP].tobytes())):
                sender.sendto(packet, gateway.address)
                time.sleep(pause_after(heap, index))

    end = HEAPS * HEAP - origin
    assert eventually(lambda: gateway.counts.get("real_samples") == 8 * end, 30), gateway.counts
    gateway.process.terminate()
    assert eventually(lambda: mark(bed, "ingested") >= end, 60)
    assert np.array_equal(stored(bed, "antennas", 0, end), data[origin:])
