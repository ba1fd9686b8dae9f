"""When each token of an output was, and at what frequency each of its channels is."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray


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
        """When each of these tokens begins, in UTC."""
        nanoseconds = np.rint(np.asarray(tokens) * self.interval * 1e9).astype("timedelta64[ns]")
        return np.asarray(self.start + nanoseconds)


def time_text(time: object) -> str:
    """Spells a time for the parser. An astropy `Time` prints in its own scale and only to the millisecond."""
    utc = getattr(time, "utc", None)
    return str(time if utc is None else type(utc)(utc, precision=9).isot)


def from_native(start: int | None, interval: float, frequencies: list[float] | None) -> Labels:
    first = np.datetime64("NaT", "ns") if start is None else np.datetime64(start, "ns")
    return Labels(first, interval, None if frequencies is None else np.array(frequencies))
