"""A gateway whose options would place samples otherwise than the run has placed them does not start."""

import pytest
from edge_tools import Gateway, copying
from test_layouts import Digitisers, Stations, start
from testbed import NotStaged


def starts(bed, *options):
    try:
        return bool(Gateway(bed, "second", *options).roles)
    except NotStaged:
        if bed.processes["second"].poll() != 1:
            raise
        return False


@pytest.mark.open_bug("A58")
@pytest.mark.parametrize(
    ("kind", "ids", "others"), [(Digitisers, "70,12", "12,70"), (Stations, "5,3", "3,5")]
)
def test_a_slice_keeps_its_antenna_ids_and_threads(bed, kind, ids, others):
    kind().submit(bed)
    first = start(bed, kind, "first")
    first.process.terminate()
    first.last_counts()
    assert not starts(bed, *(others if it == ids else it for it in kind.options))


@pytest.mark.open_bug("A58")
def test_a_new_slice_does_not_guess_another_step_than_its_neighbour_has(bed):
    bed.start(2).submit(copying(bed, "ci8[antenna=2]", 2))
    Gateway(bed, "first", "--slice=antenna=0", "--timestamp-step=2")
    assert not starts(bed, "--slice=antenna=1")
