"""The main job, with sources that send as fast as output comes. It has 12 nodes on 16 cores, and fewer on a smaller machine."""

import os
import subprocess
from pathlib import Path

import pytest
from bench_report import SWITCH_STALL_PROMISE, failures, judged_report
from testbed import RETUNE, require

ROOT = Path(__file__).parents[2]
CORES = 16

pytestmark = pytest.mark.timed(cores=CORES)


def nodes():
    return max(2, len(os.sched_getaffinity(0)) * 3 // 4)


def flat_out(folder, scenario, *options):
    """The report of a run that has broken no promise but that on stalls."""
    words = [
        RETUNE,
        "bench",
        ROOT / scenario,
        f"--nodes={nodes()}",
        "--undisturbed",
        "--rate=flat-out",
        "--seed=1",
        "--json",
    ]
    done = subprocess.run([*words, "--records", folder / "records", *options], capture_output=True, text=True)
    print(done.stdout)
    return judged_report(done, but_for=[SWITCH_STALL_PROMISE])


@pytest.mark.open_bug("E390", shows="a switch stalled", timing=True)
def test_a_plan_that_the_tuner_tries_flat_out_stalls_no_output(tmp_path):
    report = flat_out(tmp_path, "bench/flink/rate.toml", "--warm-up=15", "--hold=20")
    require(report["switches"], "the tuner to try a plan")
    stalls = failures(report).get(SWITCH_STALL_PROMISE)
    assert not stalls, f"a switch stalled: {stalls['evidence']}"


@pytest.mark.open_bug("F391", shows="the nodes were idle", timing=True)
def test_nodes_with_data_on_disk_keep_their_cores_busy_flat_out(tmp_path):
    """Release 0.2 used 94% of them. A rate would hold only for one processor, so this judges the share."""
    report = flat_out(tmp_path, "scenarios/main-sky.toml", "--warm-up=4", "--hold=10", "--scratch", tmp_path)
    busy = report["delivered_rate"] / 1e9 * report["cpu_per_gb"] / nodes()
    assert busy >= 0.9, f"the nodes were idle for {1 - busy:.0%} of the time"
