"""A running node's open file outlives its folder, but not the node's next restart."""

import os
import shutil
import subprocess

from durability_kit import (
    allow,
    await_all_clear,
    await_state,
    blocks,
    disk_fault,
    is_all_clear,
    kill,
    restart,
    start,
)
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES = 1024, 4
# So many bytes at the start of a store's file hold the heads of its journals, and no block.
JOURNAL_HEADS = 64 << 10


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


def test_a_drain_waits_while_another_node_reads_its_blocks_again(bed):
    cluster = start(bed, 3, faulty_disks=True)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    # n2 gets no block, so its second drain has nothing else to wait for.
    cluster.drain("n2")
    cluster.feed("x", noise(200 * FRAME, LANES), close=True)
    cluster.undrain("n2")
    await_all_clear(bed)
    disk_fault(bed, "n0", "slow").touch()
    with open(bed._data / "n0/blocks", "r+b") as file:
        file.write(bytes(JOURNAL_HEADS))
    require(eventually(lambda: cluster.status()["single_copies"] >= 50, 20), "n0 to find its journal damaged")
    drain = Call(cluster.drain, "n2")
    assert not drain.ends_within(5), (
        f"it ended with {cluster.status()['single_copies']} single copies: {drain.error}"
    )
    disk_fault(bed, "n0", "slow").unlink()
    assert drain.ends_within(30) and not drain.error, drain.error
    assert cluster.status()["single_copies"] == 0


def test_two_nodes_whose_folders_are_deleted_at_once_can_be_forgotten(bed):
    allow(120)
    cluster, tokens = start(bed, 4), noise(60 * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens, close=True)
    await_all_clear(bed)
    for name in ("n0", "n1"):
        shutil.rmtree(bed._data / name)
    await_state(bed, "down", "n0", "n1")
    assert eventually(lambda: is_all_clear(bed), 30), f"{blocks(bed)}: {bed.waiting_for()}"
    kill(bed, "n0", "n1")
    for name in ("n0", "n1"):
        subprocess.run(bed.command("forget", name), check=True)
    kill(bed, "n2", wipe=True)
    restart(bed, "n2")
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 30) and reader.is_exact
