"""Nodes that restart refuse a control store that was put back from a copy, however recent."""

import shutil
import signal
from pathlib import Path

import numpy as np
import retune
from durability_kit import kill, restart, start
from testbed import eventually, noise, require

FRAME, LANES = 1024, 4
PROGRAM = """frame = 1024
[inputs]
x = "f32[lane=4]"
[tables]
gains = 1.0
[stages.gain]
from = "x"
[outputs]
out = "gain"
"""


def test_a_store_that_has_gone_back_by_a_moment_is_refused(bed):
    """Both of two nodes have every acknowledged block, and so have seen its source open."""
    cluster = start(bed, 2)
    store, backup = bed._data / "controller", bed.folder / "backup"
    (bed.folder / "gain.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"), lead=0.1, tune=False)
    bed.signal(["controller"], signal.SIGSTOP)
    require(eventually(lambda: is_stopped(bed.processes["controller"].pid), 20), "the controller to stop")
    shutil.copytree(store, backup)
    bed.signal(["controller"], signal.SIGCONT)
    cluster.set_table("gains", np.full(LANES, 2.0))
    cluster.feed("x", noise(10 * FRAME, LANES))

    kill(bed, "controller", *bed.names)
    shutil.rmtree(store)
    shutil.copytree(backup, store)
    restart(bed, "controller", *bed.names)
    logs = [bed.folder / f"{name}.log" for name in bed.names]
    assert eventually(lambda: all("rolled back" in log.read_text() for log in logs), 20)


def is_stopped(pid):
    return all("\nState:\tT" in thread.read_text() for thread in Path(f"/proc/{pid}/task").glob("*/status"))
