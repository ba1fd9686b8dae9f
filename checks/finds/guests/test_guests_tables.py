"""A scan that never runs passes no table on."""

import numpy as np
import pytest
from files_kit import Shell

PROGRAM = """frame = 256
inputs.x = "f32[lane=4]"
tables.gains = 1.0
stages.y = { from = "x", kind = "gain", gains = "gains" }
outputs.out = "y"
"""


def empty_a_queued_scan(bed, command, heir):
    shell = Shell.of_cluster(bed)
    shell.write("p.toml", PROGRAM.encode())
    np.save(bed.folder / "four.npy", np.full(4, 4, np.float32))
    shell.does("submit p.toml --no-tune")
    shell.does("replace p.toml --name s1 --at 1000")
    shell.does("set s1.gains=four.npy --at 10")
    shell.does("replace p.toml --name s2 --at 2000")
    shell.does(command)
    bed.cluster.feed("x", np.ones((4096, 4), np.float32), close=True)
    gains = np.unique(bed.cluster.read(f"{heir}.out").all()).tolist()
    assert gains == [1], f"it has the gains {gains}"


@pytest.mark.open_bug("A703", shows="it has the gains")
def test_a_queued_scan_that_is_removed_passes_no_table_on(bed):
    empty_a_queued_scan(bed, "remove s1 --at 1000", "s2")


def test_control_a_queued_scan_that_is_cancelled_passes_none_on(bed):
    empty_a_queued_scan(bed, "replace p.toml --name s3 --at 1000", "s3")
