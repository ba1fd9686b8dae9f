"""`drain` returns only when the node has no copy that matters."""

import signal

import pytest

from durability_kit import disk_fault, start
from testbed import Call, eventually, noise, require

FRAME, LANES = 8192, 16


def drain_a_node_that_is_still_syncing(bed, *, is_still_syncing):
    cluster = start(bed, 3, faulty_disks=True)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    hung = {name: disk_fault(bed, name, "hung") for name in bed.names}
    for fault in hung.values():
        fault.touch()
    source = cluster.source("x")
    source.send(noise(FRAME, LANES))
    require(eventually(lambda: len(syncing(bed)) == 3, 10), "the block to reach all three nodes")

    if not is_still_syncing:
        hung["n0"].unlink(), hung["n1"].unlink()
        source.flush()
    drain = Call(bed.run, "drain", "n0", seconds=40)
    drain.ends_within(5)
    hung["n0"].unlink(missing_ok=True), hung["n1"].unlink(missing_ok=True)
    is_acknowledged = eventually(lambda: source.acknowledged == FRAME, 5)

    is_drained = drain.ends_within(0) and drain.result().returncode == 0
    assert not (is_drained and is_acknowledged), "n0 is drained, but an acknowledged block is only on it and on n1"
    hung["n2"].unlink()
    assert drain.ends_within(15) and eventually(lambda: source.acknowledged == FRAME, 10)


def syncing(bed):
    return [line for line in bed.cluster.status()["waiting_for"] if "no write has ended" in line]


@pytest.mark.open_bug("B8")
def test_a_drained_node_is_not_one_of_the_two_copies(bed):
    """A block waits for slow disks as n0 is drained. n0 and n1 then finish their syncs, and n2 does not yet.
    Either the drain or the acknowledgement must wait for n2."""
    drain_a_node_that_is_still_syncing(bed, is_still_syncing=True)


def test_control_a_drain_waits_for_a_block_that_was_synced_before(bed):
    drain_a_node_that_is_still_syncing(bed, is_still_syncing=False)


@pytest.mark.open_bug("B8")
def test_a_drained_node_stays_drained_through_a_pause(bed):
    """Only a restart or `--undo` puts a node back. Here it is neither: the node is out of touch for three seconds."""
    start(bed, 4).submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    require(bed.run("drain", "n0").returncode == 0, "the drain to succeed")
    bed.signal(["n0"], signal.SIGSTOP)
    eventually(lambda: bed.nodes()["n0"]["state"] == "down", 6)
    bed.signal(["n0"], signal.SIGCONT)
    assert not eventually(lambda: bed.nodes()["n0"]["state"] == "up", 5), "it is back in service, and takes new blocks"
