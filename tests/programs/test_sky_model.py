"""Other samples, filters, delays and polarisations, against float64 formulas that share no code with the stages."""

import numpy as np
import pytest

import retune

ANTENNAS, TAPS, MAX_DELAY = 5, 3, 9


def as_complex(pairs):
    return pairs[..., 0] + 1j * pairs[..., 1]


def digitised(kind, rng, shape):
    """Tokens of this kind, and the samples that they stand for."""
    if kind in ("ci4", "i4"):
        pairs = rng.integers(-8, 8, (*shape, 2))
        tokens = (pairs[..., 0] % 16 * 16 + pairs[..., 1] % 16).astype(np.uint8)
        return tokens, as_complex(pairs) if kind == "ci4" else np.moveaxis(pairs, -1, 1).reshape(-1, *shape[1:])
    integer = np.int16 if kind.endswith("16") else np.int8
    shape = (*shape, 2) if kind.startswith("c") else shape
    tokens = rng.integers(np.iinfo(integer).min, np.iinfo(integer).max, shape, integer, endpoint=True)
    return tokens, as_complex(tokens) if kind.startswith("c") else tokens


def both_ways(program, **inputs):
    [plain], [compiled] = program.reference(**inputs).values(), program.run(threads=2, **inputs).values()
    assert plain.tobytes() == compiled.tobytes()
    return plain


@pytest.mark.parametrize("kind", ["ci4", "ci8", "ci16", "i4", "i8", "i16"])
@pytest.mark.parametrize("channels, pols, is_tracked", [(1, (), True), (16, (2,), False), (128, (2,), True)])
def test_spectra_are_the_defining_sum(kind, channels, pols, is_tracked):
    rng, is_real, per_token = np.random.default_rng(channels), kind[0] == "i", 2 if kind == "i4" else 1
    points = 2 * channels if is_real else channels
    pop, reach = points // per_token, MAX_DELAY if is_tracked else 0
    count, peek = 140, pop * TAPS + 2 * reach
    tokens, samples = digitised(kind, rng, ((count - 1) * pop + peek, ANTENNAS, *pols))
    h = rng.normal(size=points * TAPS).astype(np.float32)
    # Delays move by several samples, and some go beyond `max_delay`.
    table = rng.uniform(-1, 1, (ANTENNAS, 13)) * [100, *np.tile(8 / float(count * pop) ** np.arange(6), 2)]
    table *= is_tracked

    program = retune.Program()
    options = dict(channels=channels, taps=TAPS, filter=h)
    options |= dict(max_delay=MAX_DELAY, delays=table) if is_tracked else {}
    options |= dict(packed=kind) if kind.endswith("4") else {}
    token = f"{'u8' if 'packed' in options else kind}[antenna={ANTENNAS}{', pol=2' * len(pols)}]"
    program.output("spectra", program.stage("channelize", program.input("x", token), **options))
    spectra = both_ways(program, x=tokens)
    assert spectra.shape == (count, ANTENNAS, *pols, channels)

    # In cycles a sample. Real samples have the middle of their band at a quarter.
    frequencies = np.fft.fftfreq(channels) * channels / points + is_real * (channels // 2) / points
    waves = h[:, None] * np.exp(-2j * np.pi * np.outer(np.arange(len(h)), frequencies))
    for s, a in np.ndindex(count, ANTENNAS):
        times = np.array([s, s - s % 64]) * pop + (peek - 1) / 2 - table[a, 0]
        (delay, held), (phase, _) = np.polynomial.polynomial.polyval(times, table[a, 1:].reshape(2, 6).T)
        coarse = int(np.clip(np.rint(held), -reach, reach))
        window = samples[(s * pop + reach + coarse) * per_token :][: len(h), a]
        wanted = window.T @ waves * np.exp(2j * np.pi * (phase + (delay - coarse) * per_token * frequencies))
        np.testing.assert_allclose(spectra[s, a], wanted, atol=1e-5 * np.abs(samples).max() * len(h) ** 0.5)


@pytest.mark.parametrize("stokes", ["I", "IQUV"])
@pytest.mark.parametrize("integrate, frame", [(7, None), (150, 8)])
def test_stokes_parameters_are_exact(stokes, integrate, frame):
    rng, (antennas, beams, channels) = np.random.default_rng(integrate), (21, 3, 4)
    voltages = rng.integers(-128, 128, (2 * integrate, antennas, 2, channels, 2), np.int8)
    weights = rng.integers(-128, 128, (channels, beams, antennas, 2), np.int8)
    program = retune.Program(frame=frame)
    stream = program.input("v", f"ci8[antenna={antennas}, pol=2, channel={channels}]")
    stream = program.stage("beamform", stream, beams=beams, weights=weights)
    program.output("stokes", program.stage("detect", stream, integrate=integrate, stokes=stokes))
    assert ("detect:total" in program.describe()) == (frame is not None)

    x, y = np.einsum("cba,sapc->psbc", as_complex(weights), as_complex(voltages))
    xx, yy, xy = (x.conj() * x).real, (y.conj() * y).real, x.conj() * y
    wanted = np.stack([xx + yy, xx - yy, 2 * xy.real, 2 * xy.imag], axis=2)
    wanted = wanted.reshape(2, integrate, beams, 4, channels).sum(axis=1).astype(np.float32)
    np.testing.assert_array_equal(both_ways(program, v=voltages), wanted if stokes == "IQUV" else wanted[:, :, 0])


@pytest.mark.parametrize("frame", [None, 2])
def test_stokes_parameters_beyond_64_bits_keep_their_signs(frame):
    program, least = retune.Program(frame=frame), -(2**31)
    stream = program.input("y", "ci32[beam=1, pol=2, channel=1]")
    program.output("stokes", program.stage("detect", stream, integrate=100, stokes="IQUV"))
    beams = np.broadcast_to(np.int32([[[2**30, 0]], [[least, least]]]), (100, 1, 2, 1, 2))
    wanted = [100 * 2**60 * times for times in (9, -7, -4, -4)]
    assert [int(it) for it in both_ways(program, y=beams).flat] == wanted
