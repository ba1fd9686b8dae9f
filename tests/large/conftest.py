"""These run only when named: they need much of a machine, would disturb the tests beside them, or hold only on a quick one."""

import sys
from pathlib import Path

REGRESSIONS = Path(__file__).parents[1] / "regressions"
sys.path += [str(REGRESSIONS / folder) for folder in [".", "state", "switches"]]

from regressions.conftest import bed, slowness  # noqa: E402, F401
