"""Solves a calibration scan for the gains of both polarisations, and tests them on data that they were not made from."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from retune.gains import fit_gains
from retune.observing.telescope import Telescope
from retune.tokens import Array

_LEAST_SHARE = 0.5
"""A feed that has fewer than this share of the best one's spectra is not measured, and keeps its gains."""


def solve(
    visibilities: Array, counts: Array, old: Array, telescope: Telescope, without: Sequence[int]
) -> tuple[Array | None, dict[str, Any]]:
    """The table `gains`, or `None` if `old` is as good, and a report.

    The sums are of voltages before any gains. Even integrations give the solution, and odd ones judge it.
    """
    antennas = len(telescope.antennas)
    rows, columns = np.tril_indices(antennas)
    fitted, significance = np.zeros(old.shape, complex), np.zeros(old.shape)
    present, problems, tests = np.zeros((antennas, 2), bool), {}, []
    for pol in range(2):
        first, second = 2 * rows + pol, 2 * columns + pol
        products = first * (first + 1) // 2 + second
        (means, spectra), (test, tested) = (
            _mean(visibilities[it::2], counts[it::2], products) for it in range(2)
        )
        own = np.minimum(spectra, tested)[rows == columns]
        present[:, pol] = (own > _LEAST_SHARE * own.max()) & ~np.isin(np.arange(antennas), without)
        tests.append(test)
        try:
            if np.count_nonzero(present[:, pol]) < 3:
                raise ValueError("under three antennas had samples")
            fitted[:, pol], significance[:, pol] = fit_gains(
                np.stack([means.real, means.imag], axis=-1),
                integrate=int(np.median(spectra[rows == columns][present[:, pol]])),
                leave_out=np.flatnonzero(~present[:, pol]).tolist(),
            )
        except ValueError as error:
            problems[pol] = str(error)

    # With one reference for both polarisations, the phase between them stays that of one antenna.
    reference = int(np.count_nonzero(fitted, axis=(1, 2)).argmax())
    gains, verdicts = old.copy(), {}
    for pol, name in enumerate(telescope.polarisations):
        is_solved = fitted[:, pol].any(axis=0)
        new = np.where(
            present[:, pol, None] & is_solved, _like(fitted[:, pol], old[:, pol], reference), old[:, pol]
        )
        before, after = (_beam_gain(tests[pol], it * present[:, pol, None]) for it in (old[:, pol], new))
        if pol not in problems and is_solved.mean() < 0.5:
            problems[pol] = f"the source was detected in only {is_solved.sum()} of {is_solved.size} channels"
        is_applied = pol not in problems and after > before
        gains[:, pol] = new if is_applied else old[:, pol]
        outcome = f"the beam's gain is {after:.3f} with the new gains, and {before:.3f} with the old"
        summary = f"{problems.get(pol, outcome)}, so {'they are set' if is_applied else 'the gains stay as they are'}"
        if is_applied and (
            dropped := [it for it, row in zip(telescope.antennas, new, strict=True) if not row.any()]
        ):
            summary += f"; these get 0: {', '.join(dropped)}"
        verdicts[name] = {
            "solved": pol not in problems,
            "applied": is_applied,
            "beam_gain_before": before,
            "beam_gain_after": after,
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


def _mean(visibilities: Array, counts: Array, products: Array) -> tuple[Array, Array]:
    """Of some products over all integrations, as complex [channels, products], and the spectra in each."""
    total = sum(it[:, products] @ np.array([1, 1j]) for it in visibilities)
    spectra = counts[:, 0, products, 0].sum(axis=0, dtype=np.int64)
    return total / spectra.clip(min=1), spectra


def _like(fitted: Array, old: Array, reference: int) -> Array:
    """The same solution, but each channel keeps its median modulus, and the reference antenna keeps its phase."""
    usual = np.median(np.abs(old[old != 0])) if old.any() else 1
    level = np.array([np.median(it[it > 0]) if it.any() else usual for it in np.abs(old).T])
    return np.asarray(fitted * level * np.exp(1j * (np.angle(old[reference]) - np.angle(fitted[reference]))))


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
