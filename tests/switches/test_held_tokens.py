"""A switch does not stall a program that holds many tokens for one long firing."""

import numpy as np
import pytest

import retune
from gaps import HERE, TimedReader, assert_no_stall, processor_seconds
from testbed import comes_within, require

MAX_FRAMES_A_SECOND = 20
# Of what the first plan sustains. A gap in `bandpass` is the time for 100 frames, so any overload looks like a stall.
LOAD = 0.6
FRAMES_A_BANDPASS = 100
# The forecast for the slower plan is too gloomy, so it is forced.
SWITCHES = [["--layout", "corner-turn"], ["--layout", "unfused", "--force"]]


def sustained_rate(source, frame, beams):
    """Sends one bandpass of frames at once, and times the beams once the first have warmed the nodes up."""
    for _ in range(FRAMES_A_BANDPASS):
        source.send(frame)
    # The channelizer peeks into the next frame.
    require(comes_within(lambda: beams.tokens >= FRAMES_A_BANDPASS - 1, 60), "output to flow")
    (start, first), (end, last) = beams.arrivals[len(beams.arrivals) // 3], beams.arrivals[-1]
    return (last - first) / (end - start)


def run_bandpass(bed, first, targets):
    """Returns the processor time for a frame, which `tests/large/test_cost_of_bandpass.py` judges."""
    cluster = bed.start(4, memory="200MiB", disk="2GiB")
    cluster.submit(retune.Program.load(HERE / "programs/bandpass.toml"), tune=False, layout=first, fixed_tables=True)
    frame = np.random.default_rng(0).integers(-20, 20, (65536, 64, 2), np.int8)
    source = cluster.source("antennas")
    beams = TimedReader(cluster, "beams", None, len(frame))
    bandpass = TimedReader(cluster, "bandpass", None, FRAMES_A_BANDPASS * len(frame))
    rate = min(MAX_FRAMES_A_SECOND, LOAD * sustained_rate(source, frame, beams))
    print(f"{rate:.1f} frames a second")
    beams.spacing, bandpass.spacing = 1 / rate, FRAMES_A_BANDPASS / rate
    bed.keep_feeding(frame, rate, source=source)
    seconds, frames = processor_seconds(bed), beams.tokens
    assert_no_stall(bed, [beams, bandpass], targets, every=2.3, seconds=40, warm_up=0)
    return sum(processor_seconds(bed) - seconds) / (beams.tokens - frames)


@pytest.mark.timed(cores=6)
def test_switches_do_not_stall_a_program_with_held_tokens(bed):
    run_bandpass(bed, "unfused", SWITCHES)


@pytest.mark.timed(cores=6)
def test_control_held_tokens_flow_when_unfused(bed):
    run_bandpass(bed, "unfused", [])


@pytest.mark.timed(cores=6)
def test_control_held_tokens_flow_under_the_corner_turn(bed):
    run_bandpass(bed, "corner-turn", [])
