"""The Kestrel Array sends 40 GB/s. No one machine can take that, so this says only how far the one at hand falls short."""

import subprocess
from pathlib import Path

import pytest

from bench_report import judged_report
from testbed import RETUNE

SCENARIO = Path(__file__).parents[2] / "bench/machines/telescope.toml"
ARRAY_BYTES_A_SECOND = 40e9


@pytest.mark.timed(cores=6)
@pytest.mark.open_bug("F10", shows=r"\S+ GB/s came through", timing=True)
def test_the_standard_chain_keeps_up_with_the_whole_array(tmp_path):
    """It has all the antennas, channels and beams, on two nodes in place of 200. The sources send as fast as output comes."""
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        f'extends = "{SCENARIO}"\ncluster = {{ nodes = 2, suppliers = 0, pinned = false, disk = "1GB" }}\n'
        "sources = [{ count = 2 }]\nconsumers = [{}]\n"
    )
    words = [RETUNE, "bench", scenario, "--rate=flat-out", "--hold=3", "--seed=1", "--json", "--records", tmp_path / "records"]
    done = subprocess.run(words, capture_output=True, text=True)
    rate = judged_report(done, but_for=[])["trials"][-1]["delivered_rate"]
    assert rate >= ARRAY_BYTES_A_SECOND, f"{rate / 1e9:.3f} GB/s came through"
