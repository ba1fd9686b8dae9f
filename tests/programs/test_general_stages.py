"""The general stages against NumPy and SciPy, through `retune reference` and `retune run`."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
from scipy import signal

RETUNE = os.environ["RETUNE"]
PROGRAMS = Path(__file__).parents[2] / "programs"

rng = np.random.default_rng(7)
x = rng.normal(size=(60, 3, 4))
y = rng.normal(size=(60, 4))
z = rng.normal(size=(60, 3, 4)) + 1j * rng.normal(size=(60, 3, 4))
n = rng.integers(-128, 128, size=(60, 3, 4), dtype=np.int8)
c = rng.integers(-128, 128, size=(60, 4, 2), dtype=np.int8)
u = rng.integers(0, 2**64, size=60, dtype=np.uint64)
odd = np.array([0.5, 1.5, 2.5, -0.5, -1.5, 300, -300, np.nan, np.inf], np.float32)
INPUTS = {
    "x": ("f64[a=3, b=4]", x),
    "y": ("f64[b=4]", y),
    "z": ("cf64[a=3, b=4]", z),
    "n": ("i8[a=3, b=4]", n),
    "c": ("ci8[b=4]", c),
    "u": ("u64", u),
    "odd": ("f32", odd),
}
wide = n.astype(np.int64)
cz = c[..., 0] + 1j * c[..., 1]
h = [1, -2, 3, 5, 7, -11, 13]


def pairs(values, dtype):
    return np.stack([values.real, values.imag], -1).astype(dtype)


def convolved(values, taps):
    return np.apply_along_axis(np.convolve, 0, values, taps, "valid")


CASES = [
    ("add", "y x", "", y[:, None] + x),
    ("add", "n n n", "type = 'i16'", (3 * wide).astype(np.int16)),
    ("add", "n n", "overflow = 'wrap'", n + n),
    ("add", "n n", "overflow = 'saturate'", np.clip(2 * wide, -128, 127).astype(np.int8)),
    ("add", "u u", "overflow = 'saturate'", np.where(u >> 63, np.uint64(2**64 - 1), u + u)),
    ("subtract", "x n", "type = 'f64'", x - n),
    ("multiply", "y z z", "", y[:, None] * z * z),
    ("multiply", "c c", "type = 'ci32'", pairs(cz * cz, np.int32)),
    ("multiply", "u u u", "overflow = 'wrap'", u * u * u),
    ("divide", "z y", "", z / y[:, None]),
    ("maximum", "x y", "", np.maximum(x, y[:, None])),
    ("minimum", "x y", "", np.minimum(x, y[:, None])),
    ("gain", "y", "gains = [1, 2, 3, 4]", y * [1, 2, 3, 4]),
    ("gain", "z", "", z),
    ("scale", "z", "by = 0.3, plus = 2", z * 0.3 + 2),
    ("scale", "n", "by = 0.5", n * np.float32(0.5)),
    ("scale", "n", "by = -3, plus = 1, type = 'i16'", (1 - 3 * wide).astype(np.int16)),
    ("clamp", "n", "min = -5, max = 1000", np.maximum(n, -5)),
    ("clamp", "odd", "max = 2", np.minimum(odd, 2)),
    ("cast", "odd", "type = 'i8'", np.array([0, 2, 2, 0, -2, 127, -128, 0, 127], np.int8)),
    ("cast", "c", "type = 'cf32'", cz.astype(np.complex64)),
    ("cast", "y", "type = 'cf64'", y + 0j),
    ("cast", "u", "type = 'f64'", u.astype(float)),
    ("conjugate", "z", "", z.conj()),
    ("real", "z", "", z.real),
    ("imag", "c", "", c[..., 1]),
    ("power", "c", "type = 'u16'", (c.astype(int) ** 2).sum(-1).astype(np.uint16)),
    ("magnitude", "z", "", abs(z)),
    ("magnitude", "n", "type = 'u8'", abs(wide).astype(np.uint8)),
    ("sum", "z", "over = 7, axis = 'a'", z[:56].reshape(8, 21, 4).sum(1)),
    ("sum", "n", "axis = ['a', 'b'], type = 'i16'", wide.sum((1, 2)).astype(np.int16)),
    ("mean", "x", "axis = 'b'", x.mean(2)),
    ("max", "u", "over = 5", u.reshape(12, 5).max(1)),
    ("min", "x", "over = 2", x.reshape(30, 2, 3, 4).min(1)),
    ("accumulate", "z", "", z.cumsum(0)),
    ("accumulate", "n", "overflow = 'wrap'", n.cumsum(0, dtype=np.int8)),
    ("smooth", "x", "weight = 0.25", signal.lfilter([0.25], [1, -0.75], x, axis=0)),
    ("fir", "x", f"coefficients = {h}", convolved(x, h)),
    ("fir", "n", f"coefficients = {h}, decimate = 3, type = 'i32'", convolved(wide, h)[::3].astype(np.int32)),
    ("fir", "z", "coefficients = [[1, 2], [3, -4]], complex = true", convolved(z, [1 + 2j, 3 - 4j])),
    ("resample", "z", f"up = 3, down = 2, coefficients = {h}", signal.upfirdn(h, z, 3, 2, axis=0)[3:90]),
    ("resample", "y", f"up = 4, down = 6, coefficients = {h}", signal.upfirdn(h, y, 2, 3, axis=0)[2:40]),
    ("copy", "c", "", c),
    ("decimate", "x", "by = 7, phase = 2", x[2:56:7]),
    ("repeat", "y", "times = 3", y.repeat(3, 0)),
    ("select", "x", "axis = 'a', index = 2", x[:, 2]),
    ("select", "x", "axis = 'b', indices = [3, 0]", x[..., [3, 0]]),
    ("select", "z", "axis = 'b', start = 1", z[..., 1:]),
    ("split", "x", "axis = 'b', lengths = [1, 3]", x[..., 1:]),
    ("split", "x", "ways = 3", x[1::3]),
    ("join", "x x", "axis = 'b'", np.concatenate([x, x], 2)),
    ("join", "y y", "axis = 'new'", np.stack([y, y], 1)),
    ("join", "u u", "lengths = [2, 2]", u.reshape(30, 2).repeat(2, 0).ravel()),
    ("stack", "y", "axis = 't=3', step = 2", np.stack([y[k : k + 3] for k in range(0, 58, 2)])),
    ("unstack", "x", "", x.reshape(180, 4)),
    ("reshape", "x", "axes = ['p=2', 'q=6']", x.reshape(60, 2, 6)),
    ("transpose", "z", "axes = ['b', 'a']", z.swapaxes(1, 2)),
]


def reference(folder, program, inputs, output, *settings):
    """The reference's output, which the compiled program must match bit for bit."""
    words = [program, *settings]
    for name, values in inputs.items():
        np.save(folder / f"{name}.npy", values)
        words += ["--input", f"{name}={folder}/{name}.npy"]
    subprocess.run([RETUNE, "reference", *words, "--output", f"{output}={folder}/plain.npy"], check=True)
    subprocess.run([RETUNE, "run", *words, "--output", f"{output}={folder}/run.npy", "--threads", "3"], check=True)
    assert (folder / "run.npy").read_bytes() == (folder / "plain.npy").read_bytes()
    return np.load(folder / "plain.npy")


