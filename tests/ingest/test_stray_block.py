"""A block that was never acknowledged, and that a later source has overruled, must hold nothing up."""

import signal

import numpy as np
import pytest

from durability_kit import await_state, blocks, disk_fault, is_all_clear, kill, restart, start
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES = 1024, 4
TOKENS = noise(6 * FRAME, LANES)


def send_a_block_that_reaches_only_n0(bed, before=lambda: None):
    cluster = start(bed, 4, faulty_disks=True)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    np.save(bed.folder / "first.npy", TOKENS[:FRAME])
    before()
    bed.signal(["n1", "n2", "n3"], signal.SIGSTOP)
    bed.spawn("feed", bed.command("feed", "x", "--from", bed.folder / "first.npy"))


def return_with_a_stray(bed, *, is_rewritten):
    send_a_block_that_reaches_only_n0(bed)
    require(eventually(lambda: blocks(bed)["n0"], 6), "n0 to store the block")
    kill(bed, "feed", "n0")
    bed.signal(["n1", "n2", "n3"], signal.SIGCONT)
    await_state(bed, "down", "n0")
    with bed.cluster.source("x") as source:
        require(source.position == 0, "the new source to find nothing")
        source.send(TOKENS[: FRAME if is_rewritten else 0])
    restart(bed, "n0")
    await_state(bed, "up", "n0")

    drain = Call(bed.run, "drain", "n1", seconds=40)
    has_returned, status = drain.ends_within(20), bed.cluster.status()
    catching_up = [node["name"] for node in status["nodes"] if node["catching_up"]]
    assert has_returned, f"drain hangs; {status['single_copies']} single copies, and catching up: {catching_up}"
    assert eventually(lambda: is_all_clear(bed), 5)


def test_a_node_that_returns_with_an_overruled_block_catches_up(bed):
    """A machine with a source and a node crashes. The source is opened elsewhere and has nothing to send just now.
    The node returns with a block that never had a second copy. It must catch up, and drains must return."""
    return_with_a_stray(bed, is_rewritten=False)


def test_control_it_catches_up_if_the_block_was_written_again(bed):
    return_with_a_stray(bed, is_rewritten=True)


def reopen_a_source(bed, *, sync_hangs):
    hung = disk_fault(bed, "n0", "hung")
    send_a_block_that_reaches_only_n0(bed, before=hung.touch)
    require(eventually(bed.disk_shim.hits, 6), "n0 to begin its sync")
    kill(bed, "feed")
    bed.signal(["n1", "n2", "n3"], signal.SIGCONT)
    if not sync_hangs:
        hung.unlink()

    def feed():
        with bed.cluster.source("x") as source:
            source.send(TOKENS[source.position :])

    reader, call = Reader(bed.cluster, expected=TOKENS), Call(feed)
    assert call.ends_within(30), f"the source never opens: {bed.cluster.status()['run']['sources']}"
    call.result()
    assert eventually(lambda: reader.tokens == len(TOKENS), 10) and reader.is_exact


def test_a_source_reopens_beside_a_disk_that_hangs(bed):
    """One disk hangs while it syncs the last block of a source that then crashes. Three nodes are sound, and the
    source must be able to go on."""
    reopen_a_source(bed, sync_hangs=True)


def test_control_a_source_reopens_once_the_sync_ends(bed):
    reopen_a_source(bed, sync_hangs=False)
