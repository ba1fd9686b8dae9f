"""A program with many stages that have state is switched, with no fault and little input. Output must go on."""

import time

import pytest

import retune
from testbed import Call, eventually, noise, require
from witness import assert_in_time

FRAME = 256


def start_a_chain(bed, stages):
    """Returns a list that gets the time at which each frame of output is whole. One may come in several parts."""
    bed.start(3, memory="1GiB")
    reads = ["x"] + [f"s{index}" for index in range(stages)]
    chain = "".join(f's{index} = {{ kind = "smooth", weight = 0.5, from = "{reads[index]}" }}\n' for index in range(stages))
    path = bed.folder / "chain.toml"
    path.write_text(f'frame = {FRAME}\n[inputs]\nx = "f32[lane=1]"\n[stages]\n{chain}[outputs]\nout = "{reads[-1]}"\n')
    bed.cluster.submit(retune.Program.load(path), tune=False)
    arrivals = []

    def read():
        tokens = 0
        for array in bed.cluster.read("out"):
            tokens += len(array)
            arrivals.extend([time.monotonic()] * (tokens // FRAME - len(arrivals)))

    bed.in_background(read)
    return arrivals


def gaps(arrivals, first, last, over=0):
    times = [first, *(at for at in arrivals if first < at < last), last]
    return [(start, end) for start, end in zip(times, times[1:]) if end - start >= over]


def longest_gap(arrivals, first, last):
    return max(end - start for start, end in gaps(arrivals, first, last))


def work_off_a_backlog(bed, switch):
    frames, arrivals = 50, start_a_chain(bed, stages=5000)
    source = bed.cluster.source("x")
    source.send(noise(frames * FRAME, 1))
    source.flush()
    require(bed.comes_within(lambda: len(arrivals) >= 3, 25), "output to flow")
    began = time.monotonic()
    if switch:
        Call(bed.cluster.switch)
    eventually(lambda: len(arrivals) == frames, 12)
    ended = time.monotonic()
    gap = longest_gap(arrivals, began, ended)
    states = [node["state"] for node in bed.nodes().values()] if gap >= 5 else []
    if gap >= 5:
        bed.comes_within(lambda: len(arrivals) == frames or arrivals[-1] > ended, 0)
    assert_in_time(gap < 5, f"no output for {gap:.1f} s. The nodes are {states}", *gaps(arrivals, began, ended, over=5))


@pytest.mark.timed(cores=6)
def test_a_switch_behind_a_small_backlog_does_not_freeze_the_nodes(bed):
    work_off_a_backlog(bed, switch=True)


@pytest.mark.timed(cores=6)
def test_a_small_backlog_alone_does_not_freeze_the_nodes(bed):
    work_off_a_backlog(bed, switch=False)


def stall_of_a_live_stream(bed, stages, switch):
    rate, arrivals = 5, start_a_chain(bed, stages)
    bed.keep_feeding(noise(FRAME, 1), times_a_second=rate)
    require(bed.comes_within(lambda: len(arrivals) >= 25, 25), "output to flow")
    began = time.monotonic()
    require(longest_gap(arrivals, began - 2, began) < 1 / rate + 0.25, "even output before the switch")
    if switch:
        bed.cluster.switch()
    time.sleep(6)
    ended = time.monotonic()
    stall = longest_gap(arrivals, began, ended) - 1 / rate
    if stall > 0.5:
        bed.comes_within(lambda: arrivals[-1] > ended, 0)
    assert_in_time(stall <= 0.5, f"output stalled for {stall:.2f} s", *gaps(arrivals, began, ended, over=0.5 + 1 / rate))


@pytest.mark.timed(cores=6)
def test_a_switch_of_many_states_stalls_for_at_most_500_ms(bed):
    stall_of_a_live_stream(bed, stages=2000, switch=True)


@pytest.mark.timed(cores=6)
def test_control_many_states_flow_evenly_without_a_switch(bed):
    stall_of_a_live_stream(bed, stages=2000, switch=False)


@pytest.mark.timed(cores=6)
def test_control_a_switch_of_fewer_states_keeps_the_promise(bed):
    stall_of_a_live_stream(bed, stages=200, switch=True)


def test_control_frames_are_counted_under_a_plan_with_shorter_units(bed):
    """On slow cores the controller may choose such a plan. Its output once looked like a hang."""
    arrivals, plan = start_a_chain(bed, stages=2), bed.folder / "plan.toml"
    teams = "[{ shards = [{ nodes = [0, 1] }] }]"
    plan.write_text(f'[[pieces]]\nstages = ["s0", "s1"]\nspan = {FRAME // 4}\nteams = {teams}\n')
    switch = bed.run("switch", "--plan", plan, "--force", seconds=60)
    require(switch.returncode == 0, f"the switch to be made: {switch.stderr}")
    with bed.cluster.source("x") as source:
        source.send(noise(20 * FRAME, 1))
    bed.wait(lambda: len(arrivals) == 20, 10, "the last frame")
