"""Two frames come a second, for three nodes with a core each. A frame of the new program takes one core a second."""

import time

import pytest
from clocked import PROMISE, Stream, grinding, start_on_own_cores
from testbed import Call
from witness import assert_in_time

PERIOD = 0.5
pytestmark = pytest.mark.timed(cores=6)


def replace(bed, seconds, stage):
    """Judges the old output and the new one together. Returns whether the program was replaced."""
    cluster = start_on_own_cores(bed, 3)
    program = grinding(bed, seconds, stage=stage)
    stream = Stream(bed, grinding(bed, 0), PERIOD, layout="dealt")
    time.sleep(2)
    since, call = time.monotonic(), Call(cluster.replace, program, "new")
    assert call.ends_within(20)
    if not call.refused:
        call.result()
        Call(lambda: [stream.arrivals.append(time.monotonic()) for _ in cluster.read("new.out")])
    time.sleep(6)
    start, end = max(stream.gaps(since), key=lambda gap: gap[1] - gap[0])
    story = f"stall {end - start - PERIOD:.2f} s; {call.error or 'made'}; now {stream.plan()}"
    print(story)
    assert_in_time(end - start - PERIOD <= PROMISE, story, (start, end))
    return not call.refused


@pytest.mark.open_bug("E20", shows=r"stall [01]\.\d+ s; made", timing=True)
def test_a_replacement_with_slow_frames_does_not_stall(bed):
    replace(bed, 1.0, "grind")


@pytest.mark.open_bug("E20", shows=r"stall \d", timing=True)
def test_nor_does_one_whose_cost_the_compiler_cannot_know(bed):
    replace(bed, 1.0, "search")


def test_control_one_with_quick_frames_is_made(bed):
    assert replace(bed, 0.05, "grind")


def test_control_the_slow_program_has_no_gaps_of_its_own(bed):
    start_on_own_cores(bed, 3)
    Stream(bed, grinding(bed, 1.0), PERIOD, layout="dealt").through(None, watch=6)
