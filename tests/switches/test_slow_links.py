"""Eight nodes with next to nothing to compute, on links that take 1.4 s over a frame. No link is faulty, or full."""

import pytest

from clocked import Stream, grinding
from equal_links import limit_links

LANES, LINK_RATE = 352, 1e6


def dealt(bed, period, **links):
    limit_links(bed, 8, LINK_RATE, **links)
    bed.start(8)
    return Stream(bed, grinding(bed, 0, lanes=LANES), period, lanes=LANES, layout="dealt")


@pytest.mark.timed
def test_a_switch_to_fetched_frames_does_not_stall(bed):
    """The input fills 18% of the links, and `fetched` would fill 25%."""
    dealt(bed, 2).through(lambda: bed.cluster.switch("fetched"), settle=8, watch=20)


@pytest.mark.timed
def test_control_slow_links_have_no_stall(bed):
    dealt(bed, 2).through(None, settle=8, watch=20)


@pytest.mark.timed
def test_a_switch_onto_links_that_were_never_used_does_not_stall(bed):
    """Only the links between nodes are slow. `dealt` does not use them, so no forecast can know."""
    dealt(bed, 0.5, for_clients=False).through(lambda: bed.cluster.switch("fetched"), watch=16)


@pytest.mark.timed
def test_control_unused_links_have_no_stall(bed):
    dealt(bed, 0.5, for_clients=False).through(None, watch=16)


@pytest.mark.open_bug("E32", shows=r"stall [0-2]\.\d\d s", timing=True)
@pytest.mark.timed
@pytest.mark.parametrize("for_clients", [True, False])
def test_a_switch_between_rare_frames_does_not_stall(bed, for_clients):
    dealt(bed, 5, for_clients=for_clients).through(lambda: bed.cluster.switch("fetched"), settle=8, watch=30)


@pytest.mark.timed
def test_a_switch_does_not_hold_up_a_frame(bed):
    """The switch is asked for just as the second frame begins to cross its link."""
    dealt(bed, 5).through(lambda: bed.cluster.switch("fetched"), settle=3.5, watch=3)


@pytest.mark.timed
def test_control_rare_frames_have_no_stall(bed):
    dealt(bed, 5).through(None, settle=8, watch=30)


def busy(bed, link_rate, load):
    """Four nodes get 5.7 MB/s. Under `fetched`, each would get 0.7 MB/s from the others."""
    limit_links(bed, 4, link_rate, for_clients=False)
    bed.start(4, disk="512MiB")
    return Stream(bed, grinding(bed, 4 * load * 0.05, lanes=70), 0.05, lanes=70, layout="dealt")


@pytest.mark.timed
def test_a_busy_cluster_does_not_take_a_plan_that_fills_its_links(bed):
    assert not busy(bed, 3e5, 0.7).through(lambda: bed.cluster.switch("fetched"), watch=12)


@pytest.mark.timed
def test_nor_does_an_idle_one(bed):
    assert not busy(bed, 3e5, 0.1).through(lambda: bed.cluster.switch("fetched"), watch=12)


@pytest.mark.timed
def test_control_it_takes_one_that_they_can_carry(bed):
    busy(bed, 6e6, 0.7).make(lambda: bed.cluster.switch("fetched"), watch=6)
