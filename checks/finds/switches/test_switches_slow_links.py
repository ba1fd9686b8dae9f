"""Drains and switches on equal, slow links."""

import functools

import pytest
from clocked import Stream, grinding
from equal_links import limit_links


def drain(bed, keep, settle):
    """The input fills 29% of the links."""
    limit_links(bed, 4, 1e6)
    cluster = bed.start(4)
    cluster.submit = functools.partial(cluster.submit, keep=keep)
    stream = Stream(bed, grinding(bed, 0, lanes=70), 0.5, lanes=70, layout="dealt")
    stream.through(lambda: cluster.drain("n0"), settle=settle, watch=3)


@pytest.mark.open_bug("E24", shows="stall", timing=True)
def test_a_drain_with_input_to_copy_does_not_stall(bed):
    drain(bed, keep=60, settle=20)


def test_control_a_drain_with_nothing_to_copy(bed):
    drain(bed, keep=0, settle=5)


def eight_nodes(bed, link_rate, period, **links):
    limit_links(bed, 8, link_rate, **links)
    bed.start(8)
    return Stream(bed, grinding(bed, 0, lanes=352), period, lanes=352, layout="dealt")


def test_a_switch_does_not_hold_up_a_frame_that_takes_seven_seconds(bed):
    eight_nodes(bed, 2e5, 10).through(lambda: bed.cluster.switch("fetched", force=True), settle=2, watch=12)


def test_control_such_frames_have_no_stall(bed):
    eight_nodes(bed, 2e5, 10).through(None, settle=2, watch=22)


def test_a_switch_onto_unused_links_does_not_stall_between_rare_frames(bed):
    eight_nodes(bed, 1e6, 5, for_clients=False).through(lambda: bed.cluster.switch("fetched"), watch=28)
