"""Packed samples, channelised inputs and declared bands, against NumPy."""

import itertools
import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
from hardware_models import exact_gains, powers, random_bytes, unpacked

import retune
from retune import Band

PROGRAMS = Path(__file__).parents[2] / "programs"
SIDEBANDS = ["upper", "lower"]
ORDERS = ["rising", "falling", "fft", "shifted"]


def chain(token, band=None, parameters=None, **stages):
    program = retune.Program()
    program._section("parameters").update(parameters or {})
    stream = program.input("x", token, band=band)
    for kind, arguments in stages.items():
        stream = program.stage(kind, stream, **arguments)
    program.output("y", stream)
    return program


def frequencies(middle, width, sideband, order, channels):
    fft = np.fft.fftfreq(channels) * (width if sideband == "upper" else -width)
    rising = (np.arange(channels) + 0.5) * width / channels - width / 2
    return (
        middle
        + {"rising": rising, "falling": rising[::-1], "fft": fft, "shifted": np.fft.fftshift(fft)}[order]
    )


@pytest.mark.parametrize(("bits", "length"), [(2, 1), (2, 7), (4, 1), (4, 300), (10, 5), (10, 40)])
@pytest.mark.parametrize("is_complex", [False, True])
@pytest.mark.parametrize("axis", [{}, {"axis": "channel"}])
def test_unpack_matches_numpy(bits, length, is_complex, axis):
    x = random_bytes(50, 67, length)
    for order, coding in itertools.product(["big", "little"], ["signed", "offset", "odd"]):
        unpack = dict(bits=bits, complex=is_complex, bit_order=order, coding=coding, **axis)
        program = chain(f"u8[antenna=67, byte={length}]", unpack=unpack)
        expected = unpacked(x, bits, order, coding).reshape(50, 67, -1, *[2] * is_complex)
        expected = expected if axis else np.concatenate(expected.swapaxes(1, 2))
        np.testing.assert_array_equal(program.reference(x=x)["y"], expected, strict=True)
        np.testing.assert_array_equal(program.run(x=x, threads=2)["y"], expected, strict=True)


def test_the_command_makes_the_same_beams_of_packed_samples_as_of_wide_ones(tmp_path):
    x, sizes = random_bytes(9000, 5, 2, 5), dict(antennas=5, channels=64, beams=3, integrate=7)
    gains = exact_gains(5, 2, 64) / 16
    np.save(tmp_path / "x.npy", x)
    np.save(tmp_path / "gains.npy", gains)
    words = [f"-D{name}={value}" for name, value in {**sizes, "gains": "gains.npy"}.items()]
    words += ["--input=antennas=x.npy", "--output=beams=y.npy"]
    subprocess.run(
        [os.environ["RETUNE"], "run", PROGRAMS / "digitisers.toml", *words], cwd=tmp_path, check=True
    )
    stages = dict(channelize=dict(channels=64, taps=8), correct=dict(gains=gains), beamform=dict(beams=3))
    wide = chain("i16[antenna=5, pol=2]", **stages, detect=dict(integrate=7))
    expected = wide.reference(x=np.concatenate(np.moveaxis(unpacked(x, 10), -1, 1)))["y"]
    assert len(expected) > 30
    np.testing.assert_array_equal(np.load(tmp_path / "y.npy"), expected)


@pytest.mark.parametrize("order", list(itertools.permutations(range(4))))
def test_spectra_give_numpys_beams_whatever_the_order_of_their_axes(order):
    names, lengths = ["spectrum", "antenna", "pol", "channel"], [20, 7, 2, 45]
    x, gains = random_bytes(9, *lengths, 2, dtype=np.int8), exact_gains(7, 2, 45)
    weights = random_bytes(45, 3, 7, 2, dtype=np.int8)
    program = chain(
        f"ci8[{', '.join(f'{names[axis]}={lengths[axis]}' for axis in order)}]",
        transpose=dict(axes=names),
        unstack={},
        correct=dict(gains=gains),
        beamform=dict(beams=3, weights=weights),
        detect=dict(integrate=11),
    )
    beams = program.run(x=x.transpose(0, *np.add(order, 1), 5), threads=2)["y"]
    np.testing.assert_array_equal(beams, powers(np.concatenate(x), gains, weights, 11))


@pytest.mark.parametrize(("sideband", "order"), list(itertools.product(SIDEBANDS, ORDERS)))
def test_declared_frequencies_reach_beams_and_visibilities(sideband, order):
    band, rate = Band(600e6, 90e6, sideband, order), dict(sample_rate=1e7)
    beams = chain("ci8[antenna=2, channel=9]", band, rate, beamform=dict(beams=2), detect=dict(integrate=4))
    np.testing.assert_allclose(beams.labels("y").frequencies, frequencies(600e6, 90e6, sideband, order, 9))
    assert beams.labels("y").interval == pytest.approx(4e-7) and beams.bands == {"x": band}
    unpack = dict(bits=2, complex=True, axis="channel")
    sums = chain("u8[antenna=2, byte=4]", band, rate, unpack=unpack, correlate=dict(integrate=10**7))
    np.testing.assert_allclose(sums.labels("y").frequencies, frequencies(600e6, 90e6, sideband, order, 8))
    some = chain("u8[antenna=2, byte=4]", band, rate, select=dict(axis="byte", stop=2), unpack=unpack)
    assert some.labels("y").frequencies is None


