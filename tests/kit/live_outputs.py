"""Reads the outputs of `programs/live.toml`, and checks them against what was sent."""

import numpy as np
from array_site import CHANNELS, INTEGRATE, TAPS
from numpy.lib.stride_tricks import sliding_window_view


def read_outputs(site):
    return [site.start(f"read {name} --to {name}.npy") for name in ["beams", "real"]]


def stored(site, end):
    """The samples before `end` and their flags, as the cluster has them."""
    for name in ["antennas", "arrived"]:
        site.retune(f"dump {name} --from 0 --to {end} --output {name}.npy --force")
    return site.load("antennas.npy"), site.load("arrived.npy")


def check(site, readers, sent, flags):
    """Flagged samples are zeros, all others are what was sent, and the outputs follow from that."""
    for reader in readers:
        site.finish(reader)
    samples = sent * flags.repeat(CHANNELS, axis=0)[..., None].astype(np.int8)
    found_samples, found_flags = stored(site, len(sent))
    np.testing.assert_array_equal(found_flags, flags)
    np.testing.assert_array_equal(found_samples, samples)
    assert site.load("beams.npy").tobytes() == site.reference(antennas=samples, arrived=flags).tobytes()
    windows = sliding_window_view(flags, INTEGRATE + TAPS - 1, axis=0)[::INTEGRATE]
    np.testing.assert_allclose(site.load("real.npy"), windows.mean(axis=-1), rtol=1e-6)
    assert len(site.load("real.npy")) == len(site.load("beams.npy"))
