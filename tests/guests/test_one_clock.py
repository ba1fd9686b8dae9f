"""A position in a guest's table of delays is a position of the run, so a guest keeps its source as its host does."""

import numpy as np
import pytest
from array_site import ROOT
from testbed import Call, eventually, require

import retune
from retune.tracking import Tracker

RA, DEC, ANTENNAS, CHANNELS, INTEGRATE = 294.85, -63.71, 12, 16, 16
STEP = CHANNELS * INTEGRATE
# A narrow band, so that a minute of the sky takes few samples, and a delay is only a phase.
OBSERVATION = dict(start="2024-05-06T02:00:00Z", sample_rate=500.0, frequency=300e6)
MINUTE = 118 * STEP
SITE = np.array([5_109_360.0, 2_006_852.0, -3_238_948.0])
PLACES = SITE + np.random.default_rng(0).uniform(-1500, 1500, (ANTENNAS, 3))


def tracking(**settings):
    sizes = dict(antennas=ANTENNAS, channels=CHANNELS, taps=4, beams=1, integrate=INTEGRATE)
    return retune.Program.load(ROOT / "programs/tracking.toml", **OBSERVATION, **sizes | settings)


def star(table, first, count):
    """A source at the phase centre."""
    rng = np.random.default_rng(first)
    turns = np.polynomial.polynomial.polyval(first + np.arange(count) - table[0, 0], table[:, 7:].T).T
    voltages = (rng.normal(0, 18, (count, 1, 2)) @ [1, 1j]) * np.exp(-2j * np.pi * turns)
    return np.rint(np.stack([voltages.real, voltages.imag], axis=-1)).astype(np.int8)


@pytest.mark.parametrize(("verb", "at"), [("replace", MINUTE), ("add", MINUTE + 5)])
def test_a_guest_keeps_the_source_in_its_beam(bed, verb, at):
    array = Tracker(PLACES, RA, DEC, **OBSERVATION)

    def scan(position):
        weights = array.weights(RA, DEC, CHANNELS, at=position)
        return tracking(max_delay=array.max_delay, delays=array.delays(at=position), weights=weights)

    cluster = bed.start(3)
    cluster.submit(scan(0))
    getattr(cluster, verb)(scan(at), "scan2", at=at)
    old, new = Call(cluster.read("beams").all), Call(cluster.read("scan2.beams").all)
    cluster.feed("antennas", star(array.delays(), 0, 2 * MINUTE), close=True)
    assert old.ends_within(60) and new.ends_within(60)
    assert new.result().mean() == pytest.approx(old.result()[:100].mean(), rel=0.03)


def test_a_replacement_has_the_bits_of_an_unbroken_run_while_coarse_delays_change(bed):
    at, delays = 11 * STEP, np.zeros((ANTENNAS, 13))
    require(at // CHANNELS % 64, "a start between two changes of the coarse delays")
    delays[:, 2], delays[:, 8] = np.linspace(-3e-3, 3e-3, ANTENNAS), np.linspace(0, 1e-3, ANTENNAS)
    program = tracking(max_delay=40, delays=delays)
    samples = np.random.default_rng(0).integers(-20, 20, (40 * STEP, ANTENNAS, 2), np.int8)
    cluster = bed.start(3)
    cluster.submit(program)
    cluster.replace(program, "scan2", at=at)
    cluster.feed("antennas", samples, close=True)
    joined = np.concatenate([cluster.read(name).all() for name in ("beams", "scan2.beams")])
    assert joined.tobytes() == program.reference(antennas=samples)["beams"].tobytes()


def test_calibrating_perfect_receivers_that_track_changes_no_phase(bed):
    array = Tracker(PLACES, RA, DEC, **OBSERVATION | dict(sample_rate=50e3))
    delays, piece = array.delays(), 1 << 16
    delays[:, 1:7] = 0  # At this rate a delay would be more than the phase that `star` gives it.
    filter_bank = dict(channels=CHANNELS, taps=4, max_delay=array.max_delay, delays=delays)
    program = tracking(**filter_bank)
    cluster = bed.start(3)
    cluster.submit(program, lead=0.5)
    Call(cluster.read("beams").all)
    source = cluster.source("antennas")

    def send():
        source.send(star(delays, source.position, piece), timeout=60)
        source.flush(timeout=60)

    while source.position < 8 * piece:
        send()
    eventually(lambda: cluster.status()["run"]["floor"] >= 4 * piece, 60)
    solving = Call(retune.calibrate, cluster, program.inputs["antennas"], integrate=1024, **filter_bank)
    eventually(lambda: solving.ends_within(0.2) or send(), 90)
    assert np.abs(np.angle(solving.result()[0])).max() < 0.05
