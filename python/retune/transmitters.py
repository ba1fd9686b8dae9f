"""Finds the channels whose gains were solved for a transmitter, and not for the source.

In one channel the two look alike. But a transmitter adds to the power that the antennas share, and it comes from
another direction. So a channel that is brighter than the band counts only if its gains continue those of the others.
"""

import numpy as np

from retune.tokens import Array

_BRIGHTER = 1.5
"""A transmitter with half of the source's power raises the shared power by so much."""
_FAR_BRIGHTER = 4
"""So much above the whole band, a channel is in doubt even if its neighbours are as bright."""
_FEW_CHANNELS = 32
"""With fewer, the shape of the band cannot be told from a transmitter."""
_SMOOTH = 0.8
"""If neighbouring channels are less alike than this, one says nothing of the next."""
_ALIKE = 0.95
"""A channel must be so nearly as like its neighbour as is usual. Gains that only just pass cost a tenth of the power."""


def taken_by_transmitters(gains: Array, shared: Array) -> Array:
    """Says of each channel whether its gains are in doubt. The channels may be in order of frequency, or in FFT order.

    `gains` are [antennas, channels], and `shared` is each channel's correlated power over the antennas' own noise.
    """
    taken, solved = np.zeros(len(shared), bool), np.flatnonzero(gains.any(axis=0))
    # A source that shows in only a part of the band is itself a line.
    if 2 * len(solved) < len(shared) or len(solved) < 3:
        return taken
    is_bright = _stands_out(shared[solved])
    bright, plain = solved[is_bright], solved[~is_bright]
    taken[bright] = True
    pairs = plain[:-1][np.diff(plain) == 1]
    if not len(bright) or not len(pairs):
        return taken

    voltages = np.divide(1, gains, out=np.zeros(gains.shape, complex), where=gains != 0)
    voltages /= np.array([np.median(it[it > 0]) if it.any() else 1 for it in np.abs(voltages)])[:, None]
    # A delay turns an antenna's phase by the same angle from each channel to the next.
    steps = np.angle((voltages[:, pairs + 1] * voltages[:, pairs].conj()).sum(axis=1))

    def likeness(channels: Array, neighbours: Array) -> Array:
        found = voltages[:, channels]
        expected = voltages[:, neighbours % len(shared)] * np.exp(1j * np.outer(steps, channels - neighbours))
        found, expected = found * (expected != 0), expected * (found != 0)
        sizes = np.linalg.norm(found, axis=0) * np.linalg.norm(expected, axis=0)
        return np.asarray(np.abs((found * expected.conj()).sum(axis=0)) / sizes.clip(min=1e-30))

    if (usual := np.median(likeness(pairs + 1, pairs))) >= _SMOOTH:
        # The edge of the band lies on one side at most, so either neighbour may vouch.
        ring = np.concatenate([plain[-1:] - len(shared), plain, plain[:1] + len(shared)])
        above = ring.searchsorted(bright)
        best = np.maximum(likeness(bright, ring[above - 1]), likeness(bright, ring[above]))
        taken[bright] = best < _ALIKE * usual
    return taken


def _stands_out(powers: Array) -> Array:
    usual = np.median(powers)
    if len(powers) < _FEW_CHANNELS:
        return np.asarray(powers > _BRIGHTER * usual)
    around = np.arange(-(len(powers) // 4), len(powers) // 4 + 1)
    nearby = np.array([np.median(powers.take(it + around, mode="wrap")) for it in range(len(powers))])
    return np.asarray(powers > np.minimum(_BRIGHTER * nearby, _FAR_BRIGHTER * usual))
