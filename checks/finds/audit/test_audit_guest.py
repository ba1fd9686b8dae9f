"""The host never waits for a best-effort guest, and C74's test with a guest that cannot catch up."""

import time

import pytest
from audit_kit import project_tests
from testbed import Reader, eventually, noise, require

guests = project_tests("guests/test_slow_guest")


def longest_gap(bed, has_guest):
    """The disks hold about a second of input."""
    cluster = bed.start(2, disk="8MiB")
    cluster.submit(bed.copying(guests.FRAME, guests.LANES))
    if has_guest:
        cluster.add(guests.load(bed, guests.WITH_STATE), "guest", at=0, best_effort=True)
    reader, worst = Reader(cluster), 0
    bed.keep_feeding(noise(guests.FRAME, guests.LANES), times_a_second=20)
    require(eventually(lambda: reader.tokens, 20), "output to flow")
    for _ in range(300):
        time.sleep(0.02)
        worst = max(worst, time.monotonic() - reader.last_arrival)
    return worst


@pytest.mark.timed
@pytest.mark.open_bug("F41")
def test_a_host_on_small_disks_does_not_wait_for_a_best_effort_guest(bed):
    assert longest_gap(bed, has_guest=True) < 0.55


@pytest.mark.timed
def test_control_small_disks_with_no_guest(bed):
    assert longest_gap(bed, has_guest=False) < 0.55


def test_control_c74_with_a_guest_that_is_sixteen_times_slower(bed, monkeypatch):
    monkeypatch.setattr(guests, "SLOW", guests.SLOW.replace("1000000", "16000000"))
    guests.test_a_slow_guest_is_evicted_when_the_host_needs_room_for_a_table(bed)
