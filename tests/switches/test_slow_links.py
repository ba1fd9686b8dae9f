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
@pytest.mark.open_bug("E18", timing=True, only_late=True)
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
