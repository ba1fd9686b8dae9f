"""Measures a running array's gains on a bright source, and corrects it for them."""

from __future__ import annotations

import warnings
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from retune import _native
from retune.cluster import Cluster
from retune.errors import ClusterError
from retune.gains import fit_band, for_each_channel, in_use
from retune.program import Program
from retune.streams import Consumer
from retune.tokens import Array, Token, as_stream, conform, find, tokens_by_name


class Calibration(tuple[Array, int]):
    """The pair of the gains that were set, and the position from which they apply."""

    significance: Array
    """Of each gain, as from `fit_gains`."""


def calibrate(
    cluster: Cluster,
    token: Token | str,
    *,
    integrate: int,
    every: int | None = None,
    response: ArrayLike = 1,
    leave_out: Sequence[int] = (),
    name: str = "calibration",
    input: str = "antennas",
    table: str = "gains",
    unpack: dict[str, Any] | None = None,
    reader: Cluster | None = None,
    **channelize: Any,
) -> Calibration:
    """Correlates a running array's input in a guest, solves for its gains, and sets its live table of gains.

    Returns the gains and the position from which they apply. It waits for `every` spectra of new input.

    Args:
        token: The type of the input, such as "ci8[antenna=512]".
        integrate: As for the stage `correlate`, and so is `every`.
        response: As for `fit_gains`, and so is `leave_out`.
        name: The guest's name. A run has each name once.
        reader: The same cluster with the right `read`, if `cluster` has only the right `control`.
        unpack: The arguments of the running program's `unpack`, if it has one.
        channelize: The arguments of its `channelize`, such as `channels` and `taps`, if it has one. If that follows
            the sky, `max_delay` and `delays` are by default those in force.
    """
    client, tables = cluster._client.tables()
    tokens = tokens_by_name(tables)
    gains_token = find(tokens, table, "table")
    delays = _Delays.before(client, table, tokens) if channelize and "delays" not in channelize else None
    if delays:
        channelize = {"max_delay": delays.max_delay, "delays": delays.contents} | channelize
    elif "delays" in channelize and "max_delay" not in channelize and (tracking := client.tracking(table)):
        channelize["max_delay"] = tracking[1]
    every = integrate if every is None else every
    guest = _correlator(input, token, unpack, channelize, integrate, every)
    # Check all this now, since the guest uses up its name and may take long.
    response = for_each_channel(response, guest.tables["correct.gains"].shape)
    conform(np.ones(response.shape, np.complex64), gains_token, table, stream=False)
    is_used = in_use(leave_out, len(response))

    added = cluster.add(guest, name, best_effort=True)
    try:
        outputs = (reader or cluster).read(added.outputs[0], best_effort=True)
        visibilities = _newest(outputs, every)
        if delays:
            while (start := added.start + (outputs.position - 1) * every * delays.step) < delays.start:
                visibilities = _newest(outputs, every)
            delays.check_in_force(client, start + integrate * delays.step)
    finally:
        cluster.remove(name, discard_unread=True)
    visibilities, spectra = _as_if_whole(visibilities, integrate, is_used)
    (gains, significance), taken = fit_band(visibilities, response, spectra, leave_out)
    if (lost := np.count_nonzero(~gains.any(axis=0))) * 2 > gains.shape[1]:
        raise ValueError(
            f"the source was not detected in {lost} of {gains.shape[1]} channels, which would have no signal, so the "
            "gains are unchanged; raise `integrate`, or choose a brighter source"
        )
    if taken.any():
        old = _in_force(client, table, gains_token, "calibrate again")[2]
        gains[:, taken] = old[:, taken] * is_used[:, None]
        channels = np.flatnonzero(taken).tolist()
        warnings.warn(f"channels {channels} seem to hold a transmitter, and keep their gains", stacklevel=2)
    result = Calibration((gains, cluster.set_table(table, gains)))
    result.significance = significance
    return result


