"""A synthetic sky, for trying programs out."""

from collections.abc import Sequence
from dataclasses import dataclass

from retune import _native
from retune.tokens import Array, Token, as_stream


@dataclass(frozen=True)
class Burst:
    """An impulse after the interstellar medium: a tone that falls through the band."""

    at: int
    """The sample at which it leaves the bottom of the band."""
    dm: float
    """The dispersion measure, in pc/cm³."""
    direction: float
    """The sine of its angle from the zenith. With the default weights, beam b points at 2 * b / beams - 1."""
    amplitude: float
    """At each antenna, beside receiver noise of about 26."""


@dataclass(frozen=True)
class Sky:
    """What a line of antennas sees: noise, a star, a transmitter's tone and a dispersed pulse.

    The first pulse sweeps down the band between samples 2**19 and 3 * 2**19, and it repeats every 2**22.
    """

    antennas: int
    seed: int = 0
    bursts: Sequence[Burst] | None = None
    """If given, these take the place of the pulse. An empty list gives a sky with nothing to find."""
    sample_rate: float = 39.0625e6
    frequency: float = 600e6
    """The middle of the band. Only bursts depend on it, and on the sample rate."""

    def __post_init__(self) -> None:
        if self.antennas < 1:
            raise ValueError("a sky needs an antenna")
        self._observe(0, 0)  # This checks the bursts.

    def samples(self, count: int, first: int = 0) -> Array:
        """Input for the standard chain, as int8 [count, antennas, 2]. A sample depends only on its number."""
        data, _ = self._observe(first, count)
        return as_stream(data, Token("ci8", (("antenna", self.antennas),)))

    def pulse_beam(self, beams: int) -> int:
        """The beam that points at the pulse, of so many with the default weights."""
        _, direction = self._observe(0, 0)
        return round((direction + 1) * beams / 2) % beams

    def _observe(self, first: int, count: int) -> tuple[_native.Owned, float]:
        bursts = [(it.at, it.dm, it.direction, it.amplitude) for it in self.bursts or ()]
        given, band = None if self.bursts is None else bursts, (self.sample_rate, self.frequency)
        return _native.sky(self.seed, self.antennas, first, count, given, band)