@pytest.mark.parametrize(("middle", "sideband"), [(100e6, "upper"), (300e6, "lower"), (500e6, "upper")])
def test_a_tone_in_packed_real_samples_has_its_own_frequency_in_each_nyquist_zone(middle, sideband):
    tone = middle + 31.25e6
    codes = (7 * np.cos(2 * np.pi * tone / 400e6 * np.arange(1024))).round().astype(np.int8).view(
        np.uint8
    ) & 15
    band, channelize = Band(middle, 200e6, sideband), dict(channels=32, taps=4)
    program = chain(
        "u8[antenna=1]", band, dict(sample_rate=200e6), unpack=dict(bits=4), channelize=channelize
    )
    spectra = program.run(x=(codes[::2] << 4 | codes[1::2])[:, None])["y"]
    labels = program.labels("y", start="1970-01-01T00:00:00Z")
    assert labels.frequencies[np.abs(spectra[0, 0]).argmax()] == tone
    # The first spectrum is centred on four taps of 64 samples.
    assert labels.interval == pytest.approx(160e-9) and labels.start == np.datetime64(240, "ns")


@pytest.mark.parametrize(("sideband", "order"), list(itertools.product(SIDEBANDS, ORDERS)))
def test_a_search_takes_its_order_and_its_lags_from_the_band(sideband, order):
    law = frequencies(600e6, 400e6, sideband, order, 33) ** -2.0
    x = np.random.default_rng(0).normal(64, 8, (512, 1, 33)).astype(np.float32)
    x[300 - (40 * (law.max() - law) / np.ptp(law)).round().astype(int), 0, range(33)] += 40
    band = Band(600e6, 400e6, sideband, order)
    program = chain("f32[beam=1, channel=33]", band, whiten=dict(block=128), dedisperse=dict(trials=64))
    sums = program.run(x=x)["y"][:, 0]
    assert np.unravel_index(sums.argmax(), sums.shape) == (300 - 63, 40)


RISING, POWERS, WHITEN = Band(600e6, 400e6, order="rising"), "f32[beam=1, channel=4]", dict(block=8)
MISTAKES = [
    ("must be 2, 4 or 10", "u8[antenna=2]", None, dict(unpack=dict(bits=3))),
    ("come in `u8`", "i8[antenna=2]", None, dict(unpack=dict(bits=2))),
    ("not whole samples", "u8[antenna=2, byte=4]", None, dict(unpack=dict(bits=10))),
    ("must be the last axis", "u8[byte=5, antenna=2]", None, dict(unpack=dict(bits=2))),
    ("no name for a new axis", "u8[antenna=2]", None, dict(unpack=dict(bits=2, axis="channel=4"))),
    ("needs their order", POWERS, Band(6e8, 4e8), dict(copy={})),
    ("needs their order", "u8[byte=2]", Band(6e8, 4e8), dict(unpack=dict(bits=2, axis="channel"))),
    ("has no axis `channel`", "ci8[antenna=2]", RISING, dict(copy={})),
    ("reaches below zero", POWERS, Band(600, 4e8, order="fft"), dict(copy={})),
    ("cannot be `low`", POWERS, Band(6e8, 4e8, "low"), dict(copy={})),
    (
        "of 200000000, not",
        "u8[byte=5]",
        Band(6e8, 4e8),
        dict(parameters=dict(sample_rate=8e8), unpack=dict(bits=10)),
    ),
    ("middle at 600000000", POWERS, RISING, dict(parameters=dict(frequency=5e8), copy={})),
    (
        "highest frequency down",
        POWERS,
        RISING,
        dict(whiten=WHITEN | dict(fft_order=True), dedisperse=dict(trials=4)),
    ),
    ("highest frequency down", POWERS, RISING, dict(bursts=dict(trials=4, fft_order=True))),
    ("`highest` is 750000000", POWERS, RISING, dict(bursts=dict(trials=4, highest=8e8, lowest=4e8))),
    (
        "`highest` is 750000000",
        POWERS,
        RISING,
        dict(whiten=WHITEN, dedisperse=dict(trials=4, highest=8e8, lowest=4e8)),
    ),
    (
        "cannot take the input's band",
        POWERS,
        RISING,
        dict(select=dict(axis="channel", stop=2), whiten=WHITEN, dedisperse=dict(trials=4)),
    ),
]


@pytest.mark.parametrize(("cause", "token", "band", "stages"), MISTAKES, ids=[it[0] for it in MISTAKES])
def test_what_does_not_fit_is_refused_with_its_cause(cause, token, band, stages):
    with pytest.raises(retune.ProgramError) as refusal:
        chain(token, band, **stages).describe()
    assert cause in " ".join(str(refusal.value).replace("│", "").split())
