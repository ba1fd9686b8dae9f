"""The slip and the least rate of a switch, as docs/guarantees.md defines them."""

from types import SimpleNamespace

import numpy as np

SIDE_SECONDS = 2
AFTER_SECONDS = 2.5
"""The old plan goes a moment after a switch returns, and 2 s more are judged."""


def of_switch(
    got: list[SimpleNamespace],
    positions: list[int],
    began: float,
    returned: float,
    over: float,
    rate: float | None,
    spacing: int,
) -> tuple[float, float]:
    """One reader `got` output up to these `positions`. Behind a backlog there is no due `rate`, and no slip.

    Each plan's usual delay and rate are taken from its side of the switch. Nothing after `over` counts.
    """
    times, reached = np.array([e.time for e in got]), np.array(positions)
    until = min(returned + AFTER_SECONDS, over, times[-1])
    first, last = np.searchsorted(times, [began, until])
    spans = (began - SIDE_SECONDS, began), (returned, min(returned + SIDE_SECONDS, until))
    sides = [np.arange(*np.searchsorted(times, span)) for span in spans]
    sides, slip = [side for side in sides if len(side) > 1], 0.0
    if rate is None:
        # A reader that never had to wait says nothing of the cluster's rate.
        if not sides or sum(e.waited for e in got[first:last]) < 0.01:
            return 0, 1
        rate = min(np.ptp(reached[side]) / np.ptp(times[side]) for side in sides)
    elif sides and first < last:
        delays = times - reached / rate
        slip = delays[first:last].max() - max(np.median(delays[side]) for side in sides)
    length = max(1, 4 * spacing / rate)
    starts = np.arange(max(first - 1, 0), last)
    starts = starts[times[starts] + length <= until]
    ends = np.searchsorted(times, times[starts] + length, "right") - 1
    return slip, ((reached[ends] - reached[starts]) / (rate * length)).min(initial=1)
