"""Only a snapshot frees the input of a program with state, so no backlog may take the room for one."""

import os
from pathlib import Path

import numpy as np
import pytest

import retune
from durability_kit import allow, kill, restart, start
from test_default_disk import start_on_own_file_systems
from testbed import Call, Reader, eventually, require

LANES = 65536
"""A block of input takes 256 KiB, and so does a snapshot."""


def submit(cluster, frames):
    """Returns so many tokens of input, and the output that they give."""
    program = retune.Program(frame=1)
    sums = program.stage("accumulate", program.input("x", f"u32[lane={LANES}]"), overflow="wrap")
    program.output("out", sums)
    cluster.submit(program, tune=False)
    tokens = np.random.default_rng(0).integers(0, 2**32, (frames, LANES), np.uint32)
    return tokens, tokens.cumsum(axis=0, dtype=np.uint32)


def read_all(bed, expected, seconds=90):
    bed.assert_gets(Reader(bed.cluster, expected=expected), len(expected), seconds)


def test_the_stream_goes_on_after_a_restart_with_less_disk_than_the_backlog_takes(bed):
    allow(240)
    cluster = start(bed, 2, disk="100MiB")
    tokens, expected = submit(cluster, 400)
    source = cluster.source("x")
    source.send(tokens[:240])
    source.flush()

    kill(bed, *bed.names)
    for name in bed.names:
        command, *rest = bed._commands[name]
        bed.spawn(name, [*command[:-1], "50MiB"], *rest)
    Call(source.send, tokens[240:])
    read_all(bed, expected)


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_privileged_reading_clears_a_backlog_that_has_filled_the_file_system(bed, is_restarted):
    allow(240)
    cluster = start_on_own_file_systems(bed, "--disk", "150MiB")
    tokens, expected = submit(cluster, 300)
    for name in bed.names:
        folder = Path(f"/proc/{bed.processes[f'{name}-disk'].pid}/root{bed.folder / name}")
        with open(folder / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, 150 << 20)
    source = cluster.source("x")
    Call(source.send, tokens)
    full = "the file system is full"
    require(eventually(lambda: full in str(cluster.status()["waiting_for"]), 60), "a file system to fill")
    if is_restarted:
        kill(bed, *bed.names)
        restart(bed, *bed.names)
    read_all(bed, expected)


def fill_room_for_four_snapshots(bed):
    """Returns the output that is expected."""
    allow(240)
    delay, cluster = 70, start_on_own_file_systems(bed, "--disk", "130MiB")
    for name in bed.names:
        folder = Path(f"/proc/{bed.processes[f'{name}-disk'].pid}/root{bed.folder / name}")
        with open(folder / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, 120 << 20)
    program = retune.Program(frame=1)
    sums = program.stage("accumulate", program.input("x", f"u32[lane={LANES}]"), overflow="wrap")
    program.output("out", program.stage("add", sums, sums.delayed(delay), overflow="wrap"))
    cluster.submit(program, tune=False)
    tokens = np.random.default_rng(0).integers(0, 2**32, (500, LANES), np.uint32)
    Call(cluster.feed, "x", tokens)
    require(eventually(lambda: "full" in str(cluster.status()["waiting_for"]), 60), "the disks to fill")
    expected = tokens.cumsum(axis=0, dtype=np.uint32)
    expected[delay:] += expected[:-delay].copy()
    return expected


def test_privileged_reading_clears_a_backlog_on_a_file_system_with_room_for_four_snapshots(bed):
    read_all(bed, fill_room_for_four_snapshots(bed), 25)


@pytest.mark.open_bug("C54", shows="stuck at")
def test_privileged_a_small_file_system_keeps_room_for_snapshots_from_other_files(bed):
    expected = fill_room_for_four_snapshots(bed)
    for name in bed.names:
        folder = Path(f"/proc/{bed.processes[f'{name}-disk'].pid}/root{bed.folder / name}")
        with pytest.raises(OSError, match="No space"):
            (folder / "the rest").write_bytes(bytes(100 << 20))
    read_all(bed, expected, 25)
