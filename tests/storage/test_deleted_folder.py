"""A running node's open file outlives its folder, but not the node's next restart."""

import os
import shutil

from durability_kit import allow, await_all_clear, kill, restart, start
from testbed import Reader, eventually, noise

FRAME, LANES = 1024, 4


def test_the_copies_of_an_idle_node_whose_folder_is_deleted_are_restored(bed):
    allow(120)
    cluster, tokens = start(bed, 3), noise(60 * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens, close=True)
    await_all_clear(bed)
    shutil.rmtree(bed._data / "n0")
    assert eventually(lambda: bed.nodes_that_are("down") == ["n0"], 30)
    assert "deleted" in str(bed.waiting_for())
    await_all_clear(bed)
    kill(bed, "n0")
    kill(bed, "n1", wipe=True)
    restart(bed, "n0")
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 30) and reader.is_exact


def test_the_blocks_of_one_of_two_nodes_are_single_while_its_folder_is_gone(bed):
    cluster = start(bed, 2)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", noise(60 * FRAME, LANES), close=True)
    await_all_clear(bed)
    (bed._data / "n0/blocks").rename(bed._data / "blocks")
    assert eventually(lambda: cluster.status()["single_copies"] >= 60, 10)
    (bed._data / "blocks").rename(bed._data / "n0/blocks")
    await_all_clear(bed)
    shutil.rmtree(bed._data / "n0")
    assert eventually(lambda: cluster.status()["single_copies"] >= 60, 10)


def test_status_is_not_clear_until_an_emptied_file_has_all_its_blocks_again(bed):
    allow(120)
    cluster, tokens = start(bed, 2), noise(1000 * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens, close=True)
    await_all_clear(bed)
    os.truncate(bed._data / "n0/blocks", 0)
    assert eventually(lambda: cluster.status()["single_copies"] >= 100, 10)
    await_all_clear(bed, 60)
    kill(bed, "n1", wipe=True)
    restart(bed, "n1")
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 30) and reader.is_exact
