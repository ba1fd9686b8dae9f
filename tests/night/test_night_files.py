"""The array's file and the schedule are checked before anything changes, and UVH5 files mean what pyuvdata takes them to."""

import subprocess

import numpy as np
import pytest
from array_site import RETUNE
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.time import Time
from astropy.utils import iers
from night_kit import (
    CHANNELS,
    FREQUENCY,
    PLACES,
    RATE,
    SOURCES,
    as_samples,
    image_peak,
    lags,
    scan,
    write_array,
    write_scans,
)
from pyuvdata import UVData

from retune.errors import Error
from retune.observing.instrument import Instrument
from retune.observing.pointing import TABLES, Span
from retune.observing.schedule import ScheduleReader, read_start
from retune.observing.telescope import Telescope
from retune.observing.uvh5 import write_uvh5
from retune.tracking import Tracker


def read(folder):
    instrument = Instrument(Telescope.read(folder / "array.toml"), read_start(folder / "scans.toml"))
    return instrument, ScheduleReader(folder / "scans.toml", instrument).read()


def test_each_mistake_is_named_with_its_place(tmp_path):
    good = scan("a", 0, 10)
    here, in_kilometres = (
        dict(name="k0", position=list(PLACES[0])),
        dict(name="k1", position=list(PLACES[1] / 1e3)),
    )
    mistakes = {
        "scans overlap: `b` begins 0.01 s before `a` ends": ({}, [scan("b", 9.99, 1), good]),
        r"scan 1 \(a\): A is below the horizon: its elevation is -": ({}, [good | dict(dec=70)]),
        # It is up at both ends of this scan.
        "A is below the horizon": ({}, [good | dict(seconds=86000)]),
        "A is below `lowest_elevation`, 80 degrees": (dict(lowest_elevation=80), [good]),
        "its time has passed": ({}, [scan("a", -1, 10)]),
        "orientation is known only until": ({}, [good | dict(at="2099-01-01T00:00:00")]),
        "unknown antenna `K3`": ({}, [good | dict(without=["K3"])]),
        "unknown key `second`; did you mean `seconds`": ({}, [good | dict(second=1)]),
        "`seconds` must be a plain number": ({}, [good | dict(seconds="5 min")]),
        "`10:00:00` is no time": ({}, [good | dict(at="10:00:00")]),
        "`25:00:00` is no right ascension": ({}, [good | dict(ra="25:00:00")]),
        "another scan is called `a`": ({}, [good, scan("a", 20, 1)]),
        "cannot name a folder": ({}, [good | dict(name="../a")]),
        "too short, and needs 0.25 s": ({}, [good | dict(seconds=0.1)]),
        "too short, and needs 1 s": ({}, [good | dict(seconds=0.5, calibrate=True)]),
        "it needs 3 beams, and the program has 2": ({}, [good | dict(beams=[dict(ra=243, dec=-52)] * 2)]),
        "weights cannot follow a beam": ({}, [good | dict(beams=[dict(ra=150, dec=-20)])]),
        "unknown output `beam`; did you mean `beams`": ({}, [good | dict(record=["beam.fil"])]),
        "cannot record `voltages.fil`: a filterbank holds f32": ({}, [good | dict(record=["voltages.fil"])]),
        "cannot record `beams.uvh5`": ({}, [good | dict(record=["beams.uvh5"])]),
        "it records nothing": ({}, [good | dict(record=[])]),
        "antenna 2: `position` must be": (dict(antennas=[here, in_kilometres]), [good]),
        "antenna 2: another antenna is called `k0`": (dict(antennas=[here, here]), [good]),
        "antenna 1: `cable` must be": (dict(antennas=[here | dict(cable=35.5)]), [good]),
        "`antennas` follows from the array": (dict(program=dict(antennas=6)), [good]),
        "chanels": (dict(program=dict(chanels=16)), [good]),
    }
    for words, (array, scans) in mistakes.items():
        write_array(tmp_path, **array)
        write_scans(tmp_path, *scans)
        with pytest.raises(Error, match=words):
            read(tmp_path)


def test_an_output_whose_tokens_reach_into_the_next_scan_cannot_name_a_source(tmp_path):
    write_array(tmp_path)
    program = (tmp_path / "night.toml").read_text().replace('beams = "detect"', 'beams = "fir"')
    (tmp_path / "night.toml").write_text(
        program.replace("[stages]", '[stages]\nfir = { from = "detect", taps = 2 }')
    )
    write_scans(tmp_path, scan("a", 0, 10))
    with pytest.raises(Error, match="some would mix two scans"):
        read(tmp_path)


