"""A feedback loop under load, with a whole cluster on one or two cores, as the outside check stages it."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from testbed import require

CHECK = Path(__file__).parents[2] / "checks/outside"


def verdict_on(scene, seed, cores, folder):
    few = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    words = ["taskset", "-c", few, sys.executable, CHECK, "--seed", seed, "--runs", "1", "--scene", scene]
    done = subprocess.run(words, capture_output=True, text=True, env=os.environ | {"TMPDIR": str(folder)})
    require(done.returncode in (0, 1), f"a verdict, not {done.stderr}")
    return done.stdout


def assert_kept(promise, verdict):
    assert not re.search(f"^{promise}: BROKEN", verdict, re.MULTILINE), verdict


@pytest.mark.timed
def test_privileged_a_starved_loop_under_faults_stays_within_memory(tmp_path):
    assert_kept("P75", verdict_on("storm", "13257935", 2, tmp_path))


@pytest.mark.timed
@pytest.mark.open_bug("F53", shows="a drain was called off for a sound link", timing=True)
def test_privileged_a_drain_returns_on_a_starved_core(tmp_path):
    verdict = verdict_on("rolling", "7196233", 1, tmp_path)
    blame = re.search(r"BROKEN P48\b.*% of the link of .*\(1 in all\)", verdict)
    assert not blame, f"a drain was called off for a sound link: {verdict}"
    assert_kept("P48", verdict)
