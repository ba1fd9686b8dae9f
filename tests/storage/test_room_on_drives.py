"""A node's drives have less room than their sum: blocks lie whole on one, and a file system may be full or shared."""

import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pytest
from drives_kit import spawn, start_nodes
from durability_kit import allow, await_state, copying_i32, kill, on_own_file_system, unpackable
from testbed import Call, Reader, eventually, require

import retune

LANES = 1024


def echoing(frame, delay):
    """Its state is `delay` tokens of 4 KiB."""
    token = f'"i32[lane={LANES}]"'
    return (
        f'frame = {frame}\n[inputs]\nx = {token}\n[stages.mix]\nkind = "add"\noverflow = "wrap"\n'
        f'from = ["x", {{ stream = "mix", delay = {delay}, token = {token} }}]\n[outputs]\nout = "mix"\n'
    )


def load(bed, text):
    (bed.folder / "program.toml").write_text(text)
    return retune.Program.load(bed.folder / "program.toml")


def work_off_a_backlog(bed, count, delay):
    """The reader comes once the disks are full."""
    tokens = unpackable(count, LANES)
    Call(bed.cluster.feed, "x", tokens, close=True)
    is_full = eventually(
        lambda: re.search("(is|are) full|used up", str(bed.cluster.status()["waiting_for"])), 60
    )
    require(is_full, "the backlog to fill the disks")
    expected = tokens.reshape(-1, delay, LANES).cumsum(0, dtype=np.int32).reshape(-1, LANES)
    bed.assert_gets(Reader(bed.cluster, expected=expected), count, 90)


def mounted(bed, name, drive, megabytes):
    require(subprocess.run(["unshare", "-rm", "true"]).returncode == 0, "mount namespaces")
    (folder := bed._data / name / drive).mkdir(parents=True)
    return on_own_file_system(folder, megabytes)


def test_a_block_that_fits_no_drive_is_refused(bed):
    cluster = start_nodes(bed, 3, "abcdefgh", disk="12MiB")
    with pytest.raises(retune.ClusterError, match="--disk"):
        cluster.submit(copying_i32(3072, LANES))


def test_the_least_drives_that_are_accepted_have_room_for_a_snapshot_behind_a_backlog(bed):
    allow(240)
    cluster, program = start_nodes(bed, 2, "abcd", disk="5MiB"), load(bed, echoing(32, 1024))
    for megabytes in range(6, 20):
        try:
            cluster.submit(program, tune=False)
            break
        except retune.ClusterError as refusal:
            assert "--disk" in str(refusal)
        kill(bed, *bed.names)
        for name in bed.names:
            spawn(bed, name, "abcd", disk=f"{megabytes}MiB")
        has_joined = lambda: all(it["pid"] == bed.processes[name].pid for name, it in bed.nodes().items())  # noqa: E731
        require(eventually(has_joined, 20), "the nodes to join again")
        await_state(bed, "up", *bed.names)
    work_off_a_backlog(bed, 12 * 1024, 1024)


@pytest.mark.parametrize("when", ["before the start", "before the submit"])
def test_a_drive_that_other_files_have_filled_is_passed_over(bed, when):
    allow(240)
    before, other = mounted(bed, "n0", "b", 32), bed._data / "n0/b/other"
    if when == "before the start":
        before += ["sh", "-c", 'fallocate -l 32MiB "$0" && exec "$@"', other]
    cluster = start_nodes(bed, 2, "ab", {"n0": {"before": before}}, disk="16MiB")
    if when == "before the submit":
        other = Path(f"/proc/{bed.processes['n0'].pid}/root{other}")
        require(eventually(lambda: other.with_name("blocks").stat().st_size, 20), "a journal")
        with open(other, "wb", 0) as file, pytest.raises(OSError, match="No space"):
            while True:
                os.write(file.fileno(), bytes(1 << 20))
    cluster.submit(load(bed, echoing(64, 64)), tune=False)
    work_off_a_backlog(bed, 8 * 1024, 64)


def test_two_folders_on_one_file_system_share_its_size(bed):
    special = {name: {"before": mounted(bed, name, "m", 16)} for name in ("n0", "n1")}
    cluster = start_nodes(bed, 2, ["m/a", "m/b"], special, disk="1GiB")
    assert (bed.folder / "n0.log").read_text().count("this node counts on 8.0 MiB") == 2
    with pytest.raises(retune.ClusterError, match="--disk"):
        cluster.submit(copying_i32(1024, LANES))
