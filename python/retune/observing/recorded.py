"""What the files of one part hold, and what they lack."""

from __future__ import annotations

import math
from bisect import bisect
from collections.abc import Callable, Iterable
from functools import lru_cache
from pathlib import Path
from typing import Any

import numpy as np

from retune import _native
from retune.observing.archive import Archive, Part
from retune.observing.clipping import clipped_in_beams, clipped_in_sums, powers_of_feeds
from retune.observing.instrument import CORRELATOR, LEVELS, REAL, Instrument
from retune.tokens import Array

_NAMED = 4
"""So many stretches, feeds or channels are named in a verdict."""
_BYTES_AT_ONCE = 16 << 20

Stretch = tuple[int, int]


class Recorded:
    def __init__(self, part: Part, archive: Archive, instrument: Instrument) -> None:
        self._part, self._scan, self._archive, self._instrument = (
            part,
            archive.scan(part),
            archive,
            instrument,
        )
        sums = [self._array(it) for it in CORRELATOR]
        self.visibilities, self.counts = (it[: min(map(len, sums))] for it in sums)
        """As far as both have been recorded. An integration that lost input has spoilt counts no spectra."""
        self.levels = self._array(LEVELS) if LEVELS in instrument.monitors else np.empty(0)
        if len(self.counts):
            first, step = self._tokens(CORRELATOR[0]).start, instrument.steps[CORRELATOR[0]]
            for start, end in self._spoilt([*CORRELATOR, LEVELS]):
                self.counts[max(0, math.floor(start / step) - first) : math.ceil(end / step) - first] = 0

    def clipped(self, count: int) -> Array:
        """Whether any of the first integrations was clipped, in the shape of the gains."""
        found = np.zeros((2 * len(self._instrument.telescope.antennas), self._instrument.channels), bool)
        for number in range(count):
            found |= clipped_in_sums(self.visibilities, self.counts, self.levels, number)
        return found.reshape(-1, 2, self._instrument.channels)

    def faults(self) -> list[str]:
        """Words for all that is withheld, made from nothing or clipped. Antennas in `without` do not count."""
        scan, telescope = self._scan, self._instrument.telescope
        feeds = [
            antenna + pol
            for antenna in (f"{it} " for it in telescope.antennas)
            for pol in telescope.polarisations
        ]
        is_used = np.repeat(~np.isin(np.arange(len(telescope.antennas)), scan.without), 2)
        lost = _merged(self._spoilt({*scan.record, *CORRELATOR, *self._instrument.monitors}))
        empty, silent, is_silent = self._silences(is_used, lost)
        found = [
            (lost, "its input was lost"),
            (empty, "no feed had all of its samples"),
            (silent, f"nothing came from {_listed(np.compress(is_silent, feeds))}"),
        ]
        faults = [f"lacks {self._times(stretches)}, where {why}" for stretches, why in found if stretches]
        for what, (stretches, where) in self._clipping(is_used).items():
            channels = (f"{it / 1e6:.9g}" for it in np.sort(self._instrument.frequencies[where.any(axis=0)]))
            place = f"in {_listed(np.compress(where.any(axis=1), feeds))} at {_listed(channels)} MHz"
            faults.append(f"its {what} are clipped {place}, from {self._times(_merged(stretches))}")
        return faults

    def _silences(self, is_used: Array, lost: list[Stretch]) -> tuple[list[Stretch], list[Stretch], Array]:
        """Where all feeds lack samples, where some lack a whole integration, and which those are."""
        empty: list[Stretch] = []
        if REAL in self._instrument.monitors and len(real := self._array(REAL)):
            is_empty = [(it.reshape(len(it), -1)[:, is_used] < 1).all(axis=1) for it in _pieces(real)]
            empty = self._stretches(REAL, np.concatenate(is_empty))
        else:
            empty = [it for output in self._beams() for it in self._stretches(output, self._zeros(output))]
        lacking = {}
        for number in range(max(len(self.levels), len(self.counts))):
            output, powers = (
                (LEVELS, self.levels[number, 0].reshape(len(is_used), -1))
                if number < len(self.levels)
                else (CORRELATOR[0], powers_of_feeds(self.visibilities[number]))
            )
            feeds = is_used & ~powers.any(axis=1)
            if number < len(self.counts) and not feeds.any():
                # Two feeds may each have samples, and none at the same time.
                rows, columns = np.tril_indices(len(is_used))
                is_apart = (self.counts[number, 0, :, 0] == 0) & is_used[rows] & is_used[columns]
                feeds[rows[is_apart]] = feeds[columns[is_apart]] = True
            lacking[self._stretch(output, number)] = feeds
        empty = _outside(empty, lost)
        silent = _outside(
            [stretch for stretch, feeds in lacking.items() if feeds.any()], _merged(empty + lost)
        )
        return (
            _merged(empty),
            _merged(silent),
            np.any([is_used & False, *(lacking[it] for it in silent)], axis=0),
        )

    def _clipping(self, is_used: Array) -> dict[str, tuple[list[Stretch], Array]]:
        """For the beams and for the visibilities: when, and in which feeds and channels. A gain of 0 excuses it."""
        found: dict[str, tuple[list[Stretch], Array]] = {}
        load = lru_cache(maxsize=2)(np.load)

        def note(what: str, stretch: Stretch, where: Array) -> None:
            if (where := where & is_used[:, None]).any():
                stretches, all_feeds = found.setdefault(what, ([], where))
                stretches.append(stretch)
                all_feeds |= where

        for number in range(len(self.levels) if self._beams() else 0):
            start, end = self._stretch(LEVELS, number)
            gains = [load(it) for it in self._archive.gains_between(start, end)]
            spectra = (end - start) // self._instrument.spectrum
            note("beams", (start, end), clipped_in_beams(self.levels[number], gains, spectra))
        for number in range(len(self.counts) if CORRELATOR[0] in self._scan.record else 0):
            start, end = self._stretch(CORRELATOR[0], number)
            has_gain = np.any([load(it) for it in self._archive.gains_between(start, end)], axis=0)
            clipped = clipped_in_sums(self.visibilities, self.counts, self.levels, number)
            note("visibilities", (start, end), clipped & has_gain.reshape(clipped.shape))
        return found

    def _spoilt(self, outputs: Iterable[str]) -> list[Stretch]:
        """The positions of the tokens that are withheld, or that summed the zeros of lost input."""
        instrument, found = self._instrument, []
        samples = next(iter(instrument.program.inputs))
        for output in instrument.outputs.keys() & outputs:
            withheld, marked, losses = _native.recorded_losses(self._file(output), samples)
            step, own = instrument.steps[output], self._tokens(output)
            for start, end in losses if marked is not None else ():
                withheld.append(
                    (max(marked or 0, (start - instrument.overhang) // step), math.ceil(end / step))
                )
            withheld = [(max(first, own.start), min(end, own.stop)) for first, end in withheld]
            found += [(int(first * step), int(end * step)) for first, end in withheld if first < end]
        return found

    def _beams(self) -> list[str]:
        return [it for it in self._scan.record if it not in (*CORRELATOR, *self._instrument.monitors)]

    def _zeros(self, output: str) -> Array:
        """Which spectra are all zeros in the first beam's file. Only a program without `real` needs this."""
        path = self._file(output)
        if path.suffix == ".npy" or not path.exists():
            return np.array([it for piece in _pieces(self._array(output)) for it in _are_zeros(piece)], bool)
        token, data = self._instrument.outputs[output], np.asarray(np.memmap(path, np.uint8, "r"))
        size = math.prod(token.shape) * token.dtype.itemsize // dict(token.axes).get("beam", 1)
        data = data[4096 if path.suffix == ".dada" else data[:4096].tobytes().index(b"HEADER_END") + 10 :]
        spectra = data[: len(data) // size * size].reshape(-1, size)
        return np.array([it for piece in _pieces(spectra) for it in _are_zeros(piece)], bool)

    def _file(self, output: str) -> Path:
        path = self._archive.recorded(self._part, output)
        return path.with_name(path.name.replace("{beam}", "0"))

    def _array(self, output: str) -> Array:
        """A part that is too short for a token has no file. Changes to the array do not reach the disk."""
        path = self._file(output)
        return np.load(path, mmap_mode="c") if path.suffix == ".npy" and path.exists() else np.empty(0)

    def _tokens(self, output: str) -> range:
        return self._instrument.tokens(output, self._part.start, self._scan.end)

    def _stretch(self, output: str, number: int) -> Stretch:
        token, step = self._tokens(output).start + number, self._instrument.steps[output]
        return int(token * step), int((token + 1) * step)

    def _stretches(self, output: str, is_chosen: Array) -> list[Stretch]:
        edges = np.flatnonzero(np.diff(is_chosen, prepend=False, append=False)).reshape(-1, 2).tolist()
        return [(self._stretch(output, first)[0], self._stretch(output, end)[0]) for first, end in edges]

    def _times(self, stretches: list[Stretch]) -> str:
        utc = self._instrument.utc
        return _listed(stretches, lambda it: f"{utc(it[0])} to {utc(it[1])}")


def _pieces(tokens: Array) -> list[Array]:
    count = max(1, _BYTES_AT_ONCE * len(tokens) // max(1, tokens.nbytes))
    return [tokens[first : first + count] for first in range(0, len(tokens), count)]


def _are_zeros(tokens: Array) -> Array:
    return np.asarray(~tokens.reshape(len(tokens), -1).any(axis=1))


def _merged(stretches: list[Stretch]) -> list[Stretch]:
    merged: list[Stretch] = []
    for start, end in sorted(stretches):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def _outside(stretches: list[Stretch], others: list[Stretch]) -> list[Stretch]:
    """Those that do not lie within one of the others, which are merged."""
    starts, ends = [it[0] for it in others], [-1, *(it[1] for it in others)]
    return [(start, end) for start, end in stretches if ends[bisect(starts, start)] < end]


def _listed(items: Iterable[Any], spell: Callable[[Any], str] = str) -> str:
    items = list(items)
    return ", ".join(map(spell, items[:_NAMED])) + f" and {len(items) - _NAMED} more" * (len(items) > _NAMED)
