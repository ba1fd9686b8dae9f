"""These run only when named: they need much of a machine, would disturb the tests beside them, or hold only on a quick one."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "switches"))
