"""`dump --salvage` has every late packet that was rightly stamped, even if the network repeats or loses another."""

import signal
import socket
import time

import pytest
from edge_tools import RATE, Gateway, copying, heap, stored, voltages
from testbed import require

HEAP, ANTENNAS, HEAPS = 512, 4, 800
LATE, DELAY = range(200, 300), 300
"""One second of antenna 0 comes three seconds late, among its timely packets."""
SAMPLES = voltages(HEAPS * HEAP, antennas=ANTENNAS)


def late_heaps_left_out(bed, *, repeats=(), loses=(), fills=False):
    bed.start(2).submit(copying(bed, f"ci8[antenna={ANTENNAS}]", ANTENNAS))
    gateway = Gateway(bed, "gateway", *(["--buffer", "1MiB"] if fills else []))
    senders, began = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(ANTENNAS)], time.monotonic()

    def send(number, antenna):
        payload = SAMPLES[number * HEAP :][:HEAP, antenna].tobytes()
        senders[antenna].sendto(
            heap(number + 1, {0x1600: number * HEAP, 0x3101: antenna}, payload), gateway.address
        )

    for number in range(HEAPS):
        time.sleep(max(0, began + number * HEAP / RATE - time.monotonic()))
        if fills and number in (100, 700):
            bed.signal(bed.names, signal.SIGSTOP if number == 100 else signal.SIGCONT)
        for antenna in range(number in LATE, ANTENNAS):
            send(number, antenna)
        if number in repeats:
            # The network delivers a timely packet once more, 50 ms later.
            send(number - 5, 0)
        if number - DELAY in LATE and number - DELAY not in loses:
            send(number - DELAY, 0)
    gateway.process.terminate()
    counts = gateway.last_counts()
    require(counts["packets"] == HEAPS * ANTENNAS + len(repeats) - len(loses), "every packet to arrive")
    require(bool(counts["overflowed"]) == fills, "the buffer to fill only if it should")
    dump = stored(bed, "antennas", 0, LATE.stop * HEAP, "--salvage", gateway.salvage)
    assert ((dump == SAMPLES[: len(dump)]) | (dump == 0)).all()
    is_right = (dump == SAMPLES[: len(dump)])[:, 0].reshape(LATE.stop, -1).all(axis=1)
    return sum(not is_right[number] for number in LATE if number not in loses)


@pytest.mark.open_bug("B63", shows="late heaps are left out")
def test_one_lost_packet_keeps_no_other_late_samples_out_of_a_dump(bed):
    assert late_heaps_left_out(bed, loses=[290]) == 0, "late heaps are left out"


def test_control_nothing_is_repeated_or_lost(bed):
    assert late_heaps_left_out(bed) == 0


def test_control_only_the_buffer_fills(bed):
    assert late_heaps_left_out(bed, fills=True) == 0
