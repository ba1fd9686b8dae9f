"""Calibration finds gains that it was never told, and restores a running array's beam."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from calibration_kit import calibrate_on

import retune

KESTREL = Path(__file__).parents[2] / "programs" / "kestrel.toml"
ANTENNAS, CHANNELS, BEAMS, BEAM, INTEGRATE = 24, 16, 8, 5, 64
RESPONSE = np.exp(1j * np.pi * np.arange(ANTENNAS) * (2 * BEAM / BEAMS - 1))


def noise(rng, *shape):
    return rng.normal(size=shape) + 1j * rng.normal(size=shape)


def pairs(values, dtype):
    return np.stack([values.real, values.imag], axis=-1).round().astype(dtype)


def skies(samples):
    """One star in noise: through perfect receivers, and through ones whose gains vary across the band."""
    rng = np.random.default_rng(1)
    perfect = 5 * noise(rng, samples, 1) * RESPONSE + 12 * noise(rng, samples, ANTENNAS)
    first = rng.uniform(0.6, 1.3, ANTENNAS) * np.exp(2j * np.pi * rng.random(ANTENNAS))
    echo = 0.4 * np.exp(2j * np.pi * rng.random(ANTENNAS))
    return pairs(perfect, np.int8), pairs(first * (perfect + echo * np.roll(perfect, 1, axis=0)), np.int8)


def test_the_solver_undoes_gains_despite_uneven_noise_and_leaves_out_broken_antennas():
    rng = np.random.default_rng(0)
    unknown = rng.uniform(0.5, 2, (ANTENNAS, 3)) * np.exp(2j * np.pi * rng.random((ANTENNAS, 3)))
    receivers = rng.uniform(5, 20, ANTENNAS)
    # Antenna 0 is dead, and antenna 1 gives only noise.
    unknown[:2], receivers[0] = 0, 0
    seen = unknown * RESPONSE[:, None]
    matrices = np.einsum("ac,bc->cab", seen, seen.conj()) + np.diag(receivers)

    gains = retune.solve_gains(pairs(1e6 * matrices[:, *np.tril_indices(ANTENNAS)], np.int32), RESPONSE)

    assert not gains[:2].any()
    np.testing.assert_allclose((gains * unknown)[2:] / (gains * unknown)[2], 1, atol=1e-4)
    np.testing.assert_allclose(np.median(np.abs(gains[2:]), axis=0), 1, atol=1e-6)


def test_the_solver_refuses_what_it_cannot_use():
    with pytest.raises(ValueError, match="expected .channels, baselines, 2."):
        retune.solve_gains(np.ones((4, 7, 2)))
    with pytest.raises(ValueError, match="`response` must be"):
        retune.solve_gains(np.ones((4, 6, 2)), np.ones(4))
    with pytest.raises(ValueError, match="visibilities must be finite"):
        retune.solve_gains(np.full((4, 6, 2), np.nan))
    with pytest.raises(ValueError, match="no two antennas"):
        retune.solve_gains(np.zeros((4, 6, 2)))


def test_a_table_that_cannot_take_the_gains_is_refused_before_any_input_arrives(cluster):
    program = retune.Program.load(
        KESTREL, antennas=ANTENNAS, beams=BEAMS, integrate=INTEGRATE, channels=CHANNELS, taps=4
    )
    cluster.submit(program)
    usual = {"token": program.inputs["antennas"], "integrate": 256, "channels": CHANNELS, "taps": 4}
    with ThreadPoolExecutor() as pool:
        try:
            for mistake, message in (
                ({"table": "gain"}, "no table 'gain'"),
                ({"channels": 32}, "has the shape"),
            ):
                with pytest.raises(ValueError, match=message):
                    pool.submit(retune.calibrate, cluster, **usual | mistake).result(timeout=120)
        finally:
            cluster.stop(discard_unread=True)


def test_a_running_beam_reaches_its_ideal_power(cluster):
    sizes = {"channels": CHANNELS, "taps": 4}
    program = retune.Program.load(KESTREL, antennas=ANTENNAS, beams=BEAMS, integrate=INTEGRATE, **sizes)
    perfect, actual = skies(1 << 17)
    cluster.submit(program)
    with ThreadPoolExecutor() as pool:
        try:
            reading, source = pool.submit(cluster.read("beams").all), cluster.source("antennas")
            arguments = {"integrate": 4096, "every": 100_000, "response": RESPONSE, **sizes}
            solving = pool.submit(retune.calibrate, cluster, program.inputs["antennas"], **arguments)
            while not solving.done():
                source.send(actual, timeout=120)
                source.flush(timeout=120)
            _, position = solving.result()
            while source.position < position + 2 * len(actual):
                source.send(actual, timeout=120)
            source.close()
            beams = reading.result(timeout=120)
        finally:
            cluster.stop(discard_unread=True)

    def star(beams):
        """Its power in each channel, over the noise in the other beams, since the gains' scale is free."""
        power = beams.mean(axis=0, dtype=float)
        return power[BEAM] / np.delete(power, BEAM, axis=0).mean(axis=0)

    ideal, change = star(program.run(antennas=perfect)["beams"]), position // (CHANNELS * INTEGRATE)
    assert (star(beams[:change]) < 0.5 * ideal).all()
    reached = star(beams[change + 1 :]) / ideal
    print(f"the beam reaches {reached.min():.3f} to {reached.max():.3f} of its ideal power")
    assert reached.min() > 0.95


