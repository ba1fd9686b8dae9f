"""Plans that the links cannot carry take over, and output stalls. A refusal passes these tests."""

import pytest
from audit_kit import project_tests
from clocked import Stream, grinding
from equal_links import limit_links

slow_links = project_tests("switches/test_slow_links")
pytestmark = pytest.mark.timed


def switch_at(bed, load):
    """Four nodes get 5.7 MB/s. The links between them carry 0.3 MB/s each, and `dealt` does not use them."""
    limit_links(bed, 4, 3e5, for_clients=False)
    bed.start(4, disk="512MiB")
    stream = Stream(bed, grinding(bed, 4 * load * 0.05, lanes=70), 0.05, lanes=70, layout="dealt")
    stream.through(lambda: bed.cluster.switch("fetched"), watch=12)


@pytest.mark.open_bug("E19")
def test_a_busy_cluster_does_not_take_a_plan_that_fills_its_links(bed):
    switch_at(bed, load=0.7)


def test_control_an_idle_cluster(bed):
    switch_at(bed, load=0.1)


@pytest.mark.open_bug("E18")
def test_a_switch_between_rare_frames_does_not_stall(bed):
    """E18's test with a frame every 5 s, in place of 2."""
    slow_links.dealt(bed, 5).through(lambda: bed.cluster.switch("fetched"), settle=8, watch=30)


def test_control_rare_frames_with_no_switch(bed):
    slow_links.dealt(bed, 5).through(None, settle=8, watch=30)
