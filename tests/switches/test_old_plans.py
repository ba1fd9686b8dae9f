"""An old plan with state leaves even if no reader passes the cut, so that a `drain` is answered."""

import time

from edge_tools import launch, mark
from testbed import Call, eventually, noise, require

import retune

FRAME, LANES = 1024, 12
STATE, STATELESS = 'kind = "accumulate"', 'kind = "scale", by = 3'


def epochs(bed):
    return [plan["epoch"] for plan in bed.cluster.status()["run"]["plans"]]


def flow(bed, stage, reader_then):
    """Input comes at 0.5 MB/s, and the only reader writes to a pipe. After a few seconds it `reads`, `dies` or `blocks`."""
    path = bed.folder / "program.toml"
    path.write_text(
        f'frame = {FRAME}\ninputs.x = "f32[lane={LANES}]"\n'
        f'stages.last = {{ from = "x", {stage} }}\noutputs.out = "last"\n'
    )
    bed.start(4, disk="512MiB").submit(retune.Program.load(path))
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


def test_the_old_plan_leaves_while_the_reader_of_state_is_away(bed):
    switch(bed, "dies")


def test_control_the_old_plan_leaves_while_it_reads(bed):
    switch(bed, "reads")
