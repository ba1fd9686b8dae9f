"""Which versions of `delays` and `weights` the scans need, and where the cluster's history shows them to be in force."""

from __future__ import annotations

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from retune.observing.instrument import Instrument
from retune.observing.schedule import Scan
from retune.tokens import Array

TABLES = ("delays", "weights")
_BYTES_AHEAD, _VERSIONS_AHEAD = 64 << 20, range(2, 33)
"""How much of a table is set before its time. Every node holds it, and it is what a dead scheduler leaves to go on."""


class Version(NamedTuple):
    table: str
    start: int
    hash: str
    origin: str


@dataclass(frozen=True)
class Span:
    """The positions of a scan that one version of a table serves."""

    scan: Scan
    table: str
    start: int
    end: int

    @property
    def origin(self) -> str:
        """The label that the cluster commits with the version."""
        return f"scan {self.scan.name} ({self.scan.key}) until {self.end}"

    def contents(self, instrument: Instrument) -> Array:
        tracker = instrument.tracker(*self.scan.beams[0])
        if self.table == "delays":
            seconds = (self.end - self.start) / instrument.telescope.sample_rate
            return tracker.delays(round(instrument.sample(self.start)), seconds)
        (ra, dec), middle = (
            np.transpose(self.scan.beams),
            round(instrument.sample((self.start + self.end) / 2)),
        )
        weights = np.zeros(instrument.tables["weights"].shape, np.int8)
        weights[:, : len(ra)] = tracker.weights(ra, dec, instrument.channels, middle)
        weights[:, :, self.scan.without] = 0
        return weights


def next_update(
    scans: list[Scan], history: list[Version], earliest: int, instrument: Instrument
) -> tuple[int, Span] | None:
    """The first position from `earliest` on at which a table is not what its scan needs."""
    earliest, updates = -(-earliest // instrument.grid) * instrument.grid, []
    for table in TABLES:
        token, versions = instrument.tables[table], [it for it in history if it.table == table]
        ahead = _BYTES_AHEAD // (int(np.prod(token.shape)) * token.dtype.itemsize)
        count = min(max(ahead, _VERSIONS_AHEAD[0]), _VERSIONS_AHEAD[-1])
        for _, span in zip(range(count), _spans(scans, table, earliest), strict=False):
            start = max(span.start, earliest)
            first = [it.origin for it in versions if it.start <= start][-1:]
            # A version cannot be withdrawn, so one that an earlier schedule left is overwritten where it stands.
            strays = [it.start for it in versions if start < it.start < span.end and it.origin != span.origin]
            updates += [(at, span) for at in ([start] if first != [span.origin] else strays)]
    return min(updates, key=lambda it: it[0], default=None)


def _spans(scans: list[Scan], table: str, earliest: int) -> Iterator[Span]:
    """Those that end after `earliest`, in order."""
    for scan in scans:
        step = scan.renewals[table]
        if scan.end > earliest:
            for start in range(scan.start + max(0, earliest - scan.start) // step * step, scan.end, step):
                yield Span(scan, table, start, min(start + step, scan.end))


def pointed(scan: Scan, history: list[Version], start: int, end: int) -> list[tuple[int, int]]:
    """The stretches of a scan, between two positions, in which both tables are its own and have not run out."""
    stretches = [(max(start, scan.start), min(end, scan.end))]
    for table in TABLES:
        versions, good = [it for it in history if it.table == table], []
        for version, following in zip(versions, [*(it.start for it in versions[1:]), end], strict=True):
            if label := re.fullmatch(rf"scan \S+ \({scan.key}\) until (\d+)", version.origin):
                good.append((version.start, min(following, int(label[1]))))
        common = ((max(a, c), min(b, d)) for a, b in stretches for c, d in good)
        stretches = [(a, b) for a, b in common if a < b]
    return stretches
