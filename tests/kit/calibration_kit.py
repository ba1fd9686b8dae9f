"""A calibration of the telescope's program on a sky that repeats."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
from array_site import ROOT

import retune


def calibrate_on(bed, sky, *, integrate, **sizes):
    """`sky` has a column for each antenna. Returns the ended call of `calibrate`, and the versions of the gains."""
    samples = np.stack([sky.real, sky.imag], axis=-1).round().astype(np.int8)
    program = retune.Program.load(ROOT / "programs/kestrel.toml", antennas=sky.shape[1], beams=2, **sizes)
    cluster = bed.start(2)
    cluster.submit(program)
    with ThreadPoolExecutor() as pool:
        try:
            pool.submit(cluster.read("beams").all)
            source, token = cluster.source("antennas"), program.inputs["antennas"]
            solving = pool.submit(retune.calibrate, cluster, token, integrate=integrate, **sizes)
            while not solving.done():
                source.send(samples, timeout=120)
                source.flush(timeout=120)
            return solving, cluster._client.versions("gains")[1]
        finally:
            cluster.stop(discard_unread=True)