@pytest.mark.parametrize("antennas", [4, 12, 64])
@pytest.mark.parametrize("star", [0.3, 3, 30])
def test_an_antenna_that_is_off_target_gets_no_gain_however_bright_the_source(antennas, star):
    seen = np.full(antennas, float(star))
    seen[1:3] *= 0.1, 0.5
    matrix = np.outer(seen, seen) + np.eye(antennas)

    gains = retune.solve_gains(pairs(1e6 * matrix[None, *np.tril_indices(antennas)], np.int32))

    np.testing.assert_allclose(gains[:, 0], [1, 0, 2] + [1] * (antennas - 3), atol=1e-3)


@pytest.mark.parametrize("integrate", [None, 4096])
def test_a_channel_or_most_antennas_with_only_noise_get_no_gain(integrate):
    rng, seen = np.random.default_rng(0), np.full((3, 12, 1), 0.5)
    seen[1], seen[2, 4:] = 0, 0
    noise = rng.standard_normal((3, 13, 4096, 2)) @ [1, 1j]
    voltages = seen * noise[:, :1] + noise[:, 1:]
    matrix = voltages @ voltages.conj().swapaxes(1, 2)

    gains = retune.solve_gains(pairs(100 * matrix[:, *np.tril_indices(12)], np.int32), integrate=integrate)

    np.testing.assert_allclose(np.abs(gains.T), 2 * seen[..., 0], rtol=0.2)


@pytest.mark.parametrize("integrate", [None, 4096])
@pytest.mark.parametrize(("antennas", "sound", "star"), [(128, 44, 2), (256, 100, 0.5), (64, 20, 5)])
def test_a_blind_majority_of_a_large_array_gets_no_gain(antennas, sound, star, integrate):
    rng = np.random.default_rng(7)
    sees = np.arange(antennas) < sound
    voltages = 8 * (star * noise(rng, 4096, 1) * sees + noise(rng, 4096, antennas))
    sums = (voltages.T @ voltages.conj())[np.tril_indices(antennas)]

    gains = retune.solve_gains(pairs(sums[None], np.int64), integrate=integrate)

    assert not gains[~sees].any()
    np.testing.assert_allclose(np.abs(gains[sees]), 1, atol=0.15)


