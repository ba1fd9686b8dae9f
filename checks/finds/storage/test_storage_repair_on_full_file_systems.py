"""Other files leave the nodes less than their `--disk`. One host's disks are then replaced by ones with as little."""

import runpy
from pathlib import Path

import pytest

SHARED = runpy.run_path(Path(__file__).parents[3] / "tests/storage/test_replaced_full_disks.py")


@pytest.mark.open_bug("F57", shows="[0-9]+ copies stay single")
def test_privileged_file_systems_that_fill_first(bed):
    SHARED["replace_the_disks_of_a_host"](bed, "400MiB", seems=500)


def test_privileged_control_allowances_that_fill_first(bed):
    SHARED["replace_the_disks_of_a_host"](bed, "80MiB", seems=500)
