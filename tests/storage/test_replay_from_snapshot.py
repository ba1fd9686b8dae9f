"""A node with state is killed, so another must compute its shard again from the snapshot.

That may take about as long as it did the first time. It must not stop the other nodes, or take more memory than they have.
"""

import time

import pytest

from allowances import load, peak_mib
from testbed import Call, Reader, comes_within, eventually, noise, require
from witness import assert_in_time


def kill_one_of_three_under_a_chain(bed, stages):
    frame, frames = 256, 120
    bed.start(3)
    reads = ["x"] + [f"s{index}" for index in range(stages)]
    chain = "".join(f'[stages.s{index}]\nkind = "smooth"\nweight = 0.5\nfrom = "{reads[index]}"\n' for index in range(stages))
    bed.cluster.submit(load(bed, f'frame = {frame}\n[inputs]\nx = "f32[lane=4]"\n{chain}[outputs]\nout = "{reads[-1]}"\n'))
    source, reader, began = bed.cluster.source("x"), Reader(bed.cluster), time.monotonic()
    source.send(noise(frames * frame, 4))
    require(comes_within(lambda: reader.tokens == frames * frame, 14), "the first frames to be computed")
    took = time.monotonic() - began

    bed.processes["n0"].kill()
    Call(source.send, noise(frame, 4))
    assert_in_time(
        comes_within(lambda: reader.tokens > frames * frame, 38),
        f"the whole stream took {took:.0f} s, but one more frame has not come out 38 s after the kill. "
        f"A node with --memory 256MiB has had {peak_mib(bed)} MiB. Waiting for {bed.waiting_for()}",
        (began + took, time.monotonic()),
    )


@pytest.mark.timed(cores=6)
def test_a_program_with_many_states_survives_the_loss_of_a_node(bed):
    kill_one_of_three_under_a_chain(bed, stages=1500)


@pytest.mark.timed(cores=6)
def test_control_a_program_with_fewer_states_survives(bed):
    kill_one_of_three_under_a_chain(bed, stages=200)


def kill_behind_an_absent_reader(bed, kills):
    frame, frames = 16, 18_000
    bed.start(6, memory="96MiB")
    text = f'frame = {frame}\n[inputs]\nx = "f32[lane=16]"\n[stages.accumulate]\nfrom = "x"\n[outputs]\nout = "accumulate"\n'
    # Nobody reads `archive`, so the floor and its snapshot stay at zero.
    bed.cluster.submit(load(bed, text), subscriptions=["default", "archive"], tune=False)
    source, reader = bed.cluster.source("x"), Reader(bed.cluster)
    Call(source.send, noise(frames * frame, 16))
    require(eventually(lambda: reader.tokens == frames * frame, 25), "the first frames to be computed")
    before = peak_mib(bed)
    for name in kills:
        bed.processes[name].kill()
    Call(source.send, noise(frame, 16))
    eventually(lambda: reader.tokens > frames * frame, 25)
    assert peak_mib(bed) <= 1.25 * 96, f"a node with --memory 96MiB went from {before} to {peak_mib(bed)} MiB resident"


@pytest.mark.timed(cores=6)
def test_a_long_replay_stays_within_memory(bed):
    kill_behind_an_absent_reader(bed, ["n0"])


@pytest.mark.timed(cores=6)
def test_control_the_backlog_itself_stays_within_memory(bed):
    kill_behind_an_absent_reader(bed, [])