def test_a_blind_majority_does_not_set_the_scale_with_few_spectra():
    rng = np.random.default_rng(7)
    sees = np.arange(256) < 90
    voltages = 8 * (0.8 * noise(rng, 64, 1) * sees + noise(rng, 64, 256))
    sums = (voltages.T @ voltages.conj())[np.tril_indices(256)]

    gains = retune.solve_gains(pairs(sums[None], np.int64), integrate=64)

    assert gains[sees].all()
    usual = np.median(np.abs(gains[sees]))
    assert usual > 0.5, f"blind antennas set the scale: the sound ones have a median gain of {usual:.2f}"


@pytest.mark.parametrize(("star", "second", "integrate"), [(0.5, 0.7, None), (0.15, 0, 4096)])
def test_weak_antennas_of_a_large_array_are_not_taken_for_blind_ones(star, second, integrate):
    rng = np.random.default_rng(8)
    strengths = np.where(np.arange(128) < 32, 0.4, 1)
    sky = noise(rng, 4096, 1) + second * noise(rng, 4096, 1) * np.exp(2j * np.pi * rng.random(128))
    voltages = 8 * (star * sky * strengths + noise(rng, 4096, 128))
    sums = (voltages.T @ voltages.conj())[np.tril_indices(128)]

    gains = retune.solve_gains(pairs(sums[None], np.int64), integrate=integrate)

    assert gains[32:].all()
    # The faint source is near the limit of detection for the weak ones, so noise hides it from one on average.
    assert np.count_nonzero(gains[:32] == 0) <= (0 if second else 8)


def visibilities_of_two_sources(antennas, first, second, spectra=2048):
    """256 channels. The sources' amplitudes are in units of each antenna's noise."""
    rng = np.random.default_rng(0)

    def noise(count):
        return rng.normal(size=(256, count, spectra, 2)) @ [1, 1j]

    def source():
        return np.exp(2j * np.pi * rng.random((256, antennas, 1))) * noise(1)

    voltages = 14 * (noise(antennas) + first * source() + second * source())
    return pairs((voltages @ voltages.conj().swapaxes(1, 2))[:, *np.tril_indices(antennas)], np.int32)


@pytest.mark.parametrize("antennas", [3, 4])
def test_a_weaker_source_leaves_a_few_antennas_their_gains(antennas):
    assert retune.solve_gains(visibilities_of_two_sources(antennas, 1, 0.5)).all()


def test_a_few_antennas_need_integrate_to_tell_noise_from_a_faint_source():
    faint, noise = visibilities_of_two_sources(3, 0.5, 0.1), visibilities_of_two_sources(3, 0, 0)
    for channel in noise:
        with pytest.raises(ValueError, match="give `integrate`"):
            retune.solve_gains(channel[None])
    gains = retune.solve_gains(np.concatenate([faint, noise]), integrate=2048)
    assert gains[:, :256].all() and not gains[:, 256:].any()


@pytest.mark.parametrize("antennas", [3, 4])
def test_the_solver_converges_if_one_of_a_few_antennas_is_the_best_by_far(antennas):
    seen = np.array([2, 0.3j, 0.35, -0.3])[:antennas]
    matrix = np.outer(seen, seen.conj()) + np.diag([1] + [20] * (antennas - 1))
    sums = pairs(1e7 * matrix[None, *np.tril_indices(antennas)], np.int32)

    corrected = retune.solve_gains(sums, integrate=10**8)[:, 0] * seen

    np.testing.assert_allclose(corrected / corrected[0], 1, atol=1e-4)


@pytest.mark.parametrize("antennas", [4, 6, 11])
@pytest.mark.parametrize("spectra", [16, 32])
@pytest.mark.parametrize("others", [1, 15])
def test_the_noise_of_a_few_spectra_is_not_taken_for_a_source(antennas, spectra, others):
    bright = visibilities_of_two_sources(antennas, 2, 0, spectra)[:others]
    for channel in visibilities_of_two_sources(antennas, 0, 0, spectra)[:64]:
        with pytest.raises(ValueError, match="give `integrate`"):
            retune.solve_gains([channel, *bright])


