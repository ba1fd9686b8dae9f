"""`fft` and `ifft` against NumPy, and the pulsar program against a pulse that was dispersed by the law of delays."""

import subprocess

import numpy as np
import pytest
from test_general_stages import PROGRAMS, RETUNE, pairs, reference

TYPES = {"cf32": np.complex64, "f32": np.float32, "i16": np.int16, "ci8": np.int8}


def write_program(folder, kind, token, arguments=""):
    lines = [f"inputs.x = '{token}'", f"stages.{kind} = {{ from = 'x'{arguments} }}", f"outputs.y = '{kind}'"]
    (folder / "program.toml").write_text("\n".join(lines))
    return folder / "program.toml"


@pytest.mark.parametrize("kind", ["fft", "ifft"])
@pytest.mark.parametrize(
    "elem, shape, axis",
    [
        ("cf32", (5, 1), None),
        ("cf32", (5, 3, 2), None),
        ("f32", (40, 64), None),
        ("i16", (3, 2, 1024, 19), "b"),
        ("ci8", (2, 65536, 2), "a"),
        ("cf32", (1, 1 << 22), None),
    ],
)
def test_against_numpy(tmp_path, kind, elem, shape, axis):
    rng = np.random.default_rng(1)
    x = rng.integers(-100, 100, shape) + (1j * rng.integers(-100, 100, shape) if elem[0] == "c" else 0)
    token = f"{elem}[{', '.join(f'{name}={len}' for name, len in zip('abc', shape[1:], strict=False))}]"
    program = write_program(tmp_path, kind, token, f", axis = '{axis}'" if axis else "")
    got = reference(
        tmp_path, program, {"x": pairs(x, np.int8) if elem == "ci8" else x.astype(TYPES[elem])}, "y"
    )
    expected = getattr(np.fft, kind)(x, axis=" abc".index(axis) if axis else -1)
    assert (got.dtype, got.shape) == (np.complex64, shape)
    size = np.sqrt(np.mean(np.abs(expected) ** 2))
    assert np.sqrt(np.mean(np.abs(got - expected) ** 2)) < 3e-7 * size
    assert np.abs(got - expected).max() < 3e-5 * size


def test_a_nan_spoils_only_its_own_transform_and_comes_out_as_the_one_nan(tmp_path):
    x = np.ones((1, 3, 512), np.complex64)
    x.view(np.uint32)[0, 1, 77] = 0xFFC12345
    got = reference(tmp_path, write_program(tmp_path, "fft", "cf32[a=3, b=512]"), {"x": x}, "y")
    assert set(got[0, 1].view(np.uint32)) == {0x7FC00000}
    assert (got[0, ::2] == 512 * (np.arange(512) == 0)).all()


@pytest.mark.parametrize(
    "token, arguments, words",
    [
        ("cf32", "", "first `stack` the tokens"),
        ("cf32[a=1000]", "", "give it 512"),
        ("cf32[a=8388608]", "", "up to 4194304 points"),
        ("cf64[a=8]", "", "would round"),
        ("cf32[sample=8]", ", axis = 'sampel'", "no axis `sampel`"),
    ],
)
def test_mistakes_are_explained(tmp_path, token, arguments, words):
    program = write_program(tmp_path, "fft", token, arguments)
    checked = subprocess.run([RETUNE, "check", program], capture_output=True, text=True)
    assert checked.returncode == 1 and words in " ".join(checked.stderr.replace("│", "").split())


RATE, FREQUENCY, DM, TURN, BINS, PHASE = 4e6, 400e6, 5.0, 8000.5, 200, 0.3025


def dispersed_pulses(samples):
    """Bursts of noise, half a bin long, in weaker noise. The band's sweep is longer than their period."""
    rng = np.random.default_rng(3)
    is_on = np.abs(np.arange(samples) / TURN % 1 - PHASE) < 0.25 / BINS
    pulses, noise = rng.normal(size=(2, samples, 2, 2)).view(complex)[..., 0]
    offsets = np.fft.fftshift(np.fft.fftfreq(samples, 1 / RATE))
    delays = 4.148808e15 * DM * ((FREQUENCY + offsets) ** -2 - FREQUENCY**-2)
    assert (delays[0] - delays[-1]) * RATE > TURN
    turns = np.fft.ifftshift(-np.cumsum(delays) * RATE / samples)
    spectrum = np.fft.fft(60 * pulses * is_on[:, None], axis=0) * np.exp(2j * np.pi * turns)[:, None]
    return pairs((np.fft.ifft(spectrum, axis=0) + 10 * noise).round(), np.int8)


def test_the_pulsar_program_recovers_a_dispersed_pulse(tmp_path):
    def profiles(dm):
        defines = dict(sample_rate=RATE, frequency=FREQUENCY, dm=dm, period=TURN / RATE, bins=BINS)
        words = [f"-D{name}={value}" for name, value in (defines | dict(seconds=0.1, points=65536)).items()]
        return reference(tmp_path, PROGRAMS / "pulsar.toml", inputs, "profiles", *words)

    inputs, peak = {"voltages": dispersed_pulses(1 << 20)}, int(PHASE * BINS)
    found = profiles(DM)
    assert found.shape == (2, BINS)
    # Each of the four parts of a sample has a variance of 10² from the noise, and of 60² in half of one bin.
    np.testing.assert_allclose(found[:, peak], 4 * (10**2 + 60**2 / 2), rtol=0.07)
    np.testing.assert_allclose(np.delete(found, peak, axis=1), 4 * 10**2, rtol=0.1)
    assert profiles(0).max() < 1.3 * 4 * 10**2, "the pulse shows without dedispersion"
