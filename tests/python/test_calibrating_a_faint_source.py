"""`calibrate` does not silence a band in which it has hardly found its source."""

import numpy as np
import pytest
from calibration_kit import calibrate_on

ANTENNAS, SAMPLES, SIZES = 8, 1 << 17, {"channels": 16, "taps": 4}


def calibrate(bed, share):
    """On a source that stands out of the noise in this share of the band."""
    rng = np.random.default_rng(0)
    source, *noise = rng.normal(size=(1 + ANTENNAS, SAMPLES, 2)) @ [1, 1j]
    source = np.fft.ifft(np.fft.fft(source) * (np.arange(SAMPLES) < share * SAMPLES))
    sky = 10 * (source + noise).T
    return calibrate_on(bed, sky, integrate=1024, **SIZES)


def test_gains_that_would_silence_most_of_the_band_are_not_set(bed):
    solving, versions = calibrate(bed, share=1 / 8)
    with pytest.raises(ValueError, match=r"not detected in 1\d of 16 channels"):
        solving.result()
    assert len(versions) == 1


def test_a_few_channels_without_the_source_get_0(bed):
    solving, _ = calibrate(bed, share=3 / 4)
    assert 12 <= np.count_nonzero(solving.result()[0].all(axis=0)) < 16
