"""Ties a solution to the gains in force.

A calibrator shows only how the feeds of one polarisation differ. The factor that they have in common holds the flux
scale and the phase between the polarisations, so it comes from the *anchors*: feeds with an old gain and a new one.
"""

from __future__ import annotations

import numpy as np

from retune.tokens import Array

_SAME_TURN = 0.15
"""In radians. Two antennas whose phases have changed alike to within this have not drifted apart."""
_STEADY = 0.7
"""The least modulus of the mean of that difference across the band, as a unit vector."""


def anchored(fitted: Array, old: Array) -> tuple[Array, int]:
    """The solution with the scale and phases of `old`, and the reference antenna. Both are [antennas, 2, channels].

    A channel that has no anchor gets 0.
    """
    # A polarisation with no gain at all has nothing to keep.
    old = np.where(old.any(axis=(0, 2), keepdims=True), old, 1)
    is_anchor = (fitted != 0) & (old != 0)
    changes = np.divide(fitted, old, out=np.zeros(old.shape, complex), where=is_anchor)
    order, new = _by_trust(np.exp(1j * np.angle(changes)) * is_anchor), np.zeros(old.shape, complex)
    for pol, channel in np.argwhere(is_anchor.any(axis=0)):
        ratios = changes[order[is_anchor[order, pol, channel]], pol, channel]
        common = np.median(np.abs(ratios)) * np.exp(1j * np.angle(ratios[0]))
        new[:, pol, channel] = fitted[:, pol, channel] / common
    return new, int(order[0])


def _by_trust(turns: Array) -> Array:
    """The antennas, with the best reference first. `turns` has the change of each anchor's phase as a unit vector.

    One that has drifted would turn the array away from the feeds that were not measured, or turn U into V. So the
    reference is one whose change most others share. In an array that was never calibrated, it is the first.
    """
    coverage = np.count_nonzero(turns.all(axis=1), axis=1)
    between = (_apart(turns[:, 0] * turns[:, 1].conj()) < _SAME_TURN).sum(axis=1)
    has_majority = 2 * between > np.count_nonzero(coverage)
    apart = np.array([_apart(turns[:, pol]) for pol in range(2) if turns[:, pol].any()])
    apart = apart.max(axis=0) if len(apart) else np.zeros((len(turns), 1))
    alike = apart < _SAME_TURN
    spread = np.where(alike, apart, 0).sum(axis=1).round(3)
    is_patchy = 2 * coverage < coverage.max()
    return np.lexsort((-coverage, spread, -alike.sum(axis=1), ~has_majority, is_patchy))


def _apart(turns: Array) -> Array:
    """For each pair of antennas, the angle between their turns, or π if that is not the same across the band."""
    has = (turns != 0).astype(float)
    means = (turns @ turns.conj().T) / (has @ has.T).clip(min=1)
    return np.where(np.abs(means) > _STEADY, np.abs(np.angle(means)), np.pi)
