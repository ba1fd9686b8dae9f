"""A simulated source stays in its beam for an hour. The simulation uses textbook formulas, and no astropy."""

from pathlib import Path

import numpy as np
import pytest

import retune
from retune.tracking import Tracker

PROGRAM = Path(__file__).parents[2] / "programs/tracking.toml"
START, START_DAYS = "2024-05-06T02:00:00Z", 8891.5 + 2 / 24
"""The second is counted from noon on 2000-01-01."""
RA, DEC, FREQUENCY, ANTENNAS, CHANNELS = 294.85, -63.71, 300e6, 12, 256
SIZES = dict(antennas=ANTENNAS, channels=CHANNELS, taps=4, beams=1, integrate=96)
ARCSECOND = np.pi / 648_000
SITE = np.array([5_109_360.0, 2_006_852.0, -3_238_948.0])
PLACES = SITE + np.random.default_rng(0).uniform(-1500, 1500, (ANTENNAS, 3))


def turned(vector, axis, angle):
    """Its coordinates once the frame has been turned about an axis."""
    first, second, result = (axis + 1) % 3, (axis + 2) % 3, list(vector)
    result[first] = np.cos(angle) * vector[first] + np.sin(angle) * vector[second]
    result[second] = np.cos(angle) * vector[second] - np.sin(angle) * vector[first]
    return result


def lags(seconds, ra=RA, dec=DEC):
    """[time, antenna]: aberration, precession, nutation and sidereal time, good to about an arcsecond."""
    days = START_DAYS + np.atleast_1d(seconds) / 86400
    centuries, (ra, dec) = START_DAYS / 36525, np.radians([ra, dec])
    sun, node = np.radians([280.4665 + 36000.7698 * centuries, 125.0445 - 1934.1363 * centuries])
    anomaly, tilt = np.radians([357.529 + 35999.05 * centuries, 23.43929 - 0.013 * centuries])
    longitude = sun + np.radians(1.915) * np.sin(anomaly)
    velocity = turned([np.sin(longitude), -np.cos(longitude), 0.0], 0, -tilt)
    ray = np.array([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)])
    ray += 20.4955 * ARCSECOND * np.array(velocity)
    ray /= np.linalg.norm(ray)
    swing, nod = 2306.22 * centuries * ARCSECOND, 2004.31 * centuries * ARCSECOND
    along = (-17.2 * np.sin(node) - 1.32 * np.sin(2 * sun)) * ARCSECOND
    across = (9.2 * np.cos(node) + 0.57 * np.cos(2 * sun)) * ARCSECOND
    sidereal = np.radians(280.46061837 + 360.98564736629 * days) + along * np.cos(tilt)
    for axis, angle in (2, -swing), (1, nod), (2, -swing), (0, tilt), (2, -along), (0, -tilt - across):
        ray = turned(ray, axis, angle)
    ray = np.stack(np.broadcast_arrays(*turned(ray, 2, sidereal)), axis=-1)
    return -ray @ (PLACES - PLACES.mean(axis=0)).T / 299_792_458


def tracker(sample_rate, **options):
    return Tracker(PLACES, RA, DEC, start=START, sample_rate=sample_rate, frequency=FREQUENCY, **options)


def noise(count):
    return np.random.default_rng(count).normal(0, 18, (count, 2)) @ [1, 1j]


def received(wave, lags, sample_rate):
    """What each antenna samples of a wave that is so short that its lags stand still."""
    frequencies = FREQUENCY + np.fft.fftfreq(len(wave), 1 / sample_rate)
    return np.fft.ifft(np.fft.fft(wave)[:, None] * np.exp(-2j * np.pi * frequencies[:, None] * lags), axis=0)


def power(voltages, array, delays, weights):
    """Of the beam in each output."""
    program = retune.Program.load(PROGRAM, **SIZES, max_delay=array.max_delay, delays=delays, weights=weights)
    samples = np.rint(np.stack([voltages.real, voltages.imag], axis=-1)).astype(np.int8)
    return program.run(antennas=samples, threads=2)["beams"].sum(axis=(1, 2))


def ideal(wave, array):
    """With the wave at every antenna at once."""
    everywhere = wave[:, None].repeat(ANTENNAS, axis=1)
    return power(everywhere, array, np.zeros((ANTENNAS, 13)), array.weights(RA, DEC, CHANNELS))


def test_a_wide_band_stays_in_the_beam_at_every_moment_of_an_hour():
    """An hour at this rate is too many samples, so one table is tried on a short stretch every five minutes."""
    rate, wave = 39.0625e6, noise(1 << 15)
    array = tracker(rate)
    table, weights, best = array.delays(), array.weights(RA, DEC, CHANNELS), ideal(wave, array)
    assert np.ptp(lags([0, 3600]), axis=0).max() * rate > 10, "coarse delays would not change"
    fractions = []
    for seconds in range(0, 3601, 300):
        later = table - np.eye(13)[0] * seconds * rate
        fractions.append(power(received(wave, lags(seconds), rate), array, later, weights) / best)
    print(f"from {np.min(fractions):.4f} to {np.max(fractions):.4f} of the ideal power")
    assert 0.99 < np.min(fractions) and np.max(fractions) < 1.01
    assert power(received(wave, lags(3600), rate), array, table, weights) / best < 0.3


