"""The array's file: where the antennas are, what they sample, and which program makes their beams."""

from __future__ import annotations

import hashlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from retune.band import Band
from retune.observing.settings import Section
from retune.tokens import Array

_EARTH_RADII = (6.3e6, 6.4e6)
_LONGEST_CABLE = 1e-3
"""In seconds. A larger number is in metres or nanoseconds."""
_DERIVED = ("antennas", "max_delay", "sample_rate", "frequency", "sideband", "start")
"""The program's parameters that come from the rest of the file, or from the schedule."""


@dataclass(frozen=True, eq=False)
class Telescope:
    name: str
    antennas: list[str]
    """In the order of the input's axis `antenna`."""
    places: Array
    """ITRF metres, [antennas, 3]."""
    cables: Array
    """The seconds by which each antenna's signal is delayed."""
    polarisations: str
    """A letter for each place on the axis `pol`."""
    sample_rate: float
    frequency: float
    sideband: str
    lowest_elevation: float
    renew: float
    """The most seconds for which one table of delays or weights serves."""
    program: Path
    parameters: dict[str, Any]
    submit: dict[str, Any]
    """Options for `Cluster.submit`."""

    @staticmethod
    def read(path: Path) -> Telescope:
        keys = "name sample_rate frequency sideband polarisations lowest_elevation renew antennas program"
        file = Section.read(path).allow(*keys.split())
        names, places, cables = _antennas(file)
        sideband, polarisations = file.get("sideband", str, "upper"), file.get("polarisations", str).lower()
        file.choose(sideband, ["upper", "lower"], "sideband")
        file.choose(polarisations, ["xy", "yx", "rl", "lr"], "polarisations")

        program = Section(file.get("program"), f"{path}, [program]")
        options: dict[str, Any] = {
            key: program.number(key)
            for key in ("lead", "keep", "fill_after", "give_up_after")
            if key in program.values
        }
        parameters = {key: it for key, it in program.values.items() if key not in (*options, "file")}
        if derived := [key for key in _DERIVED if key in parameters]:
            raise program.error(
                f"`{derived[0]}` follows from the array and the schedule, so leave it out here"
            )
        if "gains" in parameters:
            parameters["gains"] = str(path.parent.absolute() / program.get("gains", str))
        return Telescope(
            name=file.get("name", str),
            antennas=names,
            places=places,
            cables=cables,
            polarisations=polarisations,
            sample_rate=float(file.number("sample_rate")),
            frequency=float(file.number("frequency")),
            sideband=sideband,
            lowest_elevation=file.number("lowest_elevation", 0, (-90, 90)),
            renew=file.number("renew", 3600, (0, 3601)),
            program=path.parent / program.get("file", str),
            parameters=parameters,
            submit=options,
        )

    @property
    def geometry(self) -> str:
        """A digest of all that the delays and weights take from the antennas."""
        return hashlib.sha256(self.places.tobytes() + self.cables.tobytes()).hexdigest()

    def band(self, samples: str) -> Band:
        return Band(self.frequency, self.sample_rate / (2 if samples == "real" else 1), self.sideband)


def _antennas(file: Section) -> tuple[list[str], Array, Array]:
    names, places, cables = [], [], []
    for number, values in enumerate(file.get("antennas", list), 1):
        antenna = Section(values, f"{file.place}, antenna {number}").allow("name", "position", "cable")
        name, position = antenna.get("name", str), antenna.get("position", list)
        if name in names:
            raise antenna.error(f"another antenna is called `{name}` too")
        is_vector = len(position) == 3 and all(type(it) in (int, float) for it in position)
        if not (is_vector and _EARTH_RADII[0] < np.linalg.norm(position) < _EARTH_RADII[1]):
            raise antenna.error(
                "`position` must be [x, y, z] in ITRF, in metres from the centre of the Earth"
            )
        names.append(name)
        places.append(position)
        cables.append(antenna.number("cable", 0, (-_LONGEST_CABLE, _LONGEST_CABLE)))
    if not names:
        raise file.error("there are no antennas")
    return names, np.array(places, float), np.array(cables, float)
