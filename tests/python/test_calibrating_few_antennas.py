"""`calibrate` on four sound antennas with a very bright source."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from array_site import ROOT

import retune

ANTENNAS, SIZES = 4, {"channels": 64, "taps": 4}


def calibrate(bed, second):
    """The source has 20 times the amplitude of the noise, and another has `second` times that of the source."""
    rng = np.random.default_rng(0)

    def noise(columns):
        return rng.normal(size=(1 << 19, columns)) + 1j * rng.normal(size=(1 << 19, columns))

    other = noise(1)
    delayed = np.hstack([np.roll(other, delay, axis=0) for delay in (0, 5, 11, 18)])
    sky = 20 * (noise(1) + second * delayed) + noise(ANTENNAS)
    samples = np.stack([sky.real, sky.imag], axis=-1).round().astype(np.int8)
    program = retune.Program.load(ROOT / "programs/kestrel.toml", antennas=ANTENNAS, beams=2, **SIZES)
    cluster = bed.start(2)
    cluster.submit(program)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(cluster.read("beams").all)
            source = cluster.source("antennas")
            solving = pool.submit(
                retune.calibrate, cluster, program.inputs["antennas"], integrate=4096, **SIZES
            )
            while not solving.done():
                source.send(samples, timeout=120)
                source.flush(timeout=120)
        finally:
            cluster.stop(discard_unread=True)
    gains, _ = solving.result()
    assert gains.all(), f"sound antennas got 0: {np.count_nonzero(gains == 0)} of {gains.size} gains"


def test_a_second_source_with_a_tenth_of_the_power_takes_no_gain_away(bed):
    calibrate(bed, second=0.3)


def test_control_one_source(bed):
    calibrate(bed, second=0)
