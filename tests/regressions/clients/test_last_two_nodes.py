"""Status counts the blocks that are on only one node, which is what the alert RetuneSingleCopies goes by."""

import signal

import pytest

from testbed import eventually, noise


@pytest.mark.open_bug("F1")
def test_single_copies_are_counted_when_one_of_two_nodes_dies(bed):
    cluster = bed.start(2)
    cluster.submit(bed.copying(frame=1024, lanes=4))
    cluster.feed("x", noise(16 * 1024, 4))

    bed.signal(["n0"], signal.SIGKILL)

    assert eventually(lambda: cluster.status()["single_copies"] > 0, 15), f"n0 is {bed.nodes()['n0']['state']}"
