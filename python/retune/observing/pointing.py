"""Which versions of `delays` and `weights` the scans need, and where the cluster's history shows them to be in force."""

from __future__ import annotations

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from retune import _native
from retune.cluster import Cluster
from retune.errors import ClusterError, Unreachable
from retune.observing.instrument import Instrument
from retune.observing.schedule import Scan
from retune.tokens import Array, as_bytes

TABLES = ("delays", "weights")
_BYTES_AHEAD, _VERSIONS_AHEAD = 64 << 20, range(2, 33)
"""How much of a table is set before its time. Every node holds it, and it is what a dead scheduler leaves to go on."""
_LABEL = re.compile(r"scan \S+ \((?P<key>\w+)\) until (?P<end>\d+)")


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
        # A search takes a pulse that few beams see for the sky's, and a silent beam would count as one that saw
        # nothing. So the spare beams repeat those in use, each equally often.
        copies = instrument.beams // len(ra)
        weights[:, : copies * len(ra)] = np.tile(
            tracker.weights(ra, dec, instrument.channels, middle), (1, copies, 1, 1)
        )
        weights[:, :, self.scan.without] = 0
        return weights


class Pointer:
    """Makes the cluster's tables what the scans need."""

    def __init__(self, cluster: Cluster, instrument: Instrument) -> None:
        self._cluster, self._instrument = cluster, instrument
        self._prepared: list[tuple[Span, Array]] = []
        self._last: list[tuple[Span, Array]] = []
        """A large table takes longer to make than the cluster allows for asking again."""

    def prepare(self, scan: Scan) -> None:
        """Makes a scan's first tables, so that they can be set as soon as it is accepted."""
        spans = [next(_spans([scan], table, 0)) for table in TABLES]
        self._prepared = [(it, self._contents(it)) for it in spans]

    def step(self, scans: list[Scan], earliest: int) -> bool:
        """Sets or withdraws something, and returns whether there was anything to do."""
        horizon, history = read_history(self._cluster._client)
        coming = [(it, label["key"]) for it in history if (label := _LABEL.fullmatch(it.origin))]
        coming = [(it, key) for it, key in coming if it.table in TABLES and it.start > horizon]
        keys = {scan.key for scan in scans}
        if cancelled := [it for it, key in coming if key not in keys]:
            self._withdraw(cancelled)
            return True
        if (update := next_update(scans, history, earliest, self._instrument)) is None:
            return False
        at, span = update
        self._last = [(span, contents := self._contents(span))]
        try:
            self._cluster._client.set_table(span.table, as_bytes(contents), at, span.origin)
        except Unreachable:
            raise
        except ClusterError:
            # The nodes may have no room, and the versions of later scans can be set again.
            if not (later := [it for it, _ in coming if it.start > at]):
                raise
            self._withdraw([max(later, key=lambda it: it.start)])
        return True

    def _contents(self, span: Span) -> Array:
        made = next((table for it, table in self._prepared + self._last if it == span), None)
        return np.ascontiguousarray(span.contents(self._instrument)) if made is None else made

    def _withdraw(self, versions: list[Version]) -> None:
        for table in {it.table for it in versions}:
            self._cluster._client.withdraw_tables(table, [it.start for it in versions if it.table == table])


def read_history(client: _native.Client) -> tuple[int, list[Version]]:
    """With the horizon, before which it is final."""
    horizon, versions = client.history()
    return horizon, [Version(*it) for it in versions]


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
            # A version that somebody else has set is overwritten where it stands.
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
            if (label := _LABEL.fullmatch(version.origin)) and label["key"] == scan.key:
                good.append((version.start, min(following, int(label["end"]))))
        common = ((max(a, c), min(b, d)) for a, b in stretches for c, d in good)
        stretches = [(a, b) for a, b in common if a < b]
    return stretches
