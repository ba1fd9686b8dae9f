"""`calibrate` does not silence a band in which it has hardly found its source."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from array_site import ROOT

import retune

ANTENNAS, SAMPLES, SIZES = 8, 1 << 17, {"channels": 16, "taps": 4}


def calibrate(bed, share):
    """On a source that stands out of the noise in this share of the band."""
    rng = np.random.default_rng(0)
    source, *noise = rng.normal(size=(1 + ANTENNAS, SAMPLES, 2)) @ [1, 1j]
    source = np.fft.ifft(np.fft.fft(source) * (np.arange(SAMPLES) < share * SAMPLES))
    sky = 10 * (source + noise).T
    samples = np.stack([sky.real, sky.imag], axis=-1).round().astype(np.int8)
    program = retune.Program.load(ROOT / "programs/kestrel.toml", antennas=ANTENNAS, beams=2, **SIZES)
    cluster = bed.start(2)
    cluster.submit(program)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(cluster.read("beams").all)
            feed = cluster.source("antennas")
            token = program.inputs["antennas"]
            solving = pool.submit(retune.calibrate, cluster, token, integrate=1024, **SIZES)
            while not solving.done():
                feed.send(samples, timeout=120)
                feed.flush(timeout=120)
            return solving, cluster._client.versions("gains")[1]
        finally:
            cluster.stop(discard_unread=True)


def test_gains_that_would_silence_most_of_the_band_are_not_set(bed):
    solving, versions = calibrate(bed, share=1 / 8)
    with pytest.raises(ValueError, match=r"not detected in 1\d of 16 channels"):
        solving.result()
    assert len(versions) == 1


def test_a_few_channels_without_the_source_get_0(bed):
    solving, _ = calibrate(bed, share=3 / 4)
    assert 12 <= np.count_nonzero(solving.result()[0].all(axis=0)) < 16
