"""What `bursts` makes of spikes, new gains, uneven pulses, very bright bursts and few powers."""

import numpy as np
import pytest

import retune

CHANNELS, POWERS, TRIAL, SPECTRA = 48, 24, 120, 16_384
ENDS = range(700, SPECTRA - 500, 1024)
SWEEP = 1


def noise(shape=(SPECTRA, CHANNELS), powers=POWERS):
    return np.random.default_rng(0).gamma(powers, 1 / powers, shape)


def with_bursts(profile, snr):
    """The middle of each passes the lowest channel at one of `ENDS`."""
    powers, lag = noise(), np.linspace(800, 600, CHANNELS) ** -2.0
    times = np.arange(len(profile))[:, None] - len(profile) // 2
    times = times - np.rint(TRIAL * (lag[-1] - lag) / np.ptp(lag)).astype(int)
    height = snr / np.sqrt(POWERS * CHANNELS * profile @ profile)
    for end in ENDS:
        powers[end + times, np.arange(CHANNELS)] += height * profile[:, None]
    return powers


def sweeps(powers):
    """The middle and the `snr` of each sweep that the trigger would print."""
    program = retune.Program()
    stream = program.input("x", f"f32[beam=1, channel={powers.shape[1]}]")
    program.output("y", program.stage("bursts", stream, trials=150, highest=800e6, lowest=600e6))
    windows = program.run(x=powers[:, None].astype("f4"), threads=1)["y"][:, 0, 0]
    return [
        (256 * (index + 1) + time - width / 2, snr)
        for index, slots in enumerate(windows)
        for kind, snr, time, _, width in slots
        if kind == SWEEP and snr >= 8 and -384 <= time < -128
    ]


def assert_has_the_bursts(powers, snr):
    expected = [(pytest.approx(end, abs=8), pytest.approx(snr, rel=0.25)) for end in ENDS]
    assert sweeps(powers) == expected


def test_a_spike_on_a_bursts_track_is_no_part_of_its_snr():
    powers = with_bursts(np.ones(4), 30)
    powers[ENDS, -1] = 1e6
    assert_has_the_bursts(powers, 30)


def test_a_new_gain_for_each_channel_leaves_a_wide_burst_its_snr():
    powers, random = with_bursts(np.ones(30), 25), np.random.default_rng(1)
    for end in ENDS:
        powers[end - 200 :] *= random.uniform(0.8, 1.25, CHANNELS)
    assert_has_the_bursts(powers, 25)


def test_the_wings_of_a_very_bright_burst_are_no_bursts():
    assert_has_the_bursts(with_bursts(np.exp(-0.5 * (np.arange(-60, 61) / 10) ** 2), 30_000), 30_000)


def test_an_undispersed_pulse_with_an_uneven_spectrum_is_no_sweep():
    """Its upper three quarters are just as significant as the whole band, so the rough search may pick either."""
    powers = noise((4 * SPECTRA, CHANNELS))
    for start in range(300, len(powers), 1024):
        powers[start : start + 5] += np.where(np.arange(CHANNELS) < 36, 4, 4 * 0.464)
    assert sweeps(powers) == []


@pytest.mark.parametrize("channels", [4, 64])
def test_noise_in_four_live_channels_of_one_power_each_is_no_burst(channels):
    powers = np.zeros((8 * SPECTRA, channels))
    powers[:, :: channels // 4] = noise((len(powers), 4), powers=1)
    assert sweeps(powers) == []
