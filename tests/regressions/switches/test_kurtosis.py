"""A shipped program at full size, through forced switches. Needs six free cores and 8 GB of memory."""

import os
import subprocess
from pathlib import Path

import pytest


@pytest.mark.timed
@pytest.mark.open_bug("G8", timing=True)
def test_forced_switches_of_kurtosis_do_not_stall(tmp_path):
    scenario = Path(__file__).with_name("kurtosis.toml")
    folders = ["--records", tmp_path / "records", "--scratch", tmp_path]
    bench = subprocess.run([os.environ["RETUNE"], "bench", scenario, "--seed", "1", *folders], capture_output=True, text=True)
    assert bench.returncode == 0, bench.stdout + bench.stderr
