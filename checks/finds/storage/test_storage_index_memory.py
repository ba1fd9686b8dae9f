"""Sources cut the token along its second axis, and no reader is there. A node stays within `--memory`."""

from pathlib import Path

import numpy as np
import pytest
from durability_kit import start

import retune

MEMORY, SLICES, FRAME, PIECE = 48, 32, 16, 100


def peak_megabytes(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) / 1024


def feed_until_ingress_is_held(bed, axis):
    cluster, program = start(bed, 3, memory=f"{MEMORY}MiB", disk="1GiB"), retune.Program(frame=FRAME)
    antennas, channels = (SLICES, 1) if axis == "antenna" else (1, SLICES)
    x = program.input("x", f"i32[antenna={antennas}, channel={channels}]")
    program.output("out", program.stage("copy", x))
    cluster.submit(program, tune=False)
    sources = [cluster.source("x", **{axis: range(it, it + 1)}) for it in range(SLICES)]
    frames = cluster.status()["run"]["limit"] // FRAME
    for first in range(0, frames, PIECE):
        for source in sources:
            source.send(np.ones((FRAME * min(PIECE, frames - first), 1, 1), np.int32))
        for source in sources:
            source.flush(timeout=60)
    part = max(peak_megabytes(bed.processes[it]) for it in bed.names) / MEMORY
    assert part <= 1, f"a node took {part:.2f} times its --memory"


@pytest.mark.open_bug("C522", shows=r"a node took [12]\.")
def test_slices_of_channels_leave_a_node_within_its_memory(bed):
    feed_until_ingress_is_held(bed, "channel")


def test_control_as_many_slices_of_antennas(bed):
    feed_until_ingress_is_held(bed, "antenna")
