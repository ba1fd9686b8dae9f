"""Nodes that restart refuse a control store that was put back from a copy, however recent."""

import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
import retune
from durability_kit import blocks, kill, restart, start
from testbed import Call, Reader, eventually, noise, require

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


@pytest.mark.parametrize("can_make_files", [True, False])
def test_freed_input_gets_no_second_content_from_a_store_that_has_gone_back(bed, can_make_files):
    """Only the marks move after the backup. A node whose periodic save falls in that moment hides the bug."""
    cluster = start(bed, 2)
    store, backup = bed._data / "controller", bed.folder / "backup"
    (bed.folder / "gain.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"), fixed_tables=True, tune=False)
    source, _reader = cluster.source("x"), Reader(cluster)

    def feed_until_freed():
        source.send(noise(10 * FRAME, LANES))
        source.flush()
        require(eventually(lambda: cluster.status()["run"]["floor"] == source.position, 20), "the floor to rise")
        require(eventually(lambda: max(blocks(bed).values()) == 1, 20), "only the table to be left")

    feed_until_freed()
    bed.signal(["controller"], signal.SIGSTOP)
    require(eventually(lambda: is_stopped(bed.processes["controller"].pid), 20), "the controller to stop")
    shutil.copytree(store, backup)
    bed.signal(["controller"], signal.SIGCONT)
    # As on a full file system, a node whose folder has moved can write within its open file but can make no other.
    moves = [] if can_make_files else [(bed._data / name, bed._data / f"{name}-moved") for name in bed.names]
    for folder, moved in moves:
        folder.rename(moved)
    feed_until_freed()
    # Frees reach the disk with the next block.
    source.send(noise(FRAME, LANES))
    source.flush()
    # A source that lived on would tell the controller how far it had come.
    source = None

    kill(bed, "controller", *bed.names)
    for folder, moved in moves:
        moved.rename(folder)
    shutil.rmtree(store)
    shutil.copytree(backup, store)
    restart(bed, "controller", *bed.names)
    logs = [bed.folder / f"{name}.log" for name in bed.names]
    positions = []
    Call(lambda: positions.append(retune.Cluster(bed.file).source("x").position))
    assert eventually(lambda: positions or any("rolled back" in log.read_text() for log in logs), 20)
    assert positions in ([], [21 * FRAME]), "a new source begins before what was acknowledged"


def crash_loop(bed, terms):
    for _ in range(terms):
        kill(bed, "controller")
        restart(bed, "controller")
        require(bed.run("status").returncode == 0, "the controller to commit in its term")


def test_after_many_terms_nodes_still_refuse_an_old_store_and_follow_the_right_one(bed):
    cluster = start(bed, 2)
    store, old, right = (bed._data / name for name in ("controller", "old", "right"))
    kill(bed, "controller")
    shutil.copytree(store, old)
    restart(bed, "controller")
    (bed.folder / "gain.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"), lead=0.1, tune=False)
    cluster.feed("x", noise(10 * FRAME, LANES), close=True)

    kill(bed, "controller", *bed.names)
    store.rename(right)
    old.rename(store)
    restart(bed, "controller")
    crash_loop(bed, 120)
    restart(bed, *bed.names)
    logs = [bed.folder / f"{name}.log" for name in bed.names]
    assert eventually(lambda: all("rolled back" in log.read_text() for log in logs), 20)

    kill(bed, "controller", *bed.names)
    store.rename(old)
    right.rename(store)
    restart(bed, "controller")
    crash_loop(bed, 70)
    restart(bed, *bed.names)
    reader = Reader(retune.Cluster(bed.file))
    assert eventually(lambda: reader.tokens == 10 * FRAME, 30)


def is_stopped(pid):
    return all("\nState:\tT" in thread.read_text() for thread in Path(f"/proc/{pid}/task").glob("*/status"))