@pytest.mark.parametrize("kind, reads, arguments, expected", CASES, ids=[" ".join(case[:3]) for case in CASES])
def test_stage(tmp_path, kind, reads, arguments, expected):
    inputs = {name: INPUTS[name] for name in reads.split()}
    lines = ["frame = 11"] + [f"inputs.{name} = '{token}'" for name, (token, _) in inputs.items()]
    lines.append(f"stages.{kind} = {{ from = {reads.split()}, {arguments} }}")
    lines.append(f"outputs.out = '{'split.1' if kind == 'split' else kind}'")
    (tmp_path / "program.toml").write_text("\n".join(lines))
    got = reference(tmp_path, tmp_path / "program.toml", {name: it[1] for name, it in inputs.items()}, "out")
    assert (got.dtype, got.shape) == (expected.dtype, expected.shape)
    if got.dtype.kind in "iu":
        np.testing.assert_array_equal(got, expected)
    else:
        np.testing.assert_allclose(got, expected, rtol=1e-11, atol=1e-12)


def test_feedback_echoes(tmp_path):
    sound = rng.normal(size=(500, 2)).astype(np.float32)
    got = reference(tmp_path, PROGRAMS / "echo.toml", {"sound": sound}, "echoed", "-D", "lag=7")
    np.testing.assert_allclose(got, signal.lfilter([1], [1] + [0] * 6 + [-0.5], sound, axis=0), atol=1e-5)


def test_default_filters_keep_a_low_tone_and_remove_a_high_one(tmp_path):
    tones = 100 * np.exp(2j * np.pi * np.outer(np.arange(20_000), [0.004, 0.055, 0.2])).round(2)
    inputs = {"antennas": pairs(tones, np.int8)}
    got = reference(tmp_path, PROGRAMS / "receiver.toml", inputs, "baseband", "-D", "antennas=3")
    low, between, high = abs(got).mean(0)
    assert 98 < low < 102 and between < 2 and high < 1


def test_mistakes_on_the_command_line_spoil_no_file(tmp_path):
    sound = np.ones((9, 2), np.float32)
    np.save(tmp_path / "in.npy", sound)
    for words, complaint in [
        ([], "add --input sound="),
        (["--input", "suond=in.npy"], "did you mean `sound`?"),
        (["--input", "sound=in.npy", "--output", "echoed=./in.npy"], "would be overwritten"),
    ]:
        command = [RETUNE, "reference", PROGRAMS / "echo.toml", *words]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert result.returncode == 1 and complaint in result.stderr
    np.testing.assert_array_equal(np.load(tmp_path / "in.npy"), sound)
