"""A mend takes the place of a scan that has failed. A monitor that ran beside that scan does not."""

import re
import time

import numpy as np
import pytest
import test_slow_guest as slow
from test_kept_input import DATA, FAILS_AT, FRAGILE, FRAME, NEXT_TURN, RING, floor, program, stepping
from test_queued_scans import CHECK
from testbed import Call, Reader, eventually, require

import retune


def kept_from(bed, reader):
    """Waits for the reader's output to fail, and returns the position that `status` gives for a mend."""

    def named():
        return re.search(r"--at (\d+)", str(bed.cluster.status()["waiting_for"]))

    require(reader.call.ends_within(40) and isinstance(reader.call.error, retune.StageFault), "the fault")
    assert eventually(named, 15), f"nothing is kept, and the floor is at {floor(bed)}"
    return int(named()[1])


@pytest.mark.parametrize(
    ("scan_at", "monitor_at"), [(FRAME, FRAME), (FAILS_AT - 4, FRAME), (FAILS_AT - 4, NEXT_TURN)]
)
def test_a_monitor_is_no_heir_of_a_scan_that_was_begun_by_add_and_remove(bed, scan_at, monitor_at):
    cluster = bed.start(2)
    cluster.submit(stepping(bed))
    cluster.add(program(bed, "fragile.py:fragile"), "scan2", at=scan_at)
    cluster.remove("out", at=NEXT_TURN)
    cluster.add(program(bed), "monitor", at=monitor_at)
    scan, monitor, _ = (Reader(cluster, name) for name in ("scan2.out", "monitor.out", "out"))
    cluster.feed("x", DATA)
    assert kept_from(bed, scan) == NEXT_TURN
    require(eventually(lambda: monitor.tokens == len(DATA) - monitor_at, 20), "the monitor to go on")
    assert not eventually(lambda: floor(bed) > NEXT_TURN, 2)
    cluster.add(program(bed), "mended", at=NEXT_TURN)
    cluster.source("x").close()
    assert np.array_equal(cluster.read("mended.out").all(), DATA[NEXT_TURN:])
    assert eventually(lambda: floor(bed) == len(DATA), 20)


def test_a_side_guest_that_fails_before_a_handover_by_add_and_remove_keeps_nothing(bed):
    cluster = bed.start(2)
    cluster.submit(stepping(bed))
    cluster.add(program(bed, "fragile.py:fragile"), "side", at=0)
    cluster.add(program(bed), "scan2", at=6001)
    cluster.remove("out", at=6001)
    side, *_ = (Reader(cluster, name) for name in ("side.out", "out", "scan2.out"))
    cluster.feed("x", DATA)
    require(side.call.ends_within(30) and isinstance(side.call.error, retune.StageFault), "the fault")
    assert eventually(lambda: floor(bed) == len(DATA), 30), bed.waiting_for()


def failing(bed, first):
    """A program with a step of 16, which fails in the first firing that begins at this token or later."""
    text = FRAGILE.replace('Read(i32["lane"]', 'Read(i32["lane"], pop=16')
    (bed.folder / "late.py").write_text(text.replace(f"!= {DATA[FAILS_AT, 0]}", f"< {DATA[first, 0]}"))
    return program(bed, "late.py:fragile")


def test_an_older_best_effort_monitor_frees_nothing_when_a_mend_fails_too(bed):
    cluster = bed.start(2)
    cluster.submit(program(bed))
    cluster.add(program(bed), "monitor", at=0, best_effort=True)
    cluster.add(failing(bed, 2560), "scan2", at=FRAME)
    cluster.remove("out", at=FRAME)
    scan, _ = Reader(cluster, "scan2.out"), Reader(cluster)
    cluster.feed("x", DATA)
    cluster.add(failing(bed, 2720), "mended", at=kept_from(bed, scan))
    kept_from(bed, Reader(cluster, "mended.out"))
    assert not eventually(lambda: floor(bed) > 2752, 3)


@pytest.mark.parametrize("joins", ["before_the_fault", "at_the_fault"])
def test_a_monitor_stays_best_effort_beside_a_mend(bed, joins):
    def add_monitor(at):
        quick_on_zeros = slow.SLOW.replace("range(1000000)", "range(1000000 if 0 < x[0, 0] < 2 else 1)")
        cluster.add(slow.load(bed, slow.WITH_STATE, quick_on_zeros), "monitor", at=at, best_effort=True)

    cluster, frame = bed.start(2, disk="32MiB"), slow.FRAME
    cluster.submit(bed.copying(frame, slow.LANES))
    text = CHECK.format(elem="f32", axis="lane", part="")
    (bed.folder / "check.py").write_text(text.replace('Read(f32["lane"]', 'Read(f32["lane"], pop=16'))
    cluster.replace(slow.load(bed, slow.STATELESS.replace("slow.py", "check.py")), "s1", at=0)
    if joins == "before_the_fault":
        add_monitor(frame)
    scan, data = Reader(cluster, "s1.out"), np.zeros((40 * frame, slow.LANES), np.float32)
    data[3 * frame] = 77
    cluster.feed("x", data)
    at = kept_from(bed, scan)
    if joins == "at_the_fault":
        add_monitor(at)
    cluster.add(bed.copying(frame, slow.LANES), "mended", at=at, force=True)
    mend = Reader(cluster, "mended.out")
    require(eventually(lambda: floor(bed) > 5 * frame, 30), "the floor to pass the fault")
    Call(cluster.feed, "x", slow.noise(300 * frame, slow.LANES))
    is_through = eventually(
        lambda: mend.tokens == 340 * frame - at, 45 if joins == "before_the_fault" else 15
    )
    assert is_through, f"stuck at frame {mend.tokens // frame}: {bed.waiting_for()}"


@pytest.mark.open_bug("C112", shows="the mend is refused")
def test_a_mend_with_more_state_is_taken_although_the_kept_input_has_filled_the_disks(bed):
    def scan(text, name):
        (bed.folder / f"{name}.py").write_text(text)
        return program(bed, f"{name}.py:ring", "i32[lane=16]", 4096)

    cluster, at = bed.start(2, disk="64MiB"), 100_000
    tokens = np.random.default_rng(0).integers(0, 2**31, (1_200_000, 16), np.int32)
    tokens[at, 0] = -1
    cluster.submit(program(bed, token="i32[lane=16]", frame=4096))
    cluster.replace(scan(RING.format(bad=-1).replace("100000", "100"), "failing"), "scan2", at=0)
    reader = Reader(cluster, "scan2.out")
    Call(cluster.feed, "x", tokens, close=True)
    require(reader.call.ends_within(40) and isinstance(reader.call.error, retune.StageFault), "the fault")
    require(eventually(lambda: "disks are full" in str(cluster.status()), 30), "the disks to fill")
    time.sleep(1)
    adding = Call(cluster.add, scan(RING.format(bad=-2), "sound"), "mended", at=at, force=True)
    require(adding.ends_within(60), "an answer")
    assert "leaves no room" not in str(adding.error), f"the mend is refused: {adding.error}"
    assert np.array_equal(cluster.read("mended.out").all(), tokens[at:])
