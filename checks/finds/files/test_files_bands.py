"""Headers that contradict the program's band or another slice, and the labels that then come out."""

import pytest
from files_kit import (
    Shell,
    copying,
    dada,
    voltages,
)


def feed_beside(bed, **keys):
    """Whether a file with these keys is put beside one that has a sample every microsecond from 12:00:00."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="ci8[antenna=2]"))
    shell.does("submit p.toml")
    shell.write("0.dada", dada(voltages(2000, 2)))
    shell.write("1.dada", dada(voltages(2000, 2), **keys))
    shell.does("feed x --slice antenna=0 --from 0.dada")
    return shell.tries("feed x --slice antenna=1 --from 1.dada")[0]


@pytest.mark.open_bug("A65")
def test_slices_of_different_rates_are_not_put_side_by_side(bed):
    assert not feed_beside(bed, TSAMP=2, BW=0.5), (
        "sample 1000 is of 1 ms in one slice, and of 2 ms in the other"
    )


def test_control_slices_of_different_starts_are_not_put_side_by_side(bed):
    assert not feed_beside(bed, UTC_START="2024-03-01-12:00:01")
