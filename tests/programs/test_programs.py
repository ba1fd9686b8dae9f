"""The example programs: against NumPy and SciPy, and then on a cluster through switches and a kill."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from scipy import signal

import retune

PROGRAMS = Path(__file__).parents[2] / "programs"
ARRAY = {"antennas": 6, "channels": 32, "taps": 4, "integrate": 64}


def load(name, **defines):
    return retune.Program.load(PROGRAMS / f"{name}.toml", **defines)


def both_ways(program, **inputs):
    plain, compiled = program.reference(**inputs), program.run(threads=3, **inputs)
    for name in plain:
        assert plain[name].tobytes() == compiled[name].tobytes()
    return plain


def broadcast(samples):
    """Three tones, one in each band of the equaliser."""
    seconds = np.arange(samples) / 960e3
    sound = sum(0.2 * np.sin(2 * np.pi * pitch * seconds) for pitch in (300, 5000, 13000))
    return np.exp(2j * np.pi * 75e3 * np.cumsum(sound) / 960e3).astype(np.complex64)


def music(samples, dtype):
    return (np.random.default_rng(1).normal(size=(samples, 2)) * 3000).astype(dtype)


def antennas(samples):
    """Noise, with a transmitter in channel 8 of antenna 0, and nothing at all from antenna 5."""
    noise = np.random.default_rng(2).normal(size=(samples, 6, 2)) * 20
    phase = np.pi / 2 * np.arange(samples)
    noise[:, 0] += 30 * np.stack([np.cos(phase), np.sin(phase)], axis=-1)
    noise[:, 5] = 0
    return noise.round().clip(-127, 127).astype(np.int8)


def as_complex(pairs):
    return pairs[..., 0] + 1j * pairs[..., 1]


def spectra(samples, channels=32, taps=4):
    """The polyphase filter bank of docs/arithmetic.md, as [output, spectrum, antenna, channel]."""
    n = np.arange(channels * taps) + 0.5
    window = np.sinc(n / channels - taps / 2) * np.sin(np.pi * n / n.size) ** 2
    windows = np.lib.stride_tricks.sliding_window_view(as_complex(samples), n.size, axis=0)[::channels]
    folded = (windows * window / np.linalg.norm(window)).reshape(len(windows), -1, taps, channels).sum(axis=2)
    return np.fft.fft(folded)[: len(windows) // 64 * 64].reshape(-1, 64, 6, channels)


def quantised(voltages):
    return voltages.real.round().clip(-127, 127) + 1j * voltages.imag.round().clip(-127, 127)


def assert_equal_but_for_roundings(got, expected):
    """Now and then f32 and f64 round a voltage to different integers. All else is exact."""
    assert got.shape == expected.shape
    assert np.mean(got == expected) > 0.98
    assert np.abs(got - expected).max() < 0.01 * np.abs(expected).max()


def test_fm_receiver():
    program, radio = load("fm"), broadcast(100_000)
    audio = both_ways(program, radio=radio)["audio"]

    def filtered(x, stage):
        return signal.convolve(x, program.table(f"{stage}.coefficients").astype(float), "valid")

    station = filtered(radio, "station")[::4]
    sound = filtered(np.angle(station[1:] * station[:-1].conj()) * 240e3 / (2 * np.pi * 75e3), "sound")[::5]
    expected = 1.5 * filtered(sound, "bass") + filtered(sound, "middle") + 0.5 * filtered(sound, "treble")
    np.testing.assert_allclose(audio, expected, atol=2e-6)

    volumes = np.abs(np.fft.rfft(audio[:4800])) / 2400 / 0.2
    np.testing.assert_allclose(volumes[[30, 500, 1300]], [1.5, 1.0, 0.5], atol=0.05)


def test_rate_converter():
    program, disc = load("resample"), music(20_000, np.int16)
    video = both_ways(program, disc=disc)["video"]
    taps = program.table("resample.coefficients").astype(float)
    # The first output is the first that needs no sample from before the start.
    padded = np.concatenate([np.zeros(-(len(taps) - 1) % 147), taps])
    expected = signal.upfirdn(padded, disc, 160, 147, axis=0)[(len(padded) - 1) // 147 :][: len(video)]
    assert len(video) == 160 * ((20_000 - 163) // 147 + 1)
    error = video - expected
    assert np.abs(error).max() < 1.51
    assert abs(error.mean()) < 0.02
    assert error.var() == pytest.approx(1 / 12 + 1 / 6, rel=0.05)


def test_reverb():
    dry, delay, feedback, damping = music(5000, np.float32), 37, 0.6, 0.3
    wet = both_ways(load("reverb", delay=delay), dry=dry)["wet"]
    poles = np.zeros(delay + 1)
    poles[[0, 1, delay]] = 1, -damping, -feedback * (1 - damping)
    np.testing.assert_allclose(wet, signal.lfilter([1, -damping], poles, dry, axis=0), atol=0.01)


def test_spectral_kurtosis():
    program, samples = load("kurtosis", beams=4, **ARRAY), antennas(21_000)
    made = both_ways(program, antennas=samples)

    voltages = spectra(samples)
    power = np.abs(voltages) ** 2
    with np.errstate(invalid="ignore"):
        kurtosis = 65 / 63 * (64 * (power**2).sum(axis=1) / power.sum(axis=1) ** 2 - 1)
    flags = ~(np.abs(kurtosis - 1) <= 3 * 2 / 8)
    np.testing.assert_array_equal(made["flags"], flags)
    assert flags[:, 0, 8].all() and flags[:, 5].all() and flags[:, 1:5].mean() < 0.03

    beams = np.einsum(
        "cba,ksac->ksbc", as_complex(program.table("weights")), quantised(voltages * ~flags[:, None])
    )
    assert_equal_but_for_roundings(
        made["beams"], (beams.real**2 + beams.imag**2).sum(axis=1).astype(np.float32)
    )


def test_fx_correlator():
    samples = antennas(21_000)
    visibilities = both_ways(load("correlator", **ARRAY), antennas=samples)["visibilities"]
    voltages = quantised(spectra(samples))
    products = np.einsum("ksac,ksbc->kabc", voltages, voltages.conj())
    assert_equal_but_for_roundings(as_complex(visibilities), products[:, *np.tril_indices(6)])


DELAYS = np.outer(np.linspace(-1, 1, 6), [0, 300, 1e-4, 0, 0, 0, 0, 5, 1e-3, 1e-10, 0, 0, 0])
"""Each coarse delay takes dozens of steps."""
CASES = {
    "fm": ({}, lambda: broadcast(2_400_000)),
    "resample": ({}, lambda: music(1_500_000, np.int16)),
    "echo": ({}, lambda: music(2_400_000, np.float32)),
    "reverb": ({}, lambda: music(2_400_000, np.float32)),
    "kurtosis": ({"beams": 4, **ARRAY}, lambda: antennas(2_400_000)),
    "stokes": ({"beams": 4, **ARRAY}, lambda: antennas(2_400_000).reshape(-1, 6, 2, 2)),
    "tracking": ({"beams": 4, "delays": DELAYS, **ARRAY}, lambda: antennas(2_400_000)),
    "correlator": (ARRAY, lambda: antennas(2_400_000)),
    "pulsar": ({"dm": 2, "points": 8192, "period": 1e-3, "seconds": 0.01}, lambda: antennas(250_000).reshape(-1, 2, 2)),
}


@pytest.mark.parametrize("name", CASES)
def test_through_switches_and_a_kill(cluster, name):
    program, tokens = load(name, **CASES[name][0]), CASES[name][1]()
    [input] = program.inputs
    cluster.submit(program)

    def kill_a_busy_node():
        nodes = cluster.status()["nodes"]
        cluster.kill(max(nodes, key=lambda node: tuple(node["usage"]["busy"].values()))["name"])

    def switch():
        epochs.append(cluster.switch())

    epochs, events = [], [cluster.status, switch, kill_a_busy_node, switch, cluster.restart, switch]
    with ThreadPoolExecutor() as pool:
        try:
            reading = {output: pool.submit(cluster.read(output).all) for output in program.outputs}
            source = cluster.source(input)
            # Each event meets input that is still on its way.
            for piece, event in zip(np.array_split(tokens, len(events)), events, strict=True):
                source.send(piece)
                event()
            source.close()
            expected = program.reference(**{input: tokens})
            for output, array in expected.items():
                assert reading[output].result(timeout=120).tobytes() == array.tobytes()
        finally:
            cluster.stop(discard_unread=True)
    assert len(set(epochs)) == 3