def test_a_live_schedule_with_an_old_date_or_too_few_rights_is_refused_before_anything_changes(bed):
    cluster = bed.start(2, credentials=True)
    write_array(bed.folder)
    write_scans(bed.folder, scan("a", 0, 10))

    def refusal(*words):
        command = [RETUNE, "observe", "array.toml", "scans.toml", "--to", "archive", *words]
        done = subprocess.run(command, cwd=bed.folder, capture_output=True, text=True, timeout=120)
        assert done.returncode == 1
        return done.stderr

    assert "the time of `a`, 2026-06-01T20:00:00.001Z, has passed" in refusal("-c", "cluster.toml")
    assert "needs the right `read`" in refusal("-c", "control.toml", "--playback")
    assert "needs the right `control`" in refusal("-c", "read.toml", "--playback")
    np.save(bed.folder / "gains.npy", np.ones((6, 16), np.complex64))
    write_array(bed.folder, dict(gains="gains.npy"))
    assert "gains.npy" in refusal("-c", "cluster.toml", "--playback")
    assert cluster.status()["state"] == "idle" and not (bed.folder / "archive").exists()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("sideband, polarisations", [("upper", "xy"), ("lower", "lr")])
def test_a_wide_band_is_in_the_beam_and_in_its_place_in_the_visibilities(tmp_path, sideband, polarisations):
    """The delays are dozens of samples. Only the first polarisation has the source."""
    rate, count, place = (
        40e6,
        9 * 4096,
        SkyCoord(*SOURCES["A"], unit="deg").spherical_offsets_by(*[80, -50] * units.arcsec),
    )
    write_array(
        tmp_path,
        dict(channels=64, correlate=256),
        sample_rate=rate,
        sideband=sideband,
        polarisations=polarisations,
    )
    write_scans(tmp_path, scan("a", 0, 1, beams=[dict(ra=place.ra.deg, dec=place.dec.deg)]))
    instrument, (planned,) = read(tmp_path)
    noise = np.random.default_rng(0).normal(0, 10, (count, 7, 2, 2)) @ [1, 1j]
    sign = 1 if sideband == "upper" else -1
    turns = (sign * FREQUENCY + np.fft.fftfreq(count, 1 / rate))[:, None] * lags(
        place.ra.deg, place.dec.deg, 0
    )
    receivers = np.exp(1j * np.arange(12).reshape(6, 2))
    wave = np.fft.ifft(np.fft.fft(noise[:, 0, 0])[:, None] * np.exp(-2j * np.pi * turns), axis=0)
    samples = as_samples((2 * wave[..., None] * [1, 0] + noise[:, 1:]) * receivers)
    flags = np.ones((count // 64, 6, 2), np.uint8)
    flags[100:228, 2, 0] = flags[256:, 3, 0] = samples[100 * 64 : 228 * 64, 2, 0] = samples[
        256 * 64 :, 3, 0
    ] = 0
    for table in TABLES:
        instrument.program.set_table(table, Span(planned, table, 0, count).contents(instrument))
    gains = receivers.conj()[..., None].repeat(64, axis=-1).astype(np.complex64)
    instrument.program.set_table("gains", gains)
    made = instrument.program.run(antennas=samples, arrived=flags, threads=1)
    assert made["beams"][:5, 1].mean() / (88**2 * 6 * 200 * 16) == pytest.approx(2 + 4 * 6, rel=0.05)

    np.save(tmp_path / "gains.npy", gains)
    sums = made["visibilities"], made["counts"]
    write_uvh5(tmp_path / "a.uvh5", planned, instrument, [8192, 24576], *sums, [tmp_path / "gains.npy"] * 2)
    data = UVData.from_file(tmp_path / "a.uvh5", strict_uvw_antpos_check=True)
    first, second = (it * 2 for it in polarisations)
    assert np.allclose(data.freq_array, np.sort(FREQUENCY + sign * np.fft.fftfreq(64, 1 / rate)), rtol=1e-12)
    window = 4 + 2 * 128 // 64
    assert np.allclose(data.get_nsamples(0, 2, first)[:, 0], [1 - (128 + window - 1) / 256, 1])
    assert data.get_flags(0, 3, first)[1].all() and not data.get_flags(0, 3, second).any()
    assert np.abs(data.get_data(0, 1, second).mean()) < 10

    # pyuvdata works out the same geometry, and then finds the source where it was put, with its flux.
    redone = data.copy()
    redone._set_app_coords_helper()
    redone.set_uvws_from_antenna_positions()
    # It takes the angle of north from the end of an arc of one degree, which turns its axes by some arcseconds.
    assert (np.abs(redone.uvw_array - data.uvw_array) < [0.05, 0.05, 1e-3]).all()
    for name, limit in ("app_ra", 1e-6), ("app_dec", 1e-6), ("frame_pa", 1e-4):
        ours, theirs = (getattr(it, f"phase_center_{name}") for it in (data, redone))
        assert np.abs(ours - theirs).max() < limit
    data.select(polarizations=[first])
    assert image_peak(data, CHANNELS).separation(place).arcsec < 2
    data.phase(ra=place.ra.rad, dec=place.dec.rad, cat_name="there")
    for pair in (0, 1), (0, 2), (4, 5):
        assert abs(data.get_data(*pair)[0].mean() - 800) < 60


def test_real_samples_are_followed_by_a_program_that_is_changed_as_the_manual_says(tmp_path):
    rate, count = 80e6, 1 << 15
    write_array(tmp_path, dict(channels=64), sample_rate=rate)
    program = (tmp_path / "night.toml").read_text().replace('"ci8[antenna', '"i8[antenna')
    program = program.replace('width = "sample_rate"', 'width = "sample_rate / 2"')
    (tmp_path / "night.toml").write_text(program.replace('stretch = "channels"', 'stretch = "2 * channels"'))
    write_scans(tmp_path, scan("a", 0, 1, record=["beams.fil", "visibilities.uvh5"]))
    instrument, (planned,) = read(tmp_path)
    for table in TABLES:
        instrument.program.set_table(table, Span(planned, table, 0, count).contents(instrument))
    turns = (FREQUENCY - rate / 4 + np.fft.rfftfreq(count, 1 / rate))[:, None] * lags(*SOURCES["A"], 0)
    wave = np.fft.rfft(np.random.default_rng(0).normal(0, 20, count))[:, None] * np.exp(-2j * np.pi * turns)
    samples = np.rint(np.fft.irfft(wave, axis=0)).astype(np.int8)[..., None].repeat(2, axis=-1)
    made = instrument.program.run(
        antennas=samples, arrived=np.ones((count // 128, 6, 2), np.uint8), threads=1
    )
    assert made["beams"][:, 0].mean() / (88**2 * 6**2 * 2 * 400 * 16) == pytest.approx(1, rel=0.05)


def write_times(folder, start, *scans):
    """With no quotes."""
    lines = [f"[[scans]]\nsource = 'A'\nra = 0\ndec = -85\nseconds = 60\n{it}" for it in scans]
    write_array(folder)
    (folder / "scans.toml").write_text("\n".join([f"start = {start}", "record = ['beams.fil']", *lines]))


def test_a_time_is_used_as_it_was_typed_or_refused(tmp_path):
    write_times(tmp_path, "2026-06-01T21:00:00.004287901+01:00 # late", "at = 2026-06-01 20:00:01.000000001Z")
    assert read(tmp_path)[0].start == np.datetime64("2026-06-01T20:00:00.004287901")
    write_times(
        tmp_path, "2016-12-31T23:59:00Z", "at = 2016-12-31T23:59:30Z", "", "at = 2017-01-01T00:02:00Z"
    )
    scans = read(tmp_path)[1]
    assert [(it.start / RATE, it.end / RATE) for it in scans] == [(30, 90), (90, 150), (181, 241)]
    assert scans[1].name == "20170101T000029_A"
    for year in 2611, 1600:
        write_times(tmp_path, "2026-06-01T00:00:00Z", f"at = {year}-06-01T12:00:00Z")
        with pytest.raises(Error, match="`at` must lie in the years"):
            read(tmp_path)


def test_a_tracker_refuses_times_for_which_the_earths_orientation_is_unknown():
    with iers.earth_orientation_table.set(final := iers.IERS_B.open()):
        start = Time(final["MJD"][-1].value - 0.5, format="mjd")
        tracker = Tracker(PLACES, *SOURCES["A"], start=start, sample_rate=RATE, frequency=FREQUENCY)
        assert tracker.delays().shape == (6, 13)
        for late in lambda at: tracker.delays(at), lambda at: tracker.weights(0, 0, 4, at):
            with pytest.raises(ValueError, match="orientation is known only until"):
                late(86_400 * RATE)


@pytest.mark.parametrize("beams, used", [(4, 1), (4, 2), (4, 3), (16, 5)])
def test_interference_reaches_most_beams_and_the_sky_few_however_many_are_in_use(tmp_path, beams, used):
    """The trigger takes an undispersed pulse for the sky's if at most a third of the program's beams see it."""
    write_array(tmp_path, dict(beams=beams))
    further = [dict(ra=SOURCES["A"][0] + 0.1 * it, dec=SOURCES["A"][1]) for it in range(1, used)]
    write_scans(tmp_path, scan("a", 0, 1, beams=further))
    instrument, (planned,) = read(tmp_path)
    weights = Span(planned, "weights", 0, RATE).contents(instrument).swapaxes(0, 1).reshape(beams, -1)
    assert weights.any(axis=1).sum() > beams / 2
    for beam in range(used):
        assert ((weights == weights[beam]).all(axis=1).sum() <= beams // 3) == (used >= 3)
