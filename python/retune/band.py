"""Where an input lies in the radio spectrum."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from retune import _native
from retune.errors import ProgramError


@dataclass(frozen=True)
class Band:
    """The band that an input declares. `middle` and `width` are in hertz, or astropy quantities."""

    middle: float
    width: float
    sideband: str = "upper"
    """Or "lower"."""
    order: str | None = None
    """Of the input's channels, if it has any: "rising", "falling", "fft" or "shifted"."""

    def __post_init__(self) -> None:
        for name in ("middle", "width"):
            if hasattr(value := getattr(self, name), "to_value"):
                object.__setattr__(self, name, in_hertz(name, value))

    def frequencies(self, channels: int) -> NDArray[np.float64]:
        """The middle of each channel in hertz: the input's own, or else those that `channelize` makes of it."""
        return np.array(_native.frequencies((self.middle, self.width, self.sideband, self.order), channels))


def in_hertz(name: str, quantity: Any) -> float:
    if not quantity.isscalar or not hasattr(quantity, "unit") or not quantity.unit.is_equivalent("Hz"):
        raise ProgramError(f"cannot use the parameter `{name}`: {quantity} is not one frequency")
    return float(quantity.to_value("Hz"))
