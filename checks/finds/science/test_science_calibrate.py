"""`calibrate` sets gains that spoil the beam, for an antenna that is off target."""

import numpy as np
import pytest
from science_kit import PROGRAMS
from testbed import Call, Reader, require

import retune

ANTENNAS, CHANNELS, TAPS = 12, 16, 4
PIECE = 1 << 16


def gain_of_a_weak_antenna(bed, star):
    """All receivers have the same noise. Antenna 5 gets a tenth of the star's voltage, as if it were off target."""
    rng, sizes = np.random.default_rng(1), dict(channels=CHANNELS, taps=TAPS)
    strength = np.where(np.arange(ANTENNAS) == 5, 0.1, 1)[:, None]
    samples = strength * rng.normal(0, star, (PIECE, 1, 2)) + rng.normal(0, 8, (PIECE, ANTENNAS, 2))
    program = retune.Program.load(PROGRAMS / "kestrel.toml", antennas=ANTENNAS, beams=1, **sizes)
    cluster = bed.start(3)
    cluster.submit(program, lead=0.5)
    Reader(cluster, "beams")
    bed.keep_feeding(np.rint(samples).clip(-127, 127).astype(np.int8), times_a_second=5, input="antennas")
    solving = Call(retune.calibrate, cluster, program.inputs["antennas"], integrate=4096, **sizes)
    require(solving.ends_within(45), "the calibration to end")
    return np.abs(solving.result()[0][5])


@pytest.mark.open_bug("A72")
def test_an_antenna_that_sees_a_tenth_of_a_bright_source_gets_no_gain(bed):
    gains = gain_of_a_weak_antenna(bed, star=24)
    assert not gains.any(), f"its median gain is {np.median(gains):.1f}"


def test_control_an_antenna_that_sees_a_tenth_of_a_faint_source_gets_no_gain(bed):
    assert not gain_of_a_weak_antenna(bed, star=6).any()
