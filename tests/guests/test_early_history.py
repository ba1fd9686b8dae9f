"""A guest does not replay beyond the horizon of a history, where its table may have changed since."""

import numpy as np
import pytest
from files_kit import Shell
from testbed import eventually, require

HOST = """frame = 256
inputs.x = "f32[lane=4]"
stages.fast = { from = "x", kind = "gain" }
stages.slow = { from = "fast", kind = "sum", over = 8 }
outputs = { fast = "fast", slow = "slow" }
"""
GUEST = """inputs.fast = { token = "f32[lane=4]" }
inputs.slow = { token = "f32[lane=4]"%s }
stages.seen = { from = "fast", kind = "copy" }
stages.y = { from = "slow", kind = "gain" }
outputs = { seen = "seen", out = "y" }
"""


@pytest.mark.parametrize("every, refusal", [("", "had 1/8"), (", every = 8", "complete only up to")])
def test_a_history_that_was_saved_too_early_is_refused_for_a_slower_input(bed, every, refusal):
    shell, cluster = Shell.of_cluster(bed), bed.cluster
    shell.write("host.toml", HOST.encode())
    shell.write("guest.toml", (GUEST % every).encode())
    shell.does("submit host.toml --no-tune")
    shell.does("add guest.toml --at 0")
    cluster.feed("x", np.ones((1024, 4), np.float32))
    require(eventually(lambda: cluster.status()["run"]["horizon"] >= 1024, 20), "a horizon")
    shell.does("tables --save history")
    # At its true rate, the slow input goes twice as far as the history can.
    np.save(bed.folder / "slow.npy", np.ones((cluster.status()["run"]["horizon"] // 4, 4), np.float32))
    np.save(bed.folder / "fast.npy", np.ones((512, 4), np.float32))
    is_done, said = shell.tries(
        "reference guest.toml --history history --guest guest --input fast=fast.npy --input slow=slow.npy "
        "--output out=again.npy"
    )
    assert not is_done and refusal in said, said
