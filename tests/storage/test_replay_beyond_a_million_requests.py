"""The node that runs 50 states is killed while a second subscription is 22,000 frames behind.

Another node must compute all those frames again, which took under 20 s the first time. Each test needs 4 GB of memory and up to 150 s.
"""

import signal
import time

import pytest

from allowances import load
from testbed import Call, Reader, comes_within, eventually, noise, require
from witness import assert_in_time

FRAME, STAGES = 16, 50


def processor_seconds(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / 100


def check(bed, frames):
    signal.alarm(150)
    bed.start(3, memory="3GiB", disk="600MiB")
    reads = ["x"] + [f"s{index}" for index in range(STAGES)]
    chain = "".join(f'[stages.s{index}]\nkind = "smooth"\nweight = 0.5\nfrom = "{reads[index]}"\n' for index in range(STAGES))
    program = load(bed, f'frame = {FRAME}\n[inputs]\nx = "f32"\n{chain}[outputs]\nout = "{reads[-1]}"\n')
    # Nobody reads `archive`, so the floor and its snapshot stay at zero.
    bed.cluster.submit(program, subscriptions=["default", "archive"], tune=False)
    source, reader = bed.cluster.source("x"), Reader(bed.cluster)
    for sent in range(1000, frames + 1, 1000):
        source.send(noise(1000 * FRAME, 1)[:, 0])
        require(eventually(lambda: reader.tokens == sent * FRAME, 20), "output to flow")

    nodes = sorted((bed.processes[name] for name in bed.names), key=processor_seconds)
    nodes.pop().kill()
    killed = time.monotonic()
    Call(source.send, noise(FRAME, 1)[:, 0])
    eventually(lambda: reader.tokens > frames * FRAME, 80)
    before = sum(map(processor_seconds, nodes))
    assert_in_time(
        comes_within(lambda: reader.tokens > frames * FRAME, 10),
        f"no output has come 90 s after the kill, and in the last 10 s the nodes used {sum(map(processor_seconds, nodes)) - before:.1f} s "
        f"of processor time; waiting for {bed.cluster.status()['waiting_for'][1:2]}",
        (killed, time.monotonic()),
    )


@pytest.mark.timed(cores=6)
def test_output_resumes_after_a_replay_of_over_a_million_states(bed):
    check(bed, frames=22_000)


@pytest.mark.timed(cores=6)
def test_control_output_resumes_after_a_shorter_replay(bed):
    check(bed, frames=8_000)
