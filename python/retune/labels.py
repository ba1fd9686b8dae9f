"""When each token of an output was, and at what frequency each of its channels is."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

_SECOND = np.timedelta64(1, "s")
_JANUARIES = [*range(1973, 1981), 1988, 1990, 1991, 1996, 1999, 2006, 2009, 2017]
_JULYS = [1972, 1981, 1982, 1983, 1985, 1992, 1993, 1994, 1997, 2012, 2015]
_LEAPS = np.sort(np.array([f"{it}-01" for it in _JANUARIES] + [f"{it}-07" for it in _JULYS], "datetime64[ns]"))
"""When each leap second ended."""


@dataclass(frozen=True, eq=False)
class Labels:
    """The times and frequencies of an output, from the program's `start`, `sample_rate` and `frequency`."""

    start: np.datetime64
    """When token 0 begins, in UTC. It is NaT if the time of sample 0 is unknown."""
    interval: float
    """The seconds from one token to the next."""
    frequencies: NDArray[np.float64] | None
    """The middle of each channel, in hertz and in the order of the axis `channel`, if the output has that."""

    def times(self, tokens: ArrayLike) -> NDArray[np.datetime64]:
        """When each of these tokens begins, in UTC. A leap second repeats the second before it."""
        nanoseconds = np.rint(np.asarray(tokens) * self.interval * 1e9).astype("timedelta64[ns]")
        return time_after(self.start, nanoseconds)


def time_after(start: np.datetime64, spans: ArrayLike) -> NDArray[np.datetime64]:
    """The UTC so long after `start`, counting leap seconds. Each repeats the second before it."""
    elapsed = start + np.asarray(spans) + _LEAPS.searchsorted(start, "right") * _SECOND
    begun = (_LEAPS + np.arange(len(_LEAPS)) * _SECOND).searchsorted(elapsed, "right")
    return np.asarray(elapsed - begun * _SECOND)


def span_between(start: np.datetime64, time: np.datetime64) -> np.timedelta64:
    """The inverse of `time_after`."""
    leaps = int(_LEAPS.searchsorted(time, "right")) - int(_LEAPS.searchsorted(start, "right"))
    return time - start + leaps * _SECOND


def time_text(time: object) -> str:
    """Spells a time for the parser. An astropy `Time` prints in its own scale and only to the millisecond."""
    utc = getattr(time, "utc", None)
    return str(time if utc is None else type(utc)(utc, precision=9).isot)


def from_native(start: int | None, interval: float, frequencies: list[float] | None) -> Labels:
    first = np.datetime64("NaT", "ns") if start is None else np.datetime64(start, "ns")
    return Labels(first, interval, None if frequencies is None else np.array(frequencies))
