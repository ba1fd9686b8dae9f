"""The reference against a float64 model that is written from the formulas alone and shares no code with it."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest

ROOT = Path(__file__).parents[2]
RETUNE = os.environ.get("RETUNE", ROOT / "target/release/retune")

# A voltage this near to half-way between two integers may round either way, since the reference works in f32.
DOUBT = 2e-4


def unrounded_voltages(samples, gains, taps):
    """[spectrum, antenna, channel], by the defining sum, with no FFT and no folding."""
    channels = gains.shape[1]
    n = np.arange(channels * taps)
    h = np.sinc((n + 0.5) / channels - taps / 2) * np.sin(np.pi * (n + 0.5) / len(n)) ** 2
    h /= np.sqrt(np.sum(h**2))
    waves = np.exp(-2j * np.pi * (np.outer(n, np.arange(channels)) % channels) / channels)
    windows = np.lib.stride_tricks.sliding_window_view(as_complex(samples), len(n), axis=0)[::channels]
    return np.tensordot(windows * h, waves, axes=1) * gains.astype(np.complex128)


def as_complex(pairs):
    return pairs[..., 0].astype(np.float64) + 1j * pairs[..., 1]


def as_pairs(values):
    return np.stack([values.real, values.imag], axis=-1)


def rounded(unrounded, nudge=0.0):
    return np.clip(np.rint(as_pairs(unrounded) + nudge), -127, 127)


def in_doubt(unrounded):
    """[antenna, channel]: whether any spectrum has a voltage that could round either way."""
    return (rounded(unrounded, -DOUBT) != rounded(unrounded, DOUBT)).any(axis=(0, 3))


def detected(voltages, weights, integrate):
    beams = as_pairs(np.einsum("cba,sac->sbc", as_complex(weights), as_complex(voltages))).astype(np.int64)
    powers = (beams**2).sum(axis=-1)[: len(beams) // integrate * integrate]
    return powers.reshape(-1, integrate, *powers.shape[1:]).sum(axis=1).astype(np.float32)


def searched(powers, integrate):
    mean, peaks = powers[0], []
    for power in powers:
        peaks.append(np.sqrt(np.float32(integrate)) * ((power - mean) / np.maximum(mean, 1)).max(axis=1))
        mean = mean + (power - mean) / np.float32(64)
    return np.array(peaks)


@pytest.mark.parametrize("program", ["kestrel", "search"])
@pytest.mark.parametrize(
    "antennas, channels, taps, beams, integrate, gain",
    [
        (24, 64, 8, 10, 16, 0.3),
        (3, 1024, 4, 2, 2, 0.3),
        (37, 8, 5, 33, 7, 1.5),  # Many voltages clip.
        (5, 2, 1, 3, 1, 0.3),
        (1, 1, 3, 1, 4, 0.3),
    ],
)
def test_the_reference_gives_exactly_the_models_outputs(
    tmp_path, program, antennas, channels, taps, beams, integrate, gain
):
    rng = np.random.default_rng(antennas)
    # One sample short of a sixth output.
    length = (6 * integrate + taps - 1) * channels - 1
    samples = rng.integers(-128, 128, (length, antennas, 2), dtype=np.int8)
    weights = rng.integers(-128, 128, (channels, beams, antennas, 2), dtype=np.int8)
    gains = (gain * as_complex(rng.normal(size=(antennas, channels, 2)))).astype(np.complex64)
    # Gains are moved until no rounding is in doubt, so that the comparison needs no tolerance.
    while (doubtful := in_doubt(unrounded := unrounded_voltages(samples, gains, taps))).any():
        gains[doubtful] *= np.complex64(0.99 + 0.01j)

    for name, array in dict(samples=samples, gains=gains, weights=weights).items():
        np.save(tmp_path / name, array)
    defines = dict(antennas=antennas, channels=channels, taps=taps, beams=beams, integrate=integrate)
    defines |= dict(gains="gains.npy", weights="weights.npy")
    command = [RETUNE, "reference", ROOT / f"programs/{program}.toml", "--input", "antennas=samples.npy"]
    command += [f"-D{name}={value}" for name, value in defines.items()]
    outputs = ["beams", "peaks"] if program == "search" else ["beams"]
    subprocess.run(command + [f"--output={name}={name}.npy" for name in outputs], cwd=tmp_path, check=True)

    powers = detected(rounded(unrounded), weights, integrate)
    assert powers.shape == (5, beams, channels)
    for name, expected in zip(outputs, [powers, searched(powers, integrate)]):
        np.testing.assert_array_equal(np.load(tmp_path / f"{name}.npy"), expected, strict=True)
