"""tracking.toml replaces itself, with the delays that `Tracker` makes for the position of the replacement."""

import os
from pathlib import Path

import numpy as np
import pytest
from testbed import Call, require

import retune
from retune.tracking import Tracker

PROGRAM = Path(os.environ["RETUNE_PROJECT"]) / "programs/tracking.toml"
RA, DEC, ANTENNAS, CHANNELS, INTEGRATE = 294.85, -63.71, 12, 256, 16
STEP = CHANNELS * INTEGRATE
# A narrow band, so that minutes of the sky take few samples.
OBSERVATION = dict(start="2024-05-06T02:00:00Z", sample_rate=500.0, frequency=300e6)
SITE = np.array([5_109_360.0, 2_006_852.0, -3_238_948.0])
PLACES = SITE + np.random.default_rng(0).uniform(-1500, 1500, (ANTENNAS, 3))


def source_at_the_phase_centre(array, count):
    table = array.delays()
    turns = np.polynomial.polynomial.polyval(np.arange(count) - table[0, 0], table[:, 7:].T).T
    wave = np.random.default_rng(0).normal(0, 18, (count, 2)) @ [1, 1j]
    voltages = wave[:, None] * np.exp(-2j * np.pi * turns)
    return np.rint(np.stack([voltages.real, voltages.imag], axis=-1)).astype(np.int8)


def follow_through_a_replacement(bed, at):
    array = Tracker(PLACES, RA, DEC, **OBSERVATION)

    def scan(position):
        sizes = dict(antennas=ANTENNAS, channels=CHANNELS, taps=4, beams=1, integrate=INTEGRATE)
        tables = dict(delays=array.delays(at=position), weights=array.weights(RA, DEC, CHANNELS, at=position))
        return retune.Program.load(PROGRAM, **OBSERVATION, **sizes, max_delay=array.max_delay, **tables)

    samples = source_at_the_phase_centre(array, at + 11 * STEP)
    unbroken = scan(0).reference(antennas=samples)["beams"].sum(axis=(1, 2))
    require(unbroken.min() > 0.8 * unbroken.max(), "an unbroken run to keep the source in its beam")

    cluster = bed.start(3)
    cluster.submit(scan(0))
    cluster.replace(scan(at), "scan2", at=at)
    old, new = Call(cluster.read("beams").all), Call(cluster.read("scan2.beams").all)
    cluster.feed("antennas", samples, close=True)
    require(old.ends_within(60) and new.ends_within(60), "both outputs to end")
    share = new.result().sum() / unbroken[at // STEP :].sum()
    seconds = at / OBSERVATION["sample_rate"]
    assert share > 0.99, (
        f"a replacement {seconds:.0f} s into the run has {share:.0%} of the unbroken run's power"
    )


@pytest.mark.open_bug("A60")
def test_a_replacement_keeps_the_source_in_its_beam(bed):
    follow_through_a_replacement(bed, at=8 * STEP)


def test_control_a_replacement_at_position_zero_keeps_the_source_in_its_beam(bed):
    follow_through_a_replacement(bed, at=0)
