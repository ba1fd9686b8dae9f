"""What `read` and `dump` write."""

import subprocess

import numpy as np
import pytest
from files_kit import Shell, copying, voltages


def dump_one_slice(bed, other_is_open):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]"))
    shell.does("submit p.toml")
    values = voltages(2000, 1)
    np.save(bed.folder / "x.npy", values)
    shell.does("feed x --slice antenna=0 --from x.npy")
    if other_is_open:
        bed.cluster.source("x", antenna=range(1, 2))
    for end in ["", "--to 2000"]:
        try:
            succeeded, said = shell.tries(
                f"dump --slice antenna=0 --from 0 {end} -o dump.npy --force", seconds=20
            )
        except subprocess.TimeoutExpired:
            succeeded, said = False, "it hangs"
        assert succeeded and np.array_equal(shell.load("dump.npy"), values), said


@pytest.mark.open_bug("C89")
def test_a_slice_can_be_dumped_though_another_has_no_source_yet(bed):
    dump_one_slice(bed, other_is_open=False)


def test_control_a_slice_can_be_dumped_though_another_has_no_samples_yet(bed):
    dump_one_slice(bed, other_is_open=True)
