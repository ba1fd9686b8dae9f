"""A gateway whose options would place samples otherwise than the run has placed them does not start."""

import re

import pytest
from edge_tools import Gateway, copying
from test_layout_edges import refusal
from test_layouts import Digitisers, Stations
from testbed import NotStaged


def starts(bed, *options):
    try:
        return bool(Gateway(bed, "second", *options).roles)
    except NotStaged:
        if bed.processes["second"].poll() != 1:
            raise
        return False


def stop(gateway):
    gateway.process.terminate()
    gateway.last_counts()


def changed(kind, ids, others):
    return [others if it == ids else it for it in kind.options]


@pytest.mark.parametrize(
    ("kind", "ids", "others"),
    [(Digitisers, "70,12", "12,70"), (Stations, "5,3", "3,5"), (Stations, "Ef,7", "7,Ef")],
)
def test_a_slice_keeps_its_antenna_ids_and_threads(bed, kind, ids, others):
    kind().submit(bed)
    stop(Gateway(bed, "first", *kind.options))
    options = changed(kind, ids, others)
    cure = re.search(r"--replace-ids \d+", refusal(bed, *options).replace("- ", "-"))[0].split()
    stop(Gateway(bed, "recabled", *options, *cure))
    assert "last gateway had other" in refusal(bed, *kind.options, *cure)
    assert starts(bed, *options)


def test_a_new_id_in_another_slice_needs_no_option(bed):
    Digitisers().submit(bed)
    stop(Gateway(bed, "first", "--slice=antenna=0", *Digitisers.options))
    assert starts(bed, "--slice=antenna=0", *changed(Digitisers, "70,12", "70,13"))


def test_a_new_slice_does_not_guess_another_step_than_its_neighbour_has(bed):
    bed.start(2).submit(copying(bed, "ci8[antenna=2]", 2))
    Gateway(bed, "first", "--slice=antenna=0", "--timestamp-step=2")
    assert "rise by 2 with each token, so give" in refusal(bed, "--slice=antenna=1")
    assert starts(bed, "--slice=antenna=1", "--timestamp-step=2")


def test_a_new_slice_does_not_swap_the_ids_that_its_neighbour_has(bed):
    Digitisers().submit(bed)
    Gateway(bed, "first", "--slice=pol=0", *Digitisers.options)
    assert not starts(bed, "--slice=pol=1", *changed(Digitisers, "70,12", "12,70"))


def test_a_new_slice_may_say_that_its_senders_have_ids_of_their_own(bed):
    Digitisers().submit(bed)
    Gateway(bed, "first", "--slice=pol=0", *Digitisers.options)
    assert starts(bed, "--slice=pol=1", "--own-senders", *changed(Digitisers, "70,12", "71,13"))


@pytest.mark.parametrize("option", ["--origin=640", "--timestamp-step=2"])
def test_an_option_that_the_first_slice_lacked_is_not_passed_over(bed, option):
    bed.start(2).submit(copying(bed, "ci8[antenna=2]", 2))
    Gateway(bed, "first", "--slice=antenna=0")
    assert "would misplace" in refusal(bed, "--slice=antenna=1", option)
    assert starts(bed, "--slice=antenna=1", option, "--own-senders")


def test_a_forgotten_heap_antennas_is_refused_in_a_standby_and_in_another_slice(bed):
    bed.start(2).submit(copying(bed, "ci8[antenna=4]", 4))
    Gateway(bed, "first", "--slice=antenna=0..2", "--heap-antennas=2")
    assert "--heap-antennas" in refusal(bed, "--slice=antenna=0..2")
    assert "--heap-antennas" in refusal(bed, "--slice=antenna=2..4")
    assert starts(bed, "--slice=antenna=2..4", "--heap=antenna=2")
