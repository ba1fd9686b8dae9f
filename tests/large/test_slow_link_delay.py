"""A node with state whose link is slow may delay output by at most 2 s more than a silent one (P128)."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "checks/outside"


@pytest.mark.open_bug("F34", shows="output was late", timing=True)
@pytest.mark.parametrize("seed", [585884, 585887, 585890])
def test_privileged_a_slow_link_costs_no_more_than_a_silent_node(seed):
    words = f"--scene crawler --set how=link --seed {seed} --runs 3 --jobs 3".split()
    done = subprocess.run([sys.executable, CHECK, *words], capture_output=True, text=True)
    print(done.stdout, done.stderr)
    complaints = re.findall(r"^ +BROKEN (.*)", done.stdout, re.MULTILINE)
    late = [
        it for it in complaints if re.fullmatch(r"P128: .*costs no more than a dead one.*\(1 in all\)", it)
    ]
    assert complaints == late and "NO VERDICT" not in done.stdout
    assert not late, f"output was late: {late}"
    assert "P128: kept in 3 runs" in done.stdout
