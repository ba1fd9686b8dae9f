"""`calibrate` on four sound antennas with a very bright source."""

import numpy as np
from calibration_kit import calibrate_on

ANTENNAS, SIZES = 4, {"channels": 64, "taps": 4}


def calibrate(bed, second):
    """The source has 20 times the amplitude of the noise, and another has `second` times that of the source."""
    rng = np.random.default_rng(0)

    def noise(columns):
        return rng.normal(size=(1 << 19, columns)) + 1j * rng.normal(size=(1 << 19, columns))

    other = noise(1)
    delayed = np.hstack([np.roll(other, delay, axis=0) for delay in (0, 5, 11, 18)])
    sky = 20 * (noise(1) + second * delayed) + noise(ANTENNAS)
    solving, _ = calibrate_on(bed, sky, integrate=4096, **SIZES)
    gains, _ = solving.result()
    assert gains.all(), f"sound antennas got 0: {np.count_nonzero(gains == 0)} of {gains.size} gains"


def test_a_second_source_with_a_tenth_of_the_power_takes_no_gain_away(bed):
    calibrate(bed, second=0.3)


def test_control_one_source(bed):
    calibrate(bed, second=0)
