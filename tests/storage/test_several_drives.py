"""Nodes with a folder on each of several drives."""

import json
import random
import shutil
import time

import pytest
from drives_kit import spawn, start_nodes
from durability_kit import allow, await_all_clear, await_state, blocks, disk_fault, kill, restart
from testbed import Call, Reader, Shim, eventually, noise, require

FRAME, FRAMES, LANES = 4096, 60, 16
TOKENS = noise(FRAMES * FRAME, LANES)


def start(bed, nodes, drives="abc", shim=None):
    """Only n0 gets the shim."""
    cluster = start_nodes(bed, nodes, drives, {"n0": {"shim": shim}})
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    return cluster


def has_input(bed, name, drive):
    """Whether the drive has the start of at least five frames."""
    stored = (bed._data / name / drive / "blocks").read_bytes()
    return sum(frame[0].tobytes() in stored for frame in TOKENS.reshape(FRAMES, FRAME, LANES)) >= 5


def assert_n0_alone_has_everything(bed):
    await_all_clear(bed, 60)
    kill(bed, "n1", wipe=True)
    restart(bed, "n1")
    bed.assert_gets(Reader(bed.cluster, expected=TOKENS), len(TOKENS), 60)


def test_what_was_acknowledged_outlives_kills_during_writes(bed):
    allow(180)
    cluster, chance = start(bed, 2), random.Random(1)
    with cluster.source("x") as source:
        for part in TOKENS.reshape(6, -1, LANES):
            sending = Call(source.send, part)
            time.sleep(chance.uniform(0, 0.02))
            victims = chance.choice([["n0"], ["n1"], ["n0", "n1"]])
            kill(bed, *victims)
            restart(bed, *victims)
            assert sending.ends_within(60) and not sending.error
            source.flush()
        source.close()
    assert all(has_input(bed, "n0", drive) for drive in "abc")
    assert_n0_alone_has_everything(bed)


@pytest.mark.parametrize("fate", ["left out", "emptied", "put back"])
def test_a_lost_drive_costs_only_its_own_blocks_and_those_are_copied_again(bed, fate):
    allow(180)
    cluster, first = start(bed, 2), bed._data / "n0/a"
    cluster.feed("x", TOKENS[: 3 * FRAME])
    shutil.copytree(first, bed._data / "backup")
    cluster.feed("x", TOKENS[3 * FRAME :], close=True)
    await_all_clear(bed)
    require(eventually(lambda: blocks(bed)["n0"] >= FRAMES, 20), "n0 to count all blocks")
    kill(bed, "n0", "n1")
    shutil.rmtree(first)
    if fate == "put back":
        (bed._data / "backup").rename(first)
    spawn(bed, "n0", "bc" if fate == "left out" else "abc")
    require(eventually(lambda: bed.nodes()["n0"]["pid"] == bed.processes["n0"].pid, 20), "n0 to join again")
    assert eventually(lambda: FRAMES // 2 <= blocks(bed)["n0"] < FRAMES, 20), blocks(bed)
    assert bed.nodes()["n0"]["in_doubt"]
    restart(bed, "n1")
    await_state(bed, "up", "n1")
    assert eventually(lambda: blocks(bed)["n0"] >= FRAMES, 60), blocks(bed)
    assert_n0_alone_has_everything(bed)


def test_a_drive_that_dies_is_named_and_the_stream_goes_on(bed):
    allow(180)
    dying = bed._data / "n0/b"
    shim = Shim(bed.folder, "faulty_disk", DISK_FLAGS=bed.folder / "n0", DISK_FOLDER=dying)
    cluster = start(bed, 3, shim=shim)
    cluster.feed("x", TOKENS[: len(TOKENS) // 2])
    disk_fault(bed, "n0", "dead").touch()
    cluster.feed("x", TOKENS[len(TOKENS) // 2 :], close=True)
    assert eventually(lambda: bed.nodes_that_are("down") == ["n0"], 60)
    assert str(dying) in str(cluster.status()["waiting_for"])
    kill(bed, "n0")
    spawn(bed, "n0", "ac")
    await_state(bed, "up", "n0")
    bed.assert_gets(Reader(cluster, expected=TOKENS), len(TOKENS), 60)


def test_a_node_is_given_more_drives_by_its_settings_file_during_a_run(bed):
    allow(180)
    cluster, settings = start(bed, 2, drives="a"), bed.folder / "node.toml"
    cluster.feed("x", TOKENS[: len(TOKENS) // 2])
    kill(bed, "n0")
    dirs = json.dumps([str(bed._data / "n0" / drive) for drive in "ba"])
    settings.write_text(
        f'name = "n0"\nhost = "n0"\ncores = 1\nmemory = "256MiB"\ndisk = "128MiB"\ndir = {dirs}\n'
    )
    bed.spawn("n0", bed.command("node", "--settings", settings))
    cluster.feed("x", TOKENS[len(TOKENS) // 2 :], close=True)
    assert has_input(bed, "n0", "b")
    assert_n0_alone_has_everything(bed)


def test_folders_that_cannot_go_together_are_refused(bed):
    def refusal(*words):
        done = bed.run("node", "--memory", "256MiB", "--disk", "128MiB", *words)
        assert done.returncode != 0
        return " ".join(done.stderr.replace("│", "").split())

    for folder in ("old", "new"):
        cluster = start(bed, 2, drives=[folder])
        cluster.feed("x", TOKENS[:FRAME])
        kill(bed, "controller", "n0", "n1")
        shutil.rmtree(bed._data / "controller")
    old, new = (["--dir", bed._data / "n0" / folder] for folder in ("old", "new"))
    assert "needs a name" in refusal(*old, *new)
    assert "is given twice" in refusal("--name", "n0", *old, *old)
    assert "were used in different clusters" in refusal("--name", "n0", *old, *new)
