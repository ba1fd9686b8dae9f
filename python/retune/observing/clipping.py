"""Tells which spectra lost power where they were rounded to 8 bits: before the correlator, and after the gains."""

from __future__ import annotations

import math

import numpy as np

from retune.tokens import Array

_FULL_SCALE = 127
_LEAST_KEPT = 0.99
"""Of the amplitude. Noise whose parts have an rms of 40 keeps 0.9986, and with 50 it keeps this."""
_MOST_POWER = 6000
"""In a spectrum, for a program without `levels`. Noise that has so much has lost 2% of its amplitude."""


def powers_of_feeds(sums: Array) -> Array:
    """The autocorrelations in one output of the correlator, as [feeds, channels]."""
    feeds = np.arange(math.isqrt(2 * sums.shape[1]))
    return np.asarray(sums[:, feeds * (feeds + 3) // 2, 0].T)


def clipped_in_sums(visibilities: Array, counts: Array, levels: Array | None, number: int) -> Array:
    """For each feed and channel of one integration, whether the correlator was given clipped spectra."""
    kept, spectra = powers_of_feeds(visibilities[number]), powers_of_feeds(counts[number])
    if levels is None or number >= len(levels):
        return np.asarray((spectra > 0) & (kept > _MOST_POWER * spectra))
    return np.asarray((spectra > 0) & _has_lost(levels[number, 0].reshape(kept.shape), kept, spectra))


def clipped_in_beams(levels: Array, gains: list[Array], spectra: int) -> Array:
    """The same for the beams, from one output of `levels` and the gains that were in force during it."""
    offered, kept = levels.reshape(2, -1, levels.shape[-1])
    least = np.abs(gains).min(axis=0).reshape(kept.shape).astype(float)
    return _has_lost(offered * least**2, kept, np.array(spectra))


def _has_lost(offered: Array, kept: Array, spectra: Array) -> Array:
    """Both are sums of power over so many spectra."""
    # Rounding moves a value by at most √½, and the root of a sum by 0.29 as a rule, however many terms it has.
    rounding = np.minimum(np.sqrt(spectra / 2), 3)
    return np.asarray(
        (offered > _FULL_SCALE**2) & (np.sqrt(kept) < _LEAST_KEPT * np.sqrt(offered) - rounding)
    )
