"""`calibrate` on a run that follows the sky measures with the delays that the run uses."""

import numpy as np
import pytest
from array_site import ROOT
from testbed import Call, eventually, require

import retune

ANTENNAS, PIECE, FILTER_BANK = 12, 1 << 16, {"channels": 16, "taps": 4}
RECEIVERS = np.exp(2j * np.pi * np.random.default_rng(0).random(ANTENNAS))


def pointing(seed):
    """A table of delays: whole samples, and a phase that turns slowly."""
    rng, table = np.random.default_rng(seed), np.zeros((ANTENNAS, 13))
    table[:, 1], table[:, 7] = rng.integers(-20, 20, ANTENNAS), rng.random(ANTENNAS)
    table[:, 8] = rng.uniform(-1e-6, 1e-6, ANTENNAS)
    return table


def tracking(delays):
    sizes = dict(antennas=ANTENNAS, beams=1, integrate=16, max_delay=24, **FILTER_BANK)
    return retune.Program.load(ROOT / "programs/tracking.toml", **sizes, delays=delays)


class Array:
    """A run whose antennas see a star at the phase centre of `sky(position)`, through `RECEIVERS`."""

    def __init__(self, bed, program, lead=0.5):
        self.cluster, self.sky = bed.start(3), lambda _: pointing(1)
        self.cluster.submit(program, lead=lead)
        for output in program.outputs:
            Call(self.cluster.read(output).all)
        self.source = self.cluster.source("antennas")

    def send(self):
        first = self.source.position
        table, star = self.sky(first), np.random.default_rng(first).normal(0, 18, (PIECE, 2)) @ [1, 1j]
        delayed = np.stack([np.roll(star, int(delay)) for delay in table[:, 1]], axis=1)
        turns = table[:, 7] + np.outer(first + np.arange(PIECE), table[:, 8])
        voltages = RECEIVERS * delayed * np.exp(-2j * np.pi * turns)
        self.source.send(np.rint(np.stack([voltages.real, voltages.imag], -1)).astype(np.int8), timeout=60)
        self.source.flush(timeout=60)

    def calibrate(self, **arguments):
        arguments = {"integrate": 1024} | FILTER_BANK | arguments
        solving = Call(retune.calibrate, self.cluster, f"ci8[antenna={ANTENNAS}]", **arguments)
        require(eventually(lambda: solving.ends_within(0.2) or self.send(), 90), "`calibrate` to end")
        return solving.result()

    def slew(self, at):
        self.cluster.set_table("delays", pointing(2), at=at)
        self.sky = lambda position: pointing(1 if position < at else 2)


def assert_in_phase(gains):
    corrected = gains * RECEIVERS[:, None]
    coherence = (np.abs(corrected.sum(axis=0)) / np.abs(corrected).sum(axis=0)) ** 2
    assert coherence.min() > 0.99, f"the beam keeps {coherence.mean():.2f} of its power"


@pytest.mark.parametrize("given", [{}, {"max_delay": 24}], ids=["nothing", "max_delay"])
def test_it_takes_the_delays_from_the_run(bed, given):
    gains, _ = result = Array(bed, tracking(pointing(1))).calibrate(**given)
    assert_in_phase(gains)
    assert result.significance.min() > 100


def test_it_takes_delays_that_were_just_set_and_not_those_that_are_queued(bed):
    array = Array(bed, tracking(pointing(2)), lead=6)
    array.sky = lambda _: pointing(2)

    def is_far_ahead():
        array.send()
        return array.cluster.status()["run"]["horizon"] > array.source.position + 12 * PIECE

    require(eventually(is_far_ahead, 60), "the horizon to lead the input")
    array.cluster.set_table("delays", pointing(3), at=1 << 40)
    at = array.cluster.set_table("delays", pointing(1))
    array.sky = lambda position: pointing(2 if position + PIECE <= at else 1)
    assert_in_phase(array.calibrate()[0])
    require(
        array.cluster.status()["run"]["outputs"][1]["from"] < at, "the guest to begin under the old delays"
    )


def test_it_takes_the_delays_of_the_replacement_whose_gains_it_sets(bed):
    array = Array(bed, tracking(pointing(2)))
    array.cluster.replace(tracking(pointing(1)), "scan2", at=PIECE)
    Call(array.cluster.read("scan2.beams").all)
    array.send()
    assert_in_phase(array.calibrate(table="scan2.gains")[0])


def test_delays_that_are_given_overrule_those_of_the_run(bed):
    array = Array(bed, tracking(pointing(2)))
    assert_in_phase(array.calibrate(max_delay=24, delays=pointing(1))[0])


def test_delays_that_are_given_need_no_max_delay(bed):
    assert_in_phase(Array(bed, tracking(pointing(2))).calibrate(delays=pointing(1))[0])


def test_a_slew_during_the_measurement_leaves_the_gains_unchanged(bed):
    array = Array(bed, tracking(pointing(1)))
    solving = Call(retune.calibrate, array.cluster, "ci8[antenna=12]", integrate=65536, **FILTER_BANK)
    require(eventually(lambda: len(array.cluster.status()["run"]["outputs"]) == 2, 60), "the guest to join")
    array.slew(8 * PIECE)
    require(eventually(lambda: solving.ends_within(0.2) or array.send(), 90), "`calibrate` to end")
    with pytest.raises(retune.ClusterError, match=f"`delays` changed at position {8 * PIECE}"):
        solving.result()
    assert bed.run("tables").stdout.count("Python") == 1


def test_gains_that_serve_two_pointings_need_the_delays_to_be_given(bed, tmp_path):
    second = """
[stages.other]
kind = "channelize"
from = "antennas"
channels = "channels"
taps = "taps"
max_delay = "max_delay"
delays = "default"
[stages.corrected]
kind = "correct"
from = "other"
gains = "gains"
[outputs]
voltages = "corrected"
"""
    file = tmp_path / "two.toml"
    file.write_text((ROOT / "programs/tracking.toml").read_text().replace("[outputs]\n", second))
    array = Array(bed, retune.Program.load(file, antennas=ANTENNAS, beams=1, max_delay=24, **FILTER_BANK))
    with pytest.raises(ValueError, match="give `max_delay` and `delays`"):
        array.calibrate()