def _correlator(
    input: str,
    token: Token | str,
    unpack: dict[str, Any] | None,
    channelize: dict[str, Any],
    integrate: int,
    every: int,
) -> Program:
    """With a filter bank of its own, it does not depend on the gains in force, and leaves the host's stages fused."""
    guest = Program()
    samples = guest.input(input, token)
    samples = guest.stage("unpack", samples, **unpack) if unpack else samples
    if channelize:
        spectra = guest.stage("channelize", samples, **channelize)
    else:
        spectra = guest.stage("transpose", samples, axes=["antenna", "channel"])
    guest.output("visibilities", voltages := guest.stage("correct", spectra))
    antennas = guest.tables["correct.gains"].shape[0]
    # One more channel is 1 unless an antenna's spectrum is all zeros, so its products count the spectra that arrived.
    greatest = guest.stage("max", guest.stage("power", voltages, type="i32"), axis="channel")
    ones = guest.stage("cast", guest.stage("clamp", greatest, max=1), type="ci8", overflow="saturate")
    ones = guest.stage("reshape", ones, axes=[f"antenna={antennas}", "channel=1"])
    both = guest.stage("join", voltages, ones, axis="channel")
    guest.output(
        "visibilities", guest.stage("correlate", both, integrate=integrate, every=every), overwrite=True
    )
    return guest


def _as_if_whole(sums: Array, integrate: int, is_used: Array) -> tuple[Array, int]:
    """The guest's sums, scaled up where spectra were missing, and the fewest spectra that any of them has."""
    counts, (rows, columns) = sums[-1, :, 0], np.tril_indices(len(is_used))
    # An antenna with no samples at all is dead, and gets 0.
    is_live = is_used & (counts[rows == columns] > 0)
    matters = is_live[rows] & is_live[columns]
    is_short = matters & (counts < integrate / np.where(rows == columns, 2, 4))
    if is_short.any():
        own = rows[is_short & (rows == columns)]
        antennas = np.unique(own if len(own) else [rows[is_short], columns[is_short]]).tolist()
        raise ValueError(
            f"antennas {antennas} lacked too many samples, so the gains are unchanged; calibrate again, or give "
            "them as `leave_out`"
        )
    return sums[:-1] * (integrate / counts.clip(min=1))[:, None], int(counts[matters].min(initial=integrate))


def _newest(outputs: Consumer, every: int) -> Array:
    visibilities = next(outputs, None)
    if visibilities is None:
        raise ClusterError(f"the input ended before {every} more spectra, so the gains are unchanged")
    return np.asarray(visibilities[-1])


def _in_force(client: _native.Client, table: str, token: Token, advice: str) -> tuple[int, str, Array]:
    """The position, hash and contents of a table's version at the horizon, where new gains can first act."""
    horizon, versions = client.versions(table)
    start, hash = max((it for it in versions if it[0] <= horizon), default=versions[0])
    if (contents := client.contents(hash)) is None:
        raise ClusterError(f"the nodes no longer hold `{table}`, so the gains are unchanged; {advice}")
    return start, hash, as_stream(contents, token)[0]


@dataclass(frozen=True)
class _Delays:
    """One version of the running program's table of delays."""

    table: str
    start: int
    hash: str
    contents: Array
    max_delay: int
    step: float
    """The positions from one spectrum to the next."""

    @staticmethod
    def before(client: _native.Client, gains: str, tokens: dict[str, Token]) -> _Delays | None:
        """The version at the horizon. `None` if their spectra have no delays."""
        if (tracking := client.tracking(gains)) is None:
            return None
        table, max_delay, step = tracking
        return _Delays(table, *_in_force(client, table, tokens[table], "give `delays`"), max_delay, step)

    def check_in_force(self, client: _native.Client, end: float) -> None:
        """Raises unless the program has used these delays from their start up to position `end`."""
        _, versions = client.versions(self.table)
        for start, hash in versions:
            if self.start <= start < end and hash != self.hash:
                raise ClusterError(
                    f"`{self.table}` changed at position {start}, before the measurement ended, so the gains are "
                    "unchanged; calibrate again"
                )
