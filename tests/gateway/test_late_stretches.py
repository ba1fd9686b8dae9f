"""`dump --salvage` has every late packet that was rightly stamped, even if another is repeated.

If one is lost, the others cannot be told from those of a wrong clock, and go to a file beside the dump.
"""

import signal
import socket
import time

import numpy as np
import pytest
from edge_tools import RATE, Gateway, copying, heap, stored, voltages
from testbed import require

HEAP, ANTENNAS, HEAPS = 512, 4, 800
LATE, DELAY = range(200, 300), 300
"""One second of antenna 0 comes three seconds late, among its timely packets."""
SAMPLES = voltages(HEAPS * HEAP, antennas=ANTENNAS)


def late_heaps(bed, *, repeats=(), loses=(), fills=False, taken=()):
    """Antenna 0's heaps in the dump, and in its doubted samples. `taken` says which heap one of them really holds."""
    bed.start(2).submit(copying(bed, f"ci8[antenna={ANTENNAS}]", ANTENNAS))
    gateway = Gateway(bed, "gateway", *(["--buffer", "1MiB"] if fills else []))
    senders, began = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(ANTENNAS)], time.monotonic()

    def send(number, antenna):
        true_number = number if antenna else dict(taken).get(number, number)
        payload = SAMPLES[true_number * HEAP :][:HEAP, antenna].tobytes()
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
    path = bed.folder / "stored.npy.doubted"
    doubted = np.load(path) if path.exists() else 0 * dump
    assert ((dump == SAMPLES[: len(dump)]) | (dump == 0)).all(), "the dump has wrong samples"
    assert not doubted[:, 1:].any() and not doubted[dump != 0].any()
    return [it[:, 0].reshape(LATE.stop, -1) for it in (dump, doubted)]


def heap_of(number):
    return SAMPLES[number * HEAP :][:HEAP, 0].ravel()


def late_heaps_left_out(bed, **faults):
    dump, _ = late_heaps(bed, **faults)
    assert not (bed.folder / "stored.npy.doubted").exists()
    return sum((dump[number] != heap_of(number)).any() for number in LATE)


@pytest.mark.parametrize("taken", [pytest.param({}, id="right"), pytest.param({200: 290}, id="wrong")])
def test_late_heaps_before_a_lost_one_are_set_aside_since_a_wrong_clock_looks_the_same(bed, taken):
    """Heap 290 is lost. Or heap 200 is, and 290 is stamped as 200 and delayed less. The same packets arrive."""
    dump, doubted = late_heaps(bed, loses=[290], taken=taken)

    for number in set(LATE) - {290}:
        assert (dump[number] + doubted[number] == heap_of(taken.get(number, number))).all(), number
    assert dump[291:].any(axis=1).all(), "the heaps after the loss lead up to timely ones"

    stored(bed, "antennas", 0, HEAP, "--salvage", bed.folder / "salvage")
    assert not (bed.folder / "stored.npy.doubted").exists(), "it belongs to the dump that was replaced"


def test_one_repeated_packet_keeps_no_late_samples_out_of_a_dump(bed):
    assert late_heaps_left_out(bed, repeats=[400]) == 0


def test_control_nothing_is_repeated_or_lost(bed):
    assert late_heaps_left_out(bed) == 0


def test_control_only_the_buffer_fills(bed):
    assert late_heaps_left_out(bed, fills=True) == 0
