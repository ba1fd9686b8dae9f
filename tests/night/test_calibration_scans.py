"""A calibration scan sets only gains that improve the beam."""

import json
from types import SimpleNamespace

import numpy as np
import pytest
from array_site import ROOT
from night_kit import RATE, Observatory, as_samples, scan, sky, write_scans
from testbed import Call, Reader

import retune
from retune.observing.solving import solve

ANTENNAS, CHANNELS, SPECTRA = 6, 8, 1024
ARRAY = SimpleNamespace(antennas=[f"k{it}" for it in range(ANTENNAS)], polarisations="xy")
ONES = np.ones((ANTENNAS, 2, CHANNELS), np.complex64)
RECEIVERS = np.exp(2j * np.pi * np.random.default_rng(0).random(ONES.shape))


def calibrated(receivers, old=ONES, present=1, without=()):
    """`present` is 0 for feeds whose samples were lost. `receivers` may have a first axis of four integrations."""
    noise = np.random.default_rng(1).normal(0, 10, (4, SPECTRA, ANTENNAS + 1, 2, CHANNELS, 2)) @ [1, 1j]
    receivers = np.broadcast_to(receivers, (4, *ONES.shape))[:, None]
    voltages = ((noise[:, :, :1] * receivers + noise[:, :, 1:]) * present).reshape(4, SPECTRA, -1, CHANNELS)
    rows, columns = np.tril_indices(2 * ANTENNAS)
    sums = np.einsum("tsac,tsbc->tcab", voltages, voltages.conj())[..., rows, columns]
    is_there = (voltages[..., 0] != 0).astype(int)
    counts = (is_there.swapaxes(1, 2) @ is_there)[:, None, rows, columns, None].repeat(2, axis=3)
    sums = np.stack([sums.real, sums.imag], axis=-1).astype(np.int32)
    return solve(sums, counts, old, ARRAY, without, SPECTRA)


def coherence(gains, receivers=RECEIVERS):
    return np.abs((gains * receivers).sum(axis=0)) / np.abs(gains * receivers).sum(axis=0)


def test_each_polarisation_is_solved_and_a_blind_feed_is_named():
    receivers = RECEIVERS.copy()
    receivers[0, 1] = 0
    gains, report = calibrated(receivers, old=ONES / 4)
    assert coherence(gains).min() > 0.99 and not gains[0, 1].any() and gains[0, 0].all()
    assert "these get 0: k0" in report["polarisations"]["y"]["summary"]
    feeds = report["antennas"]["k0"]
    assert (
        feeds["y"]["usable_channels"] == 0
        and feeds["y"]["significance"] < 3 < 20 < feeds["x"]["significance"]
    )
    # The level stays, and so does the phase between the polarisations of an antenna that has both.
    assert report["reference"] == "k1" and np.allclose(np.angle(gains[1]), 0, atol=1e-6)
    assert np.allclose(np.median(np.abs(gains[:, 0]), axis=0), 1 / 4)


def test_a_feed_that_has_been_repaired_gets_its_gain_back():
    old = RECEIVERS.conj().astype(np.complex64)
    old[2, 0] = 0
    gains, report = calibrated(RECEIVERS, old)
    assert gains[2, 0].all() and coherence(gains).min() > 0.99 and report["polarisations"]["x"]["applied"]


def test_feeds_whose_samples_were_lost_or_left_out_keep_their_gains():
    present = np.ones((ANTENNAS, 2, 1))
    present[4] = 0
    gains, report = calibrated(RECEIVERS, present=present, without=[5])
    assert (gains[4:] == 1).all() and coherence(gains[:4], RECEIVERS[:4]).min() > 0.99
    assert [report["antennas"][it]["x"]["measured"] for it in ("k3", "k4", "k5")] == [True, False, False]


@pytest.mark.parametrize("case", ["no source", "a passing transmitter", "nothing arrived"])
def test_gains_that_would_not_improve_the_beam_are_not_set(case):
    good = RECEIVERS.conj().astype(np.complex64)
    # The transmitter outshines the source in just those integrations from which the gains are made.
    receivers = {"no source": 0, "a passing transmitter": np.stack([3 * ONES, RECEIVERS] * 2)}.get(
        case, RECEIVERS
    )
    gains, report = calibrated(receivers, good, present=case != "nothing arrived")
    assert gains is None
    assert all("stay as they are" in it["summary"] for it in report["polarisations"].values())


def test_a_calibration_that_the_scheduler_missed_is_made_when_it_returns_and_a_failed_one_changes_nothing(
    bed,
):
    night, receivers = Observatory(bed), RECEIVERS[..., 0]
    calibrations = scan("seen", 0, 2, calibrate=True, record=[]), scan("unseen", 2, 2, "B", calibrate=True)
    write_scans(night.folder, *calibrations, scan("target", 10, 1, "C"))
    night.start()
    night.await_tables("target", 11)
    night.kill()
    night.feed(np.concatenate([sky("A", 0, 2, receivers), sky("B", 2, 5, strength=0)]))
    assert night.rest() < 10
    night.start()
    night.await_log("unseen: y:")
    night.feed(sky("C", 5, 12, receivers))
    night.finish(3)

    assert [origin.split(" (")[0] for _, origin in night.versions("gains")[1:]] == ["calibration seen"]
    assert 5 * RATE <= json.loads((night.archive / "seen/calibration.json").read_text())["position"] + 128
    assert night.log().count("not calibrated") == 1
    assert sorted(it.name for it in (night.archive / "seen").iterdir()) == ["calibration.json", "gains.npy"]
    assert night.filterbank("target/beams-0.fil")[3].mean() > 6.7


