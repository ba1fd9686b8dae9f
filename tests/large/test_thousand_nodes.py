"""1,000 node processes on one machine. Each test needs root, up to 16 quiet cores, 60 GB of memory and five minutes.

That is too much for the test command. Run `pytest tests/large`, with a release build in `RETUNE`.
"""

import os
import subprocess
from pathlib import Path

import pytest

SCENARIOS = Path(__file__).parents[2] / "scenarios/scale"


def bench(folder, base, cores, expect=""):
    scenario = folder / "scenario.toml"
    scenario.write_text(f'extends = "{SCENARIOS / base}"\nexpect = {{ {expect} }}\n')
    chosen = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    options = ["--cores", chosen, "--records", folder / "records", "--scratch", folder]
    run = subprocess.run([os.environ["RETUNE"], "bench", scenario, *options], capture_output=True, text=True)
    print(run.stdout)
    assert run.returncode == 0, run.stderr


@pytest.mark.open_bug("E13", timing=True)
def test_switches_do_not_stall(tmp_path):
    bench(tmp_path, "1000.toml", 16)


@pytest.mark.open_bug("G1", timing=True)
def test_the_cluster_recovers_from_an_overload_before_the_next(tmp_path):
    bench(tmp_path, "1000-overload.toml", 16, "recovery = 55")


@pytest.mark.open_bug("G1", timing=True)
def test_the_cluster_recovers_within_two_minutes_of_a_partition(tmp_path):
    bench(tmp_path, "1000-partition.toml", 7, "recovery = 130")


@pytest.mark.open_bug("C46", timing=True)
def test_nodes_stay_within_their_memory_through_an_overload(tmp_path):
    bench(tmp_path, "1000-overload.toml", 16, "within_memory = true")
