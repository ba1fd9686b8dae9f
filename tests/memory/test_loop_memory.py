"""A feedback loop on nodes of 128 MiB, under overlapping faults. This has not been reduced, so the outside check stages it."""

import pytest

from outside_check import assert_kept, verdict_on


@pytest.mark.timed(cores=6)
def test_privileged_a_loop_under_faults_stays_within_memory(tmp_path):
    assert_kept("P75", verdict_on("tight", "201", tmp_path, options=["--set", "lanes=128"]))