def test_many_antennas_need_no_integrate_for_a_channel_in_which_few_have_power():
    sums = visibilities_of_two_sources(16, 1, 0, 256)
    sums[0] = 0
    sums[0, :15] = visibilities_of_two_sources(5, 0, 0, 256)[0]
    gains = retune.solve_gains(sums)
    assert gains[:, 1:].all() and not gains[:, 0].any()


def test_two_antennas_that_see_a_faint_source_are_made_alike_whatever_the_noise_of_a_third():
    rng, true = np.random.default_rng(2), np.array([0.7j, 1.3, -1])
    voltages = (5 * noise(rng, 100, 4096, 1) * [1, 1, 0] + 10 * noise(rng, 100, 4096, 3)) * true
    sums = (voltages.transpose(0, 2, 1) @ voltages.conj())[(slice(None), *np.tril_indices(3))]
    corrected = retune.solve_gains(pairs(sums, np.int64), integrate=4096) * true[:, None]
    assert not corrected[2].any()
    np.testing.assert_allclose(abs(corrected[0] / corrected[1]), 1, atol=0.05)
    np.testing.assert_allclose(np.angle(corrected[0] / corrected[1]), 0, atol=0.25)


def gains_beside_a_second_source(phases):
    """Exact visibilities of equal antennas. A source has 20 times the noise's amplitude, and a second 6 times."""
    second = 6 * np.exp(1j * np.radians(phases))
    matrix = 20**2 + np.outer(second, second.conj()) + np.eye(len(phases))
    sums = pairs(1e4 * matrix[None, *np.tril_indices(len(phases))], np.int32)
    return retune.solve_gains(sums, integrate=4096)


@pytest.mark.parametrize("phases", [(0, 0, 30, 180), (0, 0, 30, 270), (0, 0, 0, 30, 210)])
def test_a_second_source_is_not_taken_for_the_noise_of_one_of_a_few_antennas(phases):
    np.testing.assert_allclose(gains_beside_a_second_source(phases), 1, atol=0.25)


def sums_of(*matrices):
    return pairs(1e4 * np.array(matrices)[:, *np.tril_indices(len(matrices[0]))], np.int32)


def two_sources(degrees):
    """Three sound antennas. The second source reaches two of them alike, and the third at another phase."""
    second = 6 * np.exp(1j * np.radians([0, 0, degrees]))
    return 20**2 + np.outer(second, second.conj()) + np.eye(3)


def noisy_third():
    """One source, and a third antenna with 133 times the noise power of the others."""
    seen = np.array([436, 436, 364]) / 436**0.5
    return np.outer(seen, seen) + np.diag(437 - seen**2)


@pytest.mark.parametrize("channels", [1, 36])
@pytest.mark.parametrize("matrix", [two_sources(180), noisy_third()], ids=["second source", "noisy antenna"])
def test_a_second_source_that_is_just_like_a_noisy_antenna_is_refused(matrix, channels):
    """One sky needs three gains, and the other a 0. No answer is right for both, since their visibilities are equal."""
    assert np.array_equal(sums_of(two_sources(180)), sums_of(noisy_third()))
    with pytest.raises(ValueError, match=r"cannot tell a second source from noise .* `leave_out=\[2\]`"):
        retune.solve_gains(sums_of(*[matrix] * channels), integrate=4096)


def test_a_second_source_whose_phase_turns_across_the_band_takes_no_gain_away():
    gains = retune.solve_gains(sums_of(*map(two_sources, range(0, 360, 10))), integrate=4096)
    np.testing.assert_allclose(gains, 1, atol=0.25)


def test_a_noisy_antenna_that_is_left_out_gets_0_and_the_others_their_gains():
    gains = retune.solve_gains(sums_of(noisy_third()), integrate=4096, leave_out=[2])
    np.testing.assert_allclose(gains[:, 0], [1, 1, 0], atol=1e-4)


@pytest.mark.parametrize("leave_out", [[3], [-1], [0.5], [False, False, True], [0, 1]])
def test_leave_out_must_number_antennas_and_leave_two(leave_out):
    with pytest.raises(ValueError, match="`leave_out` must"):
        retune.solve_gains(sums_of(noisy_third()), integrate=4096, leave_out=leave_out)


