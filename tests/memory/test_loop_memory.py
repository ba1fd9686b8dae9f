"""A feedback loop on nodes of 128 MiB, under overlapping faults. This has not been reduced, so the outside check stages it."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from testbed import require

CHECK = Path(__file__).parents[2] / "checks/outside"


@pytest.mark.timed
def test_privileged_a_loop_under_faults_stays_within_memory(tmp_path):
    words = [sys.executable, CHECK, "--seed", "201", "--runs", "1", "--scene", "tight", "--set", "lanes=128"]
    done = subprocess.run(words, capture_output=True, text=True, env=os.environ | {"TMPDIR": str(tmp_path)})
    require(done.returncode in (0, 1), f"a verdict, not {done.stderr}")
    assert not re.search("^P75: BROKEN", done.stdout, re.MULTILINE), done.stdout
