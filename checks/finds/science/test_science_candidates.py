"""With no fault, the trigger loses a burst that follows another in one block of `boxcar`."""

import numpy as np
import pytest
from burst_kit import Trigger

import retune

CHANNELS, TRIALS, SWEEP = 256, 512, 300


def ends_and_sweeps(bed, bursts):
    """Searches powers that hold bursts of one source, each given as its last spectrum, its width and its `snr`."""
    program = retune.Program()
    white = program.stage("whiten", program.input("powers", f"f32[beam=4, channel={CHANNELS}]"), block=256)
    sums = program.stage("dedisperse", white.delayed(TRIALS - 1), trials=TRIALS, highest=620e6, lowest=580e6)
    program.output("scores", program.stage("boxcar", sums.delayed(31), block=256))
    lag = np.linspace(620, 580, CHANNELS) ** -2.0
    delays = np.rint(SWEEP * (lag - lag[0]) / np.ptp(lag)).astype(int) - SWEEP
    powers = np.random.default_rng(0).gamma(64, 1 / 64, (3584, 4, CHANNELS))
    for end, width, snr in bursts:
        powers[end + delays - np.arange(width)[:, None], 1, np.arange(CHANNELS)] += snr / np.sqrt(
            64 * CHANNELS * width
        )
    cluster = bed.start(3)
    cluster.submit(program)
    cluster.feed("powers", powers, close=True)
    return [(it["time"], it["trial"]) for it in Trigger(bed).finish()]


def assert_each_is_found(bed, bursts):
    found = ends_and_sweeps(bed, bursts)
    assert found == [pytest.approx((end, SWEEP), abs=4) for end, _, _ in bursts], f"times and trials: {found}"


@pytest.mark.open_bug("B61")
def test_a_burst_soon_after_a_brighter_one_has_its_own_time_and_dm(bed):
    assert_each_is_found(bed, [(1134, 8, 100), (1261, 4, 60)])


@pytest.mark.open_bug("B61")
def test_each_burst_of_a_bright_train_gives_a_candidate(bed):
    assert_each_is_found(bed, [(1000 + 150 * n, 8, 60 + 10 * n) for n in range(6)])


def test_control_the_two_bursts_are_found_if_they_are_far_apart(bed):
    assert_each_is_found(bed, [(1134, 8, 100), (1261 + 1024, 4, 60)])


def test_control_each_burst_of_a_faint_train_gives_a_candidate(bed):
    assert_each_is_found(bed, [(1000 + 150 * n, 2, 16 + n) for n in range(6)])
