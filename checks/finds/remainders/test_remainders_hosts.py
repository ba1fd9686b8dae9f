"""A node that joins can stop the stream, if it is the only one of a second host."""

import pytest
from small_host_kit import join_halfway


def join_and_finish(bed, host):
    reader, length = join_halfway(bed, host)
    bed.assert_gets(reader, length, 30)


@pytest.mark.open_bug("C93", shows="stuck at")
def test_a_small_node_of_a_second_host_does_not_stop_the_stream(bed):
    join_and_finish(bed, "b")


def test_control_with_the_node_on_the_same_host(bed):
    join_and_finish(bed, "a")