def test_calibrate_works_with_separate_rights_to_control_and_to_read(bed):
    member, sizes = bed.start(2, credentials=True), dict(channels=16, taps=4)
    program = retune.Program.load(ROOT / "programs/kestrel.toml", antennas=ANTENNAS, beams=2, **sizes)
    member.submit(program)
    Reader(member, "beams")
    control, reader = (retune.Cluster(bed.folder / f"{it}.toml") for it in ("control", "read"))
    call = Call(retune.calibrate, control, program.inputs["antennas"], integrate=1024, reader=reader, **sizes)
    noise = np.random.default_rng(0).normal(0, 10, (1 << 17, ANTENNAS + 1, 2)) @ [1, 1j]
    samples = as_samples(noise[:, :1] * RECEIVERS[:, 0, 0] + noise[:, 1:])
    with member.source("antennas") as source:
        while not call.ends_within(0.1):
            source.send(samples, timeout=120)
            source.flush(timeout=120)
    assert coherence(call.result()[0], RECEIVERS[:, 0, :1]).min() > 0.99


UNEVEN = (RECEIVERS * np.array([1.3, 1.25, 1.2, 0.85, 0.8, 0.75])[:, None, None]).astype(np.complex64)


def turned(antenna, x, y):
    return np.exp(1j * np.outer(np.arange(ANTENNAS) == antenna, [x, y]))[..., None]


def assert_undoes(gains, receivers):
    """With the flux scale and the phases that the array began with."""
    assert (
        np.abs(gains * receivers - 1).max() < 0.2
        and np.abs((gains * receivers).mean(axis=2) - 1).max() < 0.06
    )


@pytest.mark.parametrize("drifting, left_out", [(3, 0), (0, 3)])
def test_calibrations_without_an_antenna_keep_the_flux_scale_and_the_phases(drifting, left_out):
    gains = 1 / UNEVEN
    for receivers in UNEVEN * turned(drifting, 0.7, -1.5), UNEVEN:
        gains, _ = calibrated(receivers, gains, without=[left_out])
        assert_undoes(gains, receivers)


def test_the_repair_of_the_first_antenna_keeps_the_phase_between_the_polarisations():
    gains, _ = calibrated(UNEVEN * (np.arange(ANTENNAS) > 0)[:, None, None], 1 / UNEVEN)
    assert not gains[0].any()
    assert_undoes(calibrated(UNEVEN * turned(0, 1, 2), gains)[0], UNEVEN * turned(0, 1, 2))


def test_feeds_that_share_no_anchor_with_the_old_gains_get_none():
    old = (1 / UNEVEN) * (np.arange(ANTENNAS) < 3)[:, None, None]
    gains, report = calibrated(UNEVEN, old, without=[0, 1, 2])
    assert gains is None and not report["polarisations"]["x"]["solved"]


@pytest.mark.parametrize("lost", [0.56, 0.5, 0.45])
def test_outages_in_turn_take_no_gain_away(lost):
    present = np.ones((4, SPECTRA, ANTENNAS, 1, 1))
    present[:, : int(lost * SPECTRA), :3] = present[:, -int(lost * SPECTRA) :, 3:] = 0
    receivers = UNEVEN * turned(1, 1, 1) * turned(4, 1, 1)
    gains, report = calibrated(receivers, 1 / UNEVEN, present)
    measured = [it["x"]["measured"] for it in report["antennas"].values()]
    assert sum(measured) == (0 if lost > 0.5 else 3)
    assert gains is None if lost > 0.5 else gains.all()
    if gains is not None:
        assert_undoes(gains[measured], receivers[measured])


@pytest.mark.parametrize("is_elsewhere", [True, False], ids=["a transmitter", "a line of the calibrator"])
def test_a_bright_channel_gets_new_gains_only_if_they_continue_the_band(is_elsewhere):
    delays = np.exp(2j * np.pi * np.outer(np.linspace(-1.3, 2, ANTENNAS), np.fft.fftfreq(CHANNELS)))
    receivers = RECEIVERS[..., :1] * delays[:, None]
    seen = receivers.copy()
    seen[..., 3] = 2 * (RECEIVERS if is_elsewhere else receivers)[..., 3]
    gains, report = calibrated(seen)
    assert report["polarisations"]["x"]["spoilt_channels"] == [3] * is_elsewhere
    assert (gains[..., 3] == 1).all() == is_elsewhere
    assert (coherence(gains, receivers) > 0.99).sum() == 2 * (CHANNELS - is_elsewhere)
