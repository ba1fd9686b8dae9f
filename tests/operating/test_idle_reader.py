"""A reader that has all the output that is due is not late, however slow the input."""

import time

import numpy as np
import pytest
from files_kit import Shell
from testbed import Reader, eventually, require

FRAME = 1000
PROGRAM = f"""frame = {FRAME}
inputs.x = "i32[antenna=1]"
stages.copy.from = "x"
outputs.y = "copy"
"""


@pytest.mark.parametrize("tokens", [3 * FRAME, 3 * FRAME + FRAME // 2])
def test_silent_input_makes_no_reader_late(bed, tokens):
    shell, values = Shell.of_cluster(bed), np.arange(tokens, dtype=np.int32).reshape(-1, 1)
    (bed.folder / "copy.toml").write_text(PROGRAM)
    np.save(bed.folder / "x.npy", values)
    shell.does("submit copy.toml")
    reader = Reader(bed.cluster, "y", values)
    shell.does("feed x --from x.npy")
    require(eventually(lambda: reader.tokens >= 3 * FRAME, 20), "the output of the whole frames")
    time.sleep(3)
    status = bed.cluster.status()
    assert status["run"]["delay_seconds"] == 0, status["waiting_for"]
    assert all("source" in line for line in status["waiting_for"]), status["waiting_for"]
