"""Several files, or several commands, for one stream."""

import pytest
from files_kit import (
    Shell,
    copying,
    dada,
    voltages,
)


def submitted(bed, inputs, parameters="", **options):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, inputs, parameters, **options)
    shell.does("submit p.toml")
    return shell


def feed_a_slice_file_by_file(bed, gain):
    shell = submitted(bed, dict(x="ci8[antenna=2]"))
    for number in range(2):
        values = voltages(1000, 2, 2)
        values[:, 1] *= gain
        shell.write(f"{number}.dada", dada(values, NANT=2, OBS_OFFSET=number * values.nbytes))
        succeeded, said = shell.tries(f"feed x --slice antenna=1 --from {number}.dada")
        assert succeeded, said


@pytest.mark.open_bug("F36")
def test_the_next_file_of_a_dead_antenna_is_not_taken_for_the_last(bed):
    feed_a_slice_file_by_file(bed, gain=0)


def test_control_the_next_file_of_a_live_antenna_is_appended(bed):
    feed_a_slice_file_by_file(bed, gain=1)
