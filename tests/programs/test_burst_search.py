"""`whiten`, `dedisperse` and `boxcar`: against NumPy, in plans, and with live tables."""

import subprocess
import tomllib

import numpy as np
import pytest
from array_site import RETUNE, ROOT, SMALL

import retune

SCORES = ROOT / "programs/scores.toml"


def whiten(powers, block):
    blocks = powers[: len(powers) // block * block].reshape(-1, block, *powers.shape[1:])
    mean, excesses = blocks[0].cumsum(axis=0)[-1] / np.float32(block), []
    for p in blocks:
        excesses.append(np.rint(np.clip(p * (np.float32(48) / mean) - np.float32(48), -31, 31)))
        mean = np.minimum(p, 2 * mean).cumsum(axis=0)[-1] / np.float32(block)
    return np.concatenate(excesses).astype(np.int8)


def delays(lag, sweep):
    if len(lag) == 1:
        return [0]
    middle, span = len(lag) // 2, lag[-1] - lag[0]
    upper, lower = (
        min(max((2 * sweep * (lag[c] - lag[0]) + span) // (2 * span), 0), sweep) if span > 0 else 0
        for c in (middle - 1, middle)
    )
    return delays(lag[:middle], upper) + [lower + it for it in delays(lag[middle:], sweep - lower)]


def dedisperse(spectra, lag, trials):
    times, channels = np.arange(len(spectra) - trials + 1)[:, None], np.arange(len(lag))
    sweeps = (times + trials - 1 - d + delays(lag.tolist(), d) for d in range(trials))
    return np.stack([spectra[at, :, channels].sum(axis=1) for at in sweeps], axis=-1)


def boxcar(sums, block):
    windows = np.lib.stride_tricks.sliding_window_view(sums, 32, axis=0)
    widths = [windows[..., -(2**k) :].sum(axis=-1) * round(256 / 2 ** (k / 2)) * 8 + k for k in range(6)]
    scores = np.max(widths, axis=0)[: len(windows) // block * block].reshape(-1, block, *sums.shape[1:])
    return np.stack([scores.max(axis=1), scores.argmax(axis=1)], axis=-1)


def delayed(tokens, count, initial=0):
    return np.concatenate([np.full((count, *tokens.shape[1:]), initial, tokens.dtype), tokens])


def law(highest, lowest, channels):
    seconds = np.linspace(highest, lowest, channels) ** -2.0
    return np.rint((seconds - seconds[0]) / (seconds[-1] - seconds[0]) * 2**24).astype(np.int32)


def one_stage(kind, token, **arguments):
    program = retune.Program()
    program.output("y", program.stage(kind, program.input("x", token), **arguments))
    return program


def assert_gives(program, x, expected):
    for made in program.reference(x=x), program.run(x=x, threads=2):
        np.testing.assert_array_equal(made["y"], expected)


@pytest.mark.parametrize(("channels", "block", "fft_order"), [(1, 1, True), (37, 50, True), (80, 256, False)])
def test_whiten(channels, block, fft_order):
    powers = np.random.default_rng(0).gamma(3, 1e6, (4 * block + block // 2, 3, channels)).astype(np.float32)
    program = one_stage("whiten", f"f32[beam=3, channel={channels}]", block=block, fft_order=fft_order)
    mask = np.arange(channels) % 5 == 2
    program.set_table("whiten.mask", mask.astype(np.uint8))
    order = np.argsort(-np.fft.fftfreq(channels)) if fft_order else slice(None)
    assert_gives(program, powers, (whiten(powers, block) * ~mask)[..., order])


@pytest.mark.parametrize("outage", [0, np.nan, np.inf])
def test_whiten_gives_zeros_while_it_has_no_mean_and_then_starts_afresh(outage):
    powers = np.random.default_rng(0).gamma(64, 1, (64, 1, 20)).astype(np.float32)
    program = one_stage("whiten", "f32[beam=1, channel=20]", block=16)
    assert_gives(program, delayed(powers, 32, outage), delayed(whiten(powers, 16), 32))


@pytest.mark.parametrize(
    ("rise", "recover", "is_fresh"), [(1e3, True, 1), (1.7, True, 1), (1.3, True, 0), (1e3, False, 0)]
)
def test_whiten_can_start_afresh_after_a_block_with_a_great_rise(rise, recover, is_fresh):
    powers = np.random.default_rng(0).gamma(64, 1, (320, 2, 20)).astype(np.float32)
    powers[64:] *= rise
    expected = np.concatenate([whiten(it, 64) for it in np.split(powers, [128] if is_fresh else [])])
    assert_gives(one_stage("whiten", "f32[beam=2, channel=20]", block=64, recover=recover), powers, expected)


LAGS = {
    "narrow": law(620, 580, 64),
    "wide": law(78, 20, 37),
    "lone": np.int32([5]),
    "flat": np.zeros(6, np.int32),
    "extreme": np.int32([-(2**31), 2**31 - 1, 0, -(2**31), 7, 2**31 - 1]),
    "random": np.random.default_rng(1).integers(-(2**31), 2**31, 50).astype(np.int32),
}


@pytest.mark.parametrize("lag", LAGS.values(), ids=LAGS)
def test_dedisperse(lag):
    spectra = np.random.default_rng(0).integers(-128, 128, (700, 2, len(lag)), np.int8)
    program = one_stage("dedisperse", f"i8[beam=2, channel={len(lag)}]", trials=75, lag=lag.tolist())
    assert_gives(program, spectra, dedisperse(spectra, lag, 75))


@pytest.mark.parametrize("block", [1, 100, 600])
@pytest.mark.parametrize("values", [[-32768], [0, 1], [-32768, -3, 32767]])
def test_boxcar(block, values):
    sums = np.random.default_rng(0).choice(np.int16(values), (1300, 2, 35))
    assert_gives(one_stage("boxcar", "i16[beam=2, trial=35]", block=block), sums, boxcar(sums, block))


@pytest.mark.parametrize(("block", "delay", "initial"), [(5, 31, 0), (300, 700, 0), (64, 0, 0), (64, 31, 9)])
def test_the_two_together_with_any_delay(block, delay, initial):
    spectra = np.random.default_rng(0).integers(-128, 128, (1000, 2, 37), np.int8)
    program = retune.Program()
    x = program.input("x", "i8[beam=2, channel=37]")
    sums = program.stage("dedisperse", x.delayed(20), trials=150, highest=78, lowest=20)
    read = sums.delayed(delay, initial) if delay else sums
    program.output("y", program.stage("boxcar", read, block=block))
    expected = boxcar(delayed(dedisperse(delayed(spectra, 20), LAGS["wide"], 150), delay, initial), block)
    assert_gives(program, spectra, expected)


@pytest.mark.parametrize(
    ("channels", "arguments", "complaint"),
    [
        (257, {"lag": 0}, "could overflow i16"),
        (8, {}, "lag"),
        (8, {"highest": 2e8}, "lowest"),
        (8, {"highest": 2e8, "lowest": 3e8}, "below `highest`"),
        (8, {"highest": 2e8, "lowest": 0}, "above 0"),
    ],
)
def test_unsound_arguments_are_refused(channels, arguments, complaint):
    with pytest.raises(retune.ProgramError, match=complaint):
        one_stage("dedisperse", f"i8[beam=1, channel={channels}]", trials=4, **arguments).describe()


def test_the_program_matches_numpy_on_a_cluster_while_its_mask_and_lag_change(site):
    samples = retune.Sky(8).samples(1300 * 1024)
    powers = retune.Program.load(ROOT / "programs/kestrel.toml", **SMALL).run(antennas=samples)["beams"]
    frequencies = 600e6 + 39.0625e6 * np.fft.fftfreq(64)
    mask, lags = np.arange(64) < 9, [law(frequencies.max(), frequencies.min(), 64), law(2, 1, 64)]
    spectra = whiten(powers, 256)
    spectra[512:, :, mask] = 0
    before, after = (dedisperse(delayed(spectra[..., np.argsort(-frequencies)], 299), it, 300) for it in lags)

    site.submit("scores", frame=8192, trials=300)
    cluster = retune.Cluster(site.folder / site.cluster_file)
    cluster.set_table("mask", mask.astype(np.uint8), at=300 * 1024)
    cluster.set_table("lag", lags[1], at=750 * 1024)
    cluster.feed("antennas", samples, close=True)
    expected = boxcar(delayed(np.concatenate([before[:750], after[750:]]), 31), 32)
    np.testing.assert_array_equal(cluster.read("scores").all(), expected)


def test_the_whole_arrays_search_is_one_piece_that_is_split_by_beam(tmp_path):
    command = [RETUNE, "plan", SCORES, "--nodes=200", "--cores=4", "--save=plan.toml"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    search = tomllib.loads((tmp_path / "plan.toml").read_text())["pieces"][-1]
    assert search["stages"] == ["whiten:held", "whiten", "dedisperse", "boxcar"]
    shards = search["teams"][0]["shards"]
    assert len(shards) > 1 and all(list(shard["slice"]) == ["beam"] for shard in shards)
