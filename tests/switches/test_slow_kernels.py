"""Five nodes share a frame that takes one core 3 s, so each output takes them 0.6 s. Needs six free cores."""

import pytest

from clocked import Stream, grinding, start_on_own_cores

COST = 3
LIGHT, OVERLOAD = 1.5, 0.52


def corner_turn(bed, period):
    start_on_own_cores(bed, 5)
    return Stream(bed, grinding(bed, COST), period, layout="corner-turn")


@pytest.mark.timed(cores=6)
def test_a_switch_to_whole_frames_on_one_core_does_not_stall(bed):
    """At 40% load the operator asks for `dealt`, without --force."""
    corner_turn(bed, LIGHT).through(lambda: bed.cluster.switch("dealt"))


@pytest.mark.timed(cores=6)
def test_a_switch_at_the_first_output_does_not_stall(bed):
    """The same, before the controller has timed any work."""
    corner_turn(bed, LIGHT).through(lambda: bed.cluster.switch("dealt"), settle=0)


@pytest.mark.timed(cores=6)
def test_a_forced_switch_to_too_few_nodes_does_not_stall(bed):
    """At 40% load four of the five nodes are left out, with --force."""
    left_out = ["n1", "n2", "n3", "n4"]
    corner_turn(bed, LIGHT).through(lambda: bed.cluster.switch("corner-turn", without=left_out, force=True))


@pytest.mark.timed(cores=6)
def test_control_light_load_has_no_stall(bed):
    corner_turn(bed, LIGHT).through(None)


@pytest.mark.timed(cores=6)
def test_the_tuner_does_not_stall_an_overloaded_stream(bed):
    """The input is a seventh more than the nodes can carry. The tuner is released, and nobody asks for a switch."""
    corner_turn(bed, OVERLOAD).through(bed.cluster.release_tuner, watch=20)


@pytest.mark.timed(cores=6)
def test_control_overload_has_no_stall(bed):
    corner_turn(bed, OVERLOAD).through(None, watch=20)


@pytest.mark.timed(cores=6)
def test_control_a_switch_away_from_whole_frames_is_made(bed):
    start_on_own_cores(bed, 5)
    stream = Stream(bed, grinding(bed, 1.6), 0.8, layout="dealt")
    stream.make(lambda: bed.cluster.switch("corner-turn"), watch=6)


@pytest.mark.parametrize("period", [0.1, 0.035], ids=["light", "overloaded"])
@pytest.mark.timed(cores=6)
def test_control_ordinary_switches_are_made(bed, period):
    """A frame takes one core 0.2 s. Every layout has its turn, and none may be refused."""
    start_on_own_cores(bed, 5)
    stream = Stream(bed, grinding(bed, 0.2), period, layout="dealt")
    for layout in ["corner-turn", "dealt", "fetched", "unfused", "dealt"]:
        stream.make(lambda: bed.cluster.switch(layout), settle=1, watch=3)
