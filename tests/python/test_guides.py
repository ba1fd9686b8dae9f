"""The code in the guides is run as it is printed."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize("guide", ["tutorial", "written-stages", "python"])
def test_guide(guide, tmp_path):
    blocks = re.findall(r"^```python\n(.*?)^```", (ROOT / "docs" / f"{guide}.md").read_text(), re.M | re.S)
    (tmp_path / "guide.py").write_text("\n".join(blocks))
    (tmp_path / "programs").symlink_to(ROOT / "programs")
    subprocess.run([sys.executable, "guide.py"], cwd=tmp_path, check=True, timeout=300)
    assert blocks and (guide != "tutorial" or (tmp_path / "pulse.png").stat().st_size > 10_000)
