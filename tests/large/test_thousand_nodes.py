"""1,000 node processes on one machine. Each test needs root, up to 16 quiet cores, 60 GB of memory and five minutes.

That is too much for the test command. Run `pytest tests/large`, with a release build in `RETUNE`.
"""

import os
import subprocess
from pathlib import Path

import pytest

from bench_report import SWITCH_STALL_PROMISE, failures, judged_report

SCENARIOS = Path(__file__).parents[2] / "scenarios/scale"


def bench(folder, base, cores, expect, *faults):
    """`faults` are the promises and expectations that the bug is known to break."""
    scenario = folder / "scenario.toml"
    scenario.write_text(f'extends = "{SCENARIOS / base}"\nexpect = {{ {expect} }}\n')
    chosen = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    options = ["--json", "--cores", chosen, "--records", folder / "records", "--scratch", folder]
    run = subprocess.run([os.environ["RETUNE"], "bench", scenario, *options], capture_output=True, text=True)
    print(run.stdout)
    report = judged_report(run, but_for=faults)
    assert not failures(report), f"the known failure: {failures(report)}"
    assert run.returncode == 0, run.stderr


@pytest.mark.open_bug("E13", shows="the known failure", timing=True)
def test_switches_do_not_stall(tmp_path):
    bench(tmp_path, "1000.toml", 16, "", SWITCH_STALL_PROMISE, "requested switches not completed", "faults not imposed")


@pytest.mark.open_bug("G1", shows="the known failure", timing=True)
def test_the_cluster_recovers_from_an_overload_before_the_next(tmp_path):
    bench(tmp_path, "1000-overload.toml", 16, "recovery = 55", "slowest recovery")


@pytest.mark.open_bug("G1", shows="the known failure", timing=True)
def test_the_cluster_recovers_within_two_minutes_of_a_partition(tmp_path):
    bench(tmp_path, "1000-partition.toml", 7, "recovery = 130", "slowest recovery")


@pytest.mark.open_bug("C46", shows="the known failure", timing=True)
def test_nodes_stay_within_their_memory_through_an_overload(tmp_path):
    bench(tmp_path, "1000-overload.toml", 16, "within_memory = true", "peak memory")
