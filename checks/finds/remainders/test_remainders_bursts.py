"""A candidate that is only an outage, and an `snr` that a mask lowers."""

import numpy as np
import pytest
from burst_kit import BLOCK, SIZES, SPECTRUM, Trigger, brief, search
from testbed import require

import retune


def after_a_brief_return(bed, beams):
    """Two of eight antennas are out for 610 spectra, but for ten in the middle. The sky has no burst."""
    samples = retune.Sky(SIZES["antennas"], 1, []).samples(12 * BLOCK + SPECTRUM)
    for start, end in (617, 917), (927, 1227):
        samples[start * SPECTRUM : end * SPECTRUM, :2] = 0
    cluster = bed.start(3)
    cluster.submit(search(beams=beams))
    cluster.feed("antennas", samples, close=True)
    return brief(Trigger(bed).finish())


@pytest.mark.open_bug("A83")
@pytest.mark.parametrize("beams", [1, 2])
def test_a_brief_return_gives_no_candidate_with_few_beams(bed, beams):
    assert after_a_brief_return(bed, beams) == []


def test_control_with_eight_beams(bed):
    assert after_a_brief_return(bed, 8) == []


BEAMS, CHANNELS, INTEGRATE, SPECTRA, TRIALS, END, SWEEP, WIDTH = 3, 256, 16, 1800, 200, 1400, 150, 8


def reported_snrs(bed, snr, is_masked):
    """Beam 1 has a burst of this `snr` in the channels that are left. The mask takes every other one."""
    mask = (np.arange(CHANNELS) % 2 * is_masked).astype(np.uint8)
    program, weights = retune.Program(), np.zeros((CHANNELS, BEAMS, BEAMS, 2), np.int8)
    weights[..., 0] = np.eye(BEAMS)
    spectra = program.input("spectra", f"ci8[antenna={BEAMS}, channel={CHANNELS}]")
    beams = program.stage("beamform", spectra, beams=BEAMS, weights=weights)
    white = program.stage("whiten", program.stage("detect", beams, integrate=INTEGRATE), block=256, mask=mask)
    sums = program.stage("dedisperse", white.delayed(TRIALS - 1), trials=TRIALS, highest=620e6, lowest=580e6)
    program.output("scores", program.stage("boxcar", sums.delayed(31), block=256))

    lag, left = np.linspace(620, 580, CHANNELS) ** -2.0, np.flatnonzero(mask == 0)
    last = END - SWEEP + np.rint(SWEEP * (lag - lag[0]) / np.ptp(lag)).astype(int)
    sweep = (last[left] - np.arange(WIDTH)[:, None], slice(None), 1, left)
    shape, root = (SPECTRA, INTEGRATE, BEAMS, CHANNELS, 2), np.sqrt(len(left) * INTEGRATE * WIDTH)
    voltages = 20 * np.random.default_rng(0).standard_normal(shape, np.float32)
    voltages[sweep] *= np.sqrt(1 + snr / root)
    measured = (np.mean(voltages[sweep] ** 2) / 400 - 1) * root
    require(abs(measured - snr) < 2.5, f"a burst of {snr} standard deviations, not {measured}")

    cluster = bed.start(3, memory="1GiB", disk="2GiB")
    cluster.submit(program)
    samples = np.rint(voltages).clip(-127, 127).astype(np.int8)
    cluster.feed("spectra", samples.reshape(-1, BEAMS, CHANNELS, 2), close=True)
    found = [it["snr"] for it in Trigger(bed).finish()]
    print(f"a matched filter gives {measured:.1f}, and the trigger {found}")
    return found


@pytest.mark.open_bug("A84")
@pytest.mark.parametrize("snr", [11, 30])
def test_a_burst_has_its_snr_with_half_of_the_channels_masked(bed, snr):
    assert reported_snrs(bed, snr, is_masked=True) == [pytest.approx(snr, rel=0.25)]


@pytest.mark.parametrize("snr", [11, 30])
def test_control_with_no_mask(bed, snr):
    assert reported_snrs(bed, snr, is_masked=False) == [pytest.approx(snr, rel=0.25)]
