"""A synthetic sky, for trying programs out."""

from dataclasses import dataclass

from retune import _native
from retune.tokens import Array, Token, as_stream


@dataclass(frozen=True)
class Sky:
    """What a line of antennas sees: noise, a star, a transmitter's tone and a dispersed pulse.

    The first pulse sweeps down the band between samples 2**19 and 3 * 2**19, and it repeats every 2**22.
    """

    antennas: int
    seed: int = 0

    def __post_init__(self) -> None:
        if self.antennas < 1:
            raise ValueError("a sky needs an antenna")

    def samples(self, count: int, first: int = 0) -> Array:
        """Input for the standard chain, as int8 [count, antennas, 2]. A sample depends only on its number."""
        data, _ = _native.sky(self.seed, self.antennas, first, count)
        return as_stream(data, Token("ci8", (("antenna", self.antennas),)))

    def pulse_beam(self, beams: int) -> int:
        """The beam that points at the pulse, of so many with the default weights."""
        _, direction = _native.sky(self.seed, self.antennas, 0, 0)
        return round((direction + 1) * beams / 2) % beams
