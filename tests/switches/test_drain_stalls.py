"""A drain is a switch too, and nothing has failed. Needs four free cores."""

import pytest

import retune
from clocked import Stream, grinding, start_on_own_cores


def drain(bed, name):
    answer = bed.run("drain", name, seconds=24)
    if answer.returncode:
        raise retune.ClusterError(answer.stderr)


def three_nodes(bed, seconds, period):
    start_on_own_cores(bed, 3)
    return Stream(bed, grinding(bed, seconds, lanes=96), period, lanes=96, layout="corner-turn")


@pytest.mark.open_bug("E33", shows=r"stall [0-2]\.\d\d s", timing=True)
@pytest.mark.timed(cores=6)
def test_a_drain_does_not_stall(bed):
    """Three nodes share a frame that takes one core 7.5 s, at half load. Then two are left."""
    three_nodes(bed, 7.5, 5).through(lambda: drain(bed, "n2"), settle=6, watch=10)


@pytest.mark.timed(cores=6)
def test_control_no_drain_has_no_stall(bed):
    three_nodes(bed, 7.5, 5).through(None, settle=6, watch=20)


@pytest.mark.timed(cores=6)
def test_control_an_ordinary_drain_is_made(bed):
    three_nodes(bed, 0.2, 0.2).make(lambda: drain(bed, "n2"), settle=3, watch=3)
