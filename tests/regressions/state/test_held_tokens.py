"""A switch does not stall a program that holds many tokens for one long firing."""

import numpy as np
import pytest

import retune
from gaps import HERE, TimedReader, assert_no_stall

FRAMES_A_SECOND = 20


def run_bandpass(bed, first, targets):
    cluster = bed.start(4, memory="200MiB", disk="2GiB")
    cluster.submit(retune.Program.load(HERE / "programs/bandpass.toml"), tune=False, layout=first, fixed_tables=True)
    frame = np.random.default_rng(0).integers(-20, 20, (65536, 64, 2), np.int8)
    bed.keep_feeding(frame, FRAMES_A_SECOND, input="antennas")
    beams = TimedReader(cluster, "beams", 1 / FRAMES_A_SECOND, len(frame))
    bandpass = TimedReader(cluster, "bandpass", 100 / FRAMES_A_SECOND, 100 * len(frame))
    assert_no_stall(bed, [beams, bandpass], targets, every=2.3, seconds=40, warm_up=0)


@pytest.mark.timed
@pytest.mark.open_bug("G14", timing=True)
def test_switches_do_not_stall_a_program_with_held_tokens(bed):
    """The load takes about half the cores under the slower plan. The forecast for it is too gloomy, so it is forced."""
    run_bandpass(bed, "unfused", [["--layout", "corner-turn"], ["--layout", "unfused", "--force"]])


@pytest.mark.timed
@pytest.mark.open_bug("G14", timing=True)
def test_control_held_tokens_flow_when_unfused(bed):
    run_bandpass(bed, "unfused", [])


@pytest.mark.timed
@pytest.mark.open_bug("G14", timing=True)
def test_control_held_tokens_flow_under_the_corner_turn(bed):
    run_bandpass(bed, "corner-turn", [])
