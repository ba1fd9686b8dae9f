"""`calibrate` sets gains that spoil the beam: on an array that follows the sky, and for an antenna that is off target."""

import numpy as np
import pytest
from science_kit import PROGRAMS
from testbed import Call, Reader, eventually, require

import retune
from retune.tracking import Tracker

ANTENNAS, CHANNELS, TAPS, INTEGRATE, RATE, FREQUENCY = 12, 16, 4, 256, 50e3, 300e6
PIECE = 1 << 16
PLACES = np.array([5_109_360.0, 2_006_852.0, -3_238_948.0]) + np.random.default_rng(0).uniform(
    -1500, 1500, (ANTENNAS, 3)
)
OBSERVATION = dict(start="2024-05-06T02:00:00Z", sample_rate=RATE, frequency=FREQUENCY)


def power_after_over_before(bed, seconds):
    """The receivers are perfect, so calibration should change nothing. It begins so many seconds into the stream."""
    array = Tracker(PLACES, 294.85, -63.71, **OBSERVATION)
    delays, rng = array.delays(), np.random.default_rng(1)
    filter_bank = dict(channels=CHANNELS, taps=TAPS, max_delay=array.max_delay, delays=delays)
    tables = dict(
        weights=array.weights(294.85, -63.71, CHANNELS), antennas=ANTENNAS, beams=1, integrate=INTEGRATE
    )
    program = retune.Program.load(PROGRAMS / "tracking.toml", **OBSERVATION, **filter_bank, **tables)

    def send():
        """The band is so narrow that a delay is only a phase."""
        times = source.position + np.arange(PIECE) - delays[0, 0]
        turns = np.polynomial.polynomial.polyval(times, delays[:, 7:].T).T
        star = rng.normal(0, 10, (PIECE, 1, 2)) @ [1, 1j] * np.exp(-2j * np.pi * turns)
        samples = np.stack([star.real, star.imag], axis=-1) + rng.normal(0, 10, (PIECE, ANTENNAS, 2))
        source.send(np.rint(samples).astype(np.int8), timeout=30)
        source.flush(timeout=30)

    cluster = bed.start(3)
    cluster.submit(program, lead=0.5)
    reading, source = Call(cluster.read("beams").all), cluster.source("antennas")
    while source.position < seconds * RATE:
        send()
    solving = Call(retune.calibrate, cluster, program.inputs["antennas"], integrate=1024, **filter_bank)
    eventually(lambda: solving.ends_within(0) or "calibration" in str(cluster.status()), 10)
    for _ in range(150):
        if solving.ends_within(0.2):
            break
        send()
    require(solving.ends_within(0), "the calibration to end")
    if solving.refused:
        return 1  # A refusal would be sound.
    _, position = solving.result()
    while source.position < position + 2 * PIECE:
        send()
    source.close()
    require(reading.ends_within(30), "all beams")
    powers = reading.result().mean(axis=(1, 2))
    return powers[-8:].mean() / powers[:8].mean()


@pytest.mark.open_bug("A60")
def test_calibrating_a_tracking_array_keeps_the_source_in_its_beam(bed):
    kept = power_after_over_before(bed, seconds=30)
    assert kept > 0.9, f"the beam has {kept:.0%} of the power that it had before the calibration"


def test_control_a_calibration_that_begins_at_sample_0_keeps_it(bed):
    assert power_after_over_before(bed, seconds=0) > 0.9


def gain_of_a_weak_antenna(bed, star):
    """All receivers have the same noise. Antenna 5 gets a tenth of the star's voltage, as if it were off target."""
    rng, sizes = np.random.default_rng(1), dict(channels=CHANNELS, taps=TAPS)
    strength = np.where(np.arange(ANTENNAS) == 5, 0.1, 1)[:, None]
    samples = strength * rng.normal(0, star, (PIECE, 1, 2)) + rng.normal(0, 8, (PIECE, ANTENNAS, 2))
    program = retune.Program.load(PROGRAMS / "kestrel.toml", antennas=ANTENNAS, beams=1, **sizes)
    cluster = bed.start(3)
    cluster.submit(program, lead=0.5)
    Reader(cluster, "beams")
    bed.keep_feeding(np.rint(samples).clip(-127, 127).astype(np.int8), times_a_second=5, input="antennas")
    solving = Call(retune.calibrate, cluster, program.inputs["antennas"], integrate=4096, **sizes)
    require(solving.ends_within(45), "the calibration to end")
    return np.abs(solving.result()[0][5])


@pytest.mark.open_bug("A72")
def test_an_antenna_that_sees_a_tenth_of_a_bright_source_gets_no_gain(bed):
    gains = gain_of_a_weak_antenna(bed, star=24)
    assert not gains.any(), f"its median gain is {np.median(gains):.1f}"


def test_control_an_antenna_that_sees_a_tenth_of_a_faint_source_gets_no_gain(bed):
    assert not gain_of_a_weak_antenna(bed, star=6).any()
