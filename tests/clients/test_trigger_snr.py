"""The trigger's `snr` is in standard deviations of the noise, whatever stages make the powers."""

import numpy as np
import pytest
from burst_kit import Trigger, brief
from testbed import require

import retune

BEAMS, SPECTRA, TRIALS, END, SWEEP = 3, 1800, 200, 1400, 150


def searched(bed, *, channels, integrate, between=lambda program, powers: powers, snr=0, width=1):
    """Each beam is one antenna. Beam 1 has a burst of this `snr`, which a matched filter on the powers confirms."""
    program = retune.Program()
    spectra = program.input("spectra", f"ci8[antenna={BEAMS}, channel={channels}]")
    weights = np.broadcast_to(
        np.eye(BEAMS, dtype=np.int8)[..., None] * np.int8([1, 0]), (channels, BEAMS, BEAMS, 2)
    )
    beams = program.stage("beamform", spectra, beams=BEAMS, weights=weights)
    powers = between(program, program.stage("detect", beams, integrate=integrate))
    program.output("scores", program.stage("bursts", powers, trials=TRIALS, highest=620e6, lowest=580e6))

    lag = np.linspace(620, 580, channels) ** -2.0
    last = END - SWEEP + np.rint(SWEEP * (lag - lag[0]) / np.ptp(lag)).astype(int)
    sweep = (last - np.arange(width)[:, None], slice(None), 1, np.arange(channels))
    voltages = 20 * np.random.default_rng(0).standard_normal(
        (SPECTRA, integrate, BEAMS, channels, 2), np.float32
    )
    voltages[sweep] *= np.sqrt(1 + snr / np.sqrt(channels * integrate * width))
    measured = (np.mean(voltages[sweep] ** 2) / 400 - 1) * np.sqrt(channels * integrate * width)
    require(abs(measured - snr) < 2.5, f"a burst of {snr} standard deviations, not {measured}")

    cluster = bed.start(3, memory="1GiB", disk="2GiB")
    cluster.submit(program)
    trigger = Trigger(bed)
    cluster.feed(
        "spectra",
        np.rint(voltages).clip(-127, 127).astype(np.int8).reshape(-1, BEAMS, channels, 2),
        close=True,
    )
    return brief(trigger.finish())


def sum_of_four_channels(program, powers):
    fours = program.stage("reshape", powers, axes=[f"beam={BEAMS}", "channel=64", "fine=4"])
    return program.stage("sum", fours, axis="fine")


def test_a_burst_is_found_after_channels_were_summed(bed):
    found = searched(bed, channels=256, integrate=16, between=sum_of_four_channels, snr=13, width=8)
    assert [it["snr"] for it in found] == [pytest.approx(13, rel=0.25)]


def test_a_bright_burst_has_its_snr_after_channels_were_summed(bed):
    found = searched(bed, channels=256, integrate=16, between=sum_of_four_channels, snr=40, width=8)
    assert [it["snr"] for it in found] == [pytest.approx(40, rel=0.25)]


@pytest.mark.parametrize("snr", [13, 40])
def test_a_burst_has_its_snr_in_all_the_channels(bed, snr):
    found = searched(bed, channels=256, integrate=16, snr=snr, width=8)
    assert [it["snr"] for it in found] == [pytest.approx(snr, rel=0.25)]


def test_noise_gives_no_candidate_after_spectra_were_decimated(bed):
    assert (
        searched(
            bed,
            channels=256,
            integrate=16,
            between=lambda it, powers: it.stage("decimate", powers, by=6),
        )
        == []
    )


def test_noise_gives_no_candidate_after_spectra_were_summed(bed):
    assert (
        searched(bed, channels=256, integrate=16, between=lambda it, powers: it.stage("sum", powers, over=6))
        == []
    )


def test_noise_gives_no_candidate_after_a_stage_that_makes_it_no_sum_of_powers(bed):
    assert (
        searched(bed, channels=64, integrate=16, between=lambda it, powers: it.stage("max", powers, over=2))
        == []
    )


def test_a_wide_burst_is_found_with_a_short_integration(bed):
    assert len(searched(bed, channels=1024, integrate=4, snr=16, width=32)) == 1


def test_a_wide_burst_is_found_with_a_longer_integration(bed):
    assert len(searched(bed, channels=1024, integrate=16, snr=16, width=32)) == 1