def test_a_narrow_band_stays_in_the_beam_through_an_unbroken_hour():
    rate = 500.0
    wave, array = noise(int(3650 * rate)), tracker(rate)
    # Delays are a thousandth of a sample here, so the phase is all that matters.
    voltages = wave[:, None] * np.exp(-2j * np.pi * FREQUENCY * lags(np.arange(len(wave)) / rate))
    table, weights, best = array.delays(0, 3650), array.weights(RA, DEC, CHANNELS), ideal(wave, array)
    fractions = power(voltages, array, table, weights) / best
    print(f"from {fractions.min():.4f} to {fractions.max():.4f} of the ideal power")
    assert len(fractions) * 96 * CHANNELS / rate > 3600 and fractions.min() > 0.99


def test_weights_point_a_beam_away_from_the_phase_centre():
    rate, wave, place = 39.0625e6, noise(1 << 15), (RA + 0.3, DEC - 0.2)
    array, at = tracker(rate), int(1800 * rate)
    voltages, table = received(wave, lags(1800, *place), rate), array.delays() - np.eye(13)[0] * at
    assert power(voltages, array, table, array.weights(*place, CHANNELS, at)) / ideal(wave, array) > 0.99
    assert power(voltages, array, table, array.weights(RA, DEC, CHANNELS, at)) / ideal(wave, array) < 0.5


def test_real_samples_behind_unequal_cables_are_followed_too():
    rate, cables = 80e6, np.linspace(0, 1e-6, ANTENNAS)
    array, wave = tracker(rate, samples="real", cables=cables), noise(1 << 16).real
    frequencies = FREQUENCY - rate / 4 + np.fft.rfftfreq(len(wave), 1 / rate)

    def beam(lags, delays):
        spectra = np.fft.rfft(wave)[:, None] * np.exp(-2j * np.pi * frequencies[:, None] * lags)
        program = retune.Program()
        stream = program.input("antennas", f"i8[antenna={ANTENNAS}]")
        options = dict(channels=CHANNELS, taps=4, max_delay=array.max_delay, delays=delays)
        program.output("spectra", program.stage("channelize", stream, **options))
        samples = np.rint(np.fft.irfft(spectra, axis=0)).astype(np.int8)
        return (np.abs(program.run(antennas=samples)["spectra"].sum(axis=1)) ** 2).sum()

    assert beam(lags(0) + cables, array.delays()) / beam(np.zeros(ANTENNAS), np.zeros((ANTENNAS, 13))) > 0.99


def test_a_table_that_would_be_wrong_is_refused():
    with pytest.raises(ValueError, match="several shorter tables"):
        tracker(39.0625e6).delays(seconds=86400)


@pytest.mark.parametrize("sideband", ["upper", "lower"])
def test_gains_point_a_channelised_input_at_the_source(sideband):
    band, channels = retune.Band(FREQUENCY, 40e6, sideband, "rising"), 16
    array = Tracker(PLACES, RA, DEC, start=START, sample_rate=2.5e6, band=band)
    place, at = (RA + 0.3, DEC - 0.2), int(1800 * 2.5e6)
    voltages = np.exp(-2j * np.pi * np.linspace(281.25e6, 318.75e6, channels) * lags(1800, *place).T)
    voltages = voltages if sideband == "upper" else voltages.conj()
    weights = (array.weights(*place, channels, at)[:, 0] @ [1, 1j]).T
    assert np.abs((voltages * array.gains(channels, at) * weights / np.abs(weights)).mean(axis=0)).min() > 0.99
    with pytest.raises(ValueError, match="use `gains`"):
        array.delays()


def test_delays_follow_packed_real_samples_of_a_lower_sideband():
    rate, band, wave = 400e6, retune.Band(FREQUENCY, 200e6, "lower"), noise(1 << 16).real
    array = Tracker(PLACES, RA, DEC, start=START, sample_rate=rate / 2, band=band, samples="real", samples_per_token=2)
    # In the second Nyquist zone, the samples show the sky's negative frequencies.
    turns = (np.fft.rfftfreq(len(wave), 1 / rate) - rate)[:, None] * lags(0)
    voltages = np.fft.irfft(np.fft.rfft(wave)[:, None] * np.exp(-2j * np.pi * turns), axis=0)
    codes = (voltages / 7).round().clip(-8, 7).astype(np.int8).view(np.uint8) & 15
    program = retune.Program()
    samples = program.stage("unpack", program.input("x", f"u8[antenna={ANTENNAS}]"), bits=4)
    tracking = dict(max_delay=array.max_delay, delays=array.delays(seconds=600))
    program.output("y", program.stage("channelize", samples, channels=CHANNELS, taps=4, **tracking))
    spectra = program.run(x=codes[::2] << 4 | codes[1::2])["y"]
    assert np.mean(np.abs(spectra.mean(axis=1)) ** 2) / np.mean(np.abs(spectra) ** 2) > 0.97
