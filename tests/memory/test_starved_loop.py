"""A feedback loop under load, with a whole cluster on one or two cores, as the outside check stages it."""

import pytest

from outside_check import assert_kept, verdict_on


@pytest.mark.timed
def test_privileged_a_starved_loop_under_faults_stays_within_memory(tmp_path):
    assert_kept("P75", verdict_on("storm", "13257935", tmp_path, cores=2))


@pytest.mark.timed
def test_privileged_a_drain_returns_on_a_starved_core(tmp_path):
    verdict = verdict_on("rolling", "7196233", tmp_path, cores=1)
    assert_kept("P48", verdict)