@pytest.mark.parametrize("antennas", [16, 128])
def test_the_significance_has_the_law_of_noise_if_blind_and_is_the_sources_snr_if_not(antennas):
    rng, sees = np.random.default_rng(3), np.arange(antennas) < antennas // 2
    voltages = 8 * (noise(rng, 32, 1024, 1) * sees + noise(rng, 32, 1024, antennas))
    sums = (voltages.transpose(0, 2, 1) @ voltages.conj())[:, *np.tril_indices(antennas)]

    gains, significance = retune.fit_gains(pairs(sums, np.int64), integrate=1024)

    assert gains[sees].all() and not gains[~sees].any()
    assert np.mean(significance[~sees] ** 2) == pytest.approx(1, rel=0.2)
    # The beam of the n others that see the source has 1/n of its power as noise.
    others = antennas * 7 // 16
    assert np.median(significance[sees]) == pytest.approx((1024 * others / (others + 2)) ** 0.5, rel=0.05)


@pytest.mark.parametrize(
    ("antennas", "sound"),
    [(16, [2, 13]), (8, [6, 7]), (64, range(0, 64, 8)), (64, [3, *range(0, 64, 8)])],
    ids=["two of 16", "two of 8", "every eighth", "every eighth and one"],
)
def test_sound_antennas_among_blind_ones_get_gains_whatever_their_numbers(antennas, sound):
    rng, sees = np.random.default_rng(11), np.isin(np.arange(antennas), sound)
    true = np.exp(2j * np.pi * rng.random(antennas))
    voltages = 8 * true * (noise(rng, 32, 1024, 1) * sees + noise(rng, 32, 1024, antennas))
    sums = (voltages.transpose(0, 2, 1) @ voltages.conj())[:, *np.tril_indices(antennas)]

    corrected = retune.solve_gains(pairs(sums, np.int64), integrate=1024) * true[:, None]

    assert corrected[sees].all(), f"{np.mean(corrected[sees] == 0):.0%} of the sound gains are 0"
    assert not corrected[~sees].any()
    np.testing.assert_allclose(corrected[sees] / true[sees][0], 1, atol=0.25)


def test_a_channel_with_a_steady_transmitter_keeps_its_gains_and_is_named(bed):
    draw = np.random.default_rng(0)
    noise, (receivers, elsewhere) = (
        draw.normal(0, 10, (1 << 15, 9, 2)) @ [1, 1j],
        np.exp(7j * draw.random((2, 8))),
    )
    tone = 8 * np.exp(2j * np.pi * 5 * np.arange(len(noise)) / 16)
    sky = noise[:, :1] * receivers + noise[:, 1:] + np.outer(tone, elsewhere)
    with pytest.warns(UserWarning, match=r"channels \[5\] seem to hold a transmitter"):
        gains, _ = calibrate_on(bed, sky, integrate=1024, channels=16, taps=4)[0].result()
    assert (gains[:, 5] == 1).all()
    assert np.abs(np.delete(gains, 5, axis=1).T @ receivers).min() > 7.8


@pytest.mark.parametrize("lost", [0.4, 0.7])
def test_an_antenna_that_lost_samples_gets_its_true_gain_or_the_calibration_is_refused(bed, lost):
    noise = np.random.default_rng(0).normal(0, 10, (1 << 15, 9, 2)) @ [1, 1j]
    sky = noise[:, :1] + noise[:, 1:]
    sky[np.arange(len(sky)) % 8192 < lost * 8192, 2] = 0
    solving, versions = calibrate_on(bed, sky, integrate=2048, channels=16, taps=4)
    if lost > 0.5:
        assert "antennas [2] lacked" in str(solving.exception()) and len(versions) == 1
    else:
        assert np.allclose(solving.result()[0].mean(axis=1), 1, atol=0.06)
