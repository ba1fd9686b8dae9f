"""With state, an old plan leaves only once a reader has passed the cut. That is the cause of C75, and it hangs `drain`."""

import time

import pytest
from audit_kit import epochs, one_stage
from edge_tools import launch, mark
from testbed import Call, eventually, noise, require

FRAME, LANES = 1024, 12
STATE, STATELESS = 'kind = "accumulate"', 'kind = "scale", by = 3'


def flow(bed, stage, reader_then):
    """Input comes at 0.5 MB/s, and the only reader writes to a pipe. After a few seconds it `reads`, `dies` or `blocks`."""
    bed.start(4, disk="512MiB").submit(one_stage(bed, stage, FRAME, LANES))
    bed.keep_feeding(noise(FRAME, LANES), times_a_second=10)
    reader, is_blocked = launch(bed, "reader", "read", "out", "--to", "-"), []

    def empty_the_pipe():
        while not is_blocked and reader.stdout.buffer.read(4096):
            pass

    Call(empty_the_pipe)
    require(eventually(lambda: mark(bed, "floor") > 0, 30), "output to be read")
    if reader_then == "dies":
        reader.kill()
    is_blocked += [True] * (reader_then == "blocks")
    time.sleep(5)


def drain(bed, stage, reader_then):
    flow(bed, stage, reader_then)
    call = Call(bed.cluster.drain, "n0")
    is_answered = call.ends_within(75)
    node = bed.nodes()["n0"]
    assert is_answered, (
        f"no answer in 75 s: {node['state']} with {node['blocks']} blocks, plans {epochs(bed)}"
    )
    require(call.refused or not call.error, f"an answer, and not {call.error!r}")


@pytest.mark.open_bug("C75", timing=True, only=AssertionError)
def test_a_drain_is_answered_while_the_reader_of_state_is_blocked(bed):
    drain(bed, STATE, "blocks")


def test_control_a_drain_while_it_reads(bed):
    drain(bed, STATE, "reads")


def test_control_a_drain_without_state(bed):
    drain(bed, STATELESS, "blocks")


def switch(bed, reader_then):
    flow(bed, STATE, reader_then)
    before = epochs(bed)
    bed.cluster.switch("corner-turn", force=True)
    assert eventually(lambda: epochs(bed)[0] > before[-1], 30), f"plans {epochs(bed)} are still in force"


@pytest.mark.open_bug("C75", timing=True, only=AssertionError)
def test_the_old_plan_leaves_while_the_reader_of_state_is_away(bed):
    switch(bed, "dies")


def test_control_the_old_plan_leaves_while_it_reads(bed):
    switch(bed, "reads")
