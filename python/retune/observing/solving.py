"""Solves a calibration scan for the gains of both polarisations, and tests them on data that they were not made from."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from retune.gains import fit_band
from retune.observing.anchoring import anchored
from retune.observing.telescope import Telescope
from retune.tokens import Array

_LEAST_SHARE = 0.5
"""A feed that has less than this share of the spectra is not measured, and keeps its gains."""
_LEAST_IN_COMMON = 0.25
"""So does one that has less than this share in common with another."""


def solve(
    visibilities: Array,
    counts: Array,
    old: Array,
    telescope: Telescope,
    without: Sequence[int],
    spectra: int | None = None,
    clipped: Array | None = None,
) -> tuple[Array | None, dict[str, Any]]:
    """The table `gains`, or `None` if `old` is as good, and a report.

    The sums are of voltages before any gains. Even integrations give the solution, and odd ones judge it.

    Args:
        spectra: In a whole integration. By default the fullest is taken to be whole.
        clipped: Whether the correlator has clipped each feed in each channel, in the shape of `old`.
    """
    antennas, spectra = len(telescope.antennas), spectra or max(1, int(counts.max()))
    clipped = np.zeros(old.shape, bool) if clipped is None else clipped
    rows, columns = np.tril_indices(antennas)
    fitted, significance = np.zeros(old.shape, complex), np.zeros(old.shape)
    present, spoilt = np.zeros((antennas, 2), bool), np.zeros(old.shape[1:], bool)
    problems, tests = {}, []
    for pol in range(2):
        first, second = 2 * rows + pol, 2 * columns + pol
        products = first * (first + 1) // 2 + second
        (means, summed), (test, tested) = (
            _mean(visibilities[it::2], counts[it::2], products) for it in range(2)
        )
        is_fit = (summed + tested)[rows == columns] >= _LEAST_SHARE * spectra * len(counts)
        is_fit &= ~np.isin(np.arange(antennas), without) & (clipped[:, pol].mean(axis=1) <= 0.5)
        shares = np.minimum(summed / len(counts[::2]), tested / len(counts[1::2])) / spectra
        present[:, pol] = here = _overlapping(shares, is_fit)
        spoilt[pol] = clipped[here, pol].any(axis=0)
        means[spoilt[pol]] = 0
        tests.append(test)
        try:
            if np.count_nonzero(here) < 3:
                raise ValueError("under three antennas had half of their samples, unclipped")
            (fitted[:, pol], significance[:, pol]), taken = fit_band(
                np.stack([means.real, means.imag], axis=-1),
                response=1,
                integrate=int(summed[here[rows] & here[columns]].min()),
                leave_out=np.flatnonzero(~here).tolist(),
            )
            spoilt[pol] |= taken
        except ValueError as error:
            problems[pol] = str(error)

    solution, reference = anchored(fitted, old)
    gains, verdicts = old.copy(), {}
    for pol, name in enumerate(telescope.polarisations):
        is_detected, is_solved = fitted[:, pol].any(axis=0), solution[:, pol].any(axis=0)
        new = np.where(present[:, pol, None] & is_solved, solution[:, pol], old[:, pol])
        before, after = (_beam_gain(tests[pol], it * present[:, pol, None]) for it in (old[:, pol], new))
        if pol not in problems and is_detected.mean() < 0.5:
            problems[pol] = f"the source was detected in only {is_detected.sum()} of {old.shape[2]} channels"
        if pol not in problems and not is_solved.any():
            problems[pol] = "no feed that sees the source has an old gain, to give the scale and the phase"
        is_applied = pol not in problems and after > before
        gains[:, pol] = new if is_applied else old[:, pol]
        outcome = f"the beam's gain is {after:.3f} with the new gains, and {before:.3f} with the old"
        summary = f"{problems.get(pol, outcome)}, so {'they are set' if is_applied else 'the gains stay as they are'}"
        if is_applied and (
            dropped := [it for it, row in zip(telescope.antennas, new, strict=True) if not row.any()]
        ):
            summary += f"; these get 0: {', '.join(dropped)}"
        if spoilt[pol].any():
            summary += f"; channels that are clipped or hold a transmitter keep theirs: {spoilt[pol].sum()}"
        verdicts[name] = {
            "solved": pol not in problems,
            "applied": is_applied,
            "beam_gain_before": before,
            "beam_gain_after": after,
            "spoilt_channels": np.flatnonzero(spoilt[pol]).tolist(),
            "summary": summary,
        }
    quality = {
        antenna: {
            name: _quality(fitted[index, pol], significance[index, pol], bool(present[index, pol]))
            for pol, name in enumerate(telescope.polarisations)
        }
        for index, antenna in enumerate(telescope.antennas)
    }
    report = {"reference": telescope.antennas[reference], "polarisations": verdicts, "antennas": quality}
    return gains if any(it["applied"] for it in verdicts.values()) else None, report


def _overlapping(shares: Array, is_fit: Array) -> Array:
    """Those of the fit feeds that have enough spectra in common with each other. `shares` is of each product."""
    is_short, kept = np.zeros((len(is_fit), len(is_fit)), bool), is_fit.copy()
    is_short[np.tril_indices(len(is_fit))] = shares < _LEAST_IN_COMMON
    is_short = is_short | is_short.T
    while (lacks := (is_short & kept).sum(axis=1) * kept).any():
        kept[lacks.argmax()] = False
    return kept


def _mean(visibilities: Array, counts: Array, products: Array) -> tuple[Array, Array]:
    """Of some products over all integrations, as complex [channels, products], and the spectra in each."""
    total = sum(it[:, products] @ np.array([1, 1j]) for it in visibilities)
    spectra = counts[:, 0, products, 0].sum(axis=0, dtype=np.int64)
    return total / spectra.clip(min=1), spectra


def _beam_gain(means: Array, gains: Array) -> float:
    """The power of the beam over the sum of its antennas' powers, as a mean over channels. Noise alone gives 1."""
    rows, columns = np.tril_indices(len(gains))
    terms = (means * (gains[rows] * gains[columns].conj()).T).real
    cross, own = terms[:, rows != columns].sum(axis=1), terms[:, rows == columns].sum(axis=1)
    return float(np.mean(1 + 2 * cross / own.clip(min=np.finfo(float).tiny)))


def _quality(fitted: Array, significance: Array, is_present: bool) -> dict[str, Any]:
    works = fitted != 0
    return {
        "measured": is_present,
        "significance": round(float(np.median(significance)), 1),
        "usable_channels": round(float(works.mean()), 3),
        "amplitude": round(float(np.median(1 / np.abs(fitted[works]))), 3) if works.any() else None,
    }
