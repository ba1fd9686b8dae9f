"""A position has one content for ever, whichever nodes come back with whatever they had."""

import signal
import time

import numpy as np
import pytest

import retune
from durability_kit import await_all_clear, await_state, blocks, kill, restart, start
from testbed import Call, Reader, eventually, require

FRAME, FRAMES, LANES = 1024, 8, 4
TOKENS = FRAME * FRAMES


def store_unacknowledged_blocks_on_n0_and_then_n1(bed, *options, lanes):
    """A feed of ones reaches only n0, which dies. Once that is made good it reaches only n1, and both die."""
    np.save(bed.folder / "ones.npy", np.full((TOKENS, lanes), 1, np.float32))
    before = blocks(bed)
    bed.signal(["n1", "n2", "n3"], signal.SIGSTOP)
    bed.spawn("feed", bed.command("feed", "x", "--from", bed.folder / "ones.npy", *options))
    require(eventually(lambda: blocks(bed)["n0"] == before["n0"] + FRAMES, 6), "n0 to store the blocks")
    bed.signal(["feed"], signal.SIGSTOP)
    kill(bed, "n0")
    bed.signal(["n1", "n2", "n3"], signal.SIGCONT)
    await_state(bed, "down", "n0")
    await_all_clear(bed)

    before = blocks(bed)
    bed.signal(["n2", "n3"], signal.SIGSTOP)
    bed.signal(["feed"], signal.SIGCONT)
    require(eventually(lambda: blocks(bed)["n1"] == before["n1"] + FRAMES, 2.5), "n1 to store the blocks")
    kill(bed, "feed", "n1")
    bed.signal(["n2", "n3"], signal.SIGCONT)
    await_state(bed, "down", "n1")
    await_all_clear(bed)


def read_after_a_return(bed, returning, expected):
    restart(bed, *returning)
    await_state(bed, "up", *returning)
    time.sleep(2)
    reader = Reader(bed.cluster, expected=expected)
    assert eventually(lambda: reader.tokens >= TOKENS, 15), f"output stopped: {bed.waiting_for()}"
    assert reader.is_exact, "the output is that of samples which were never acknowledged, not of those that were"


def rewrite(bed, returning):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    store_unacknowledged_blocks_on_n0_and_then_n1(bed, lanes=LANES)
    twos = np.full((TOKENS, LANES), 2, np.float32)
    with cluster.source("x") as source:
        require(source.position == 0 and not source.strays, "the new source to find nothing")
        source.send(twos)
    read_after_a_return(bed, returning, twos)


@pytest.mark.open_bug("A8")
def test_returning_nodes_do_not_revive_blocks_that_were_never_acknowledged(bed):
    """Two nodes die one after the other, each with the same unacknowledged blocks. A new source has other
    samples acknowledged there. When the two return together, readers must still get those."""
    rewrite(bed, returning=["n0", "n1"])


def test_control_one_returning_node_does_not_revive_them(bed):
    """The same, but only one of the two returns."""
    rewrite(bed, returning=["n0"])


@pytest.mark.open_bug("A8")
def test_returning_nodes_do_not_undo_a_fill(bed):
    """The same with `fill` in place of the new source: what is on record as zeros must stay zeros."""
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    store_unacknowledged_blocks_on_n0_and_then_n1(bed, "--slice", "lane=0..2", lanes=2)
    with cluster.source("x", range(2, 4)) as source:
        source.send(np.full((TOKENS, 2), 3, np.float32))
    cluster.fill("x", range(0, 2))
    require(eventually(lambda: cluster.status()["run"]["ingested"] >= TOKENS, 10), "the zeros to be stored")
    read_after_a_return(bed, ["n0", "n1"], np.tile(np.float32([0, 0, 3, 3]), (TOKENS, 1)))


def reopen_after_both_holders_lose_their_disks(bed, *, keeps_its_disk):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    np.save(bed.folder / "ones.npy", np.full((TOKENS, LANES), 1, np.float32))
    bed.signal(["n1", "n2", "n3"], signal.SIGSTOP)
    bed.spawn("feed", bed.command("feed", "x", "--from", bed.folder / "ones.npy"))
    require(eventually(lambda: blocks(bed)["n0"] == FRAMES, 6), "n0 to store the blocks")
    kill(bed, "feed")
    kill(bed, "n0", wipe=not keeps_its_disk)
    bed.signal(["n1", "n2", "n3"], signal.SIGCONT)
    await_state(bed, "down", "n0")
    twos = np.full((TOKENS, LANES), 2, np.float32)
    cluster.feed("x", twos)

    kill(bed, "n1", "n2", "n3", wipe=True)
    restart(bed, *bed.names)
    Call(cluster.source, "x").ends_within(8)
    reader = Reader(cluster, expected=twos)
    eventually(lambda: reader.tokens >= TOKENS, 5)
    assert reader.is_exact, "where acknowledged input was lost, output was made from other samples"


@pytest.mark.open_bug("A8")
def test_lost_input_is_not_replaced_by_blocks_that_it_overruled(bed):
    """Acknowledged input loses all its copies, and the controller knows of it. A node still has the unacknowledged
    blocks of an earlier source there. Output may wait for ever, but must not be made from those."""
    reopen_after_both_holders_lose_their_disks(bed, keeps_its_disk=True)


def test_control_lost_input_is_not_replaced_if_no_node_has_such_blocks(bed):
    reopen_after_both_holders_lose_their_disks(bed, keeps_its_disk=False)


def resend_with_a_change(bed, change):
    """Half a frame is acknowledged. Then a whole frame is fed from sample 0, whose start differs by `change`."""
    cluster, program = start(bed, 3), retune.Program(frame=16)
    program.output("out", program.stage("copy", program.input("x", "i32[lane=4]")))
    cluster.submit(program, tune=False)
    honest = np.arange(64, dtype=np.int32).reshape(16, 4)
    cluster.feed("x", honest[:8])
    other = honest.copy()
    other.view(np.uint8).reshape(-1)[: len(change)] ^= np.frombuffer(change, np.uint8)
    np.save(bed.folder / "other.npy", other)
    if bed.run("feed", "x", "--from", bed.folder / "other.npy", "--at", "0").returncode != 0:
        cluster.feed("x", honest[8:])
    reader = Reader(cluster, expected=honest)
    assert eventually(lambda: reader.tokens == 16, 10)
    assert reader.is_exact, "acknowledged samples were replaced"


@pytest.mark.open_bug("A16")
def test_other_bytes_with_the_same_checksum_are_refused(bed):
    """The change is the polynomial of CRC-32C, which leaves that checksum as it is."""
    resend_with_a_change(bed, bytes.fromhex("f176ec0501"))


def test_control_other_bytes_with_another_checksum_are_refused(bed):
    resend_with_a_change(bed, bytes.fromhex("f176ec0502"))
