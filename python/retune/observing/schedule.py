"""The schedule's file, and which changes of it can still be made."""

from __future__ import annotations

import hashlib
import json
import re
from dataclasses import asdict, dataclass, replace
from itertools import pairwise
from pathlib import Path

import numpy as np

from retune import _native
from retune.labels import span_between, time_after
from retune.observing.instrument import CORRELATOR, Instrument
from retune.observing.settings import ScheduleError, Section
from retune.tracking import SPEED_OF_LIGHT

_EARTH_RATE = 7.2921e-5
"""In radians a second."""
_MAX_DRIFT = 0.2
"""How far the phase of the outermost antenna may stray from its weight, in radians. It costs about 1% of the power."""
_SHORTEST_RENEWAL = 1.0
_LONGEST_SCAN = 7 * 86_400
_ELEVATION_STEP = 300.0
"""In seconds. Between two such moments, a source can dip no more than 0.004 degrees below both."""
_LEAST_INTEGRATIONS = 4
"""Half of a calibration is measured. Half of that gives the gains, and the rest tests them."""


@dataclass(frozen=True)
class Scan:
    name: str
    source: str
    beams: list[list[float]]
    """The right ascension and declination of each, in degrees. The first is the source's, and the phase centre."""
    start: int
    end: int
    record: dict[str, str]
    """The extension of the files of each output."""
    without: list[int]
    calibrate: bool
    renewals: dict[str, int]
    """For `delays` and `weights`, the positions for which one version is good."""
    key: str = ""
    """A digest of all that, and of the array."""


def read_start(path: Path) -> np.datetime64:
    return Section.read(path).time("start")


class ScheduleReader:
    def __init__(self, path: Path, instrument: Instrument) -> None:
        self.path, self._instrument = path, instrument
        self._risen: set[str] = set()
        """The keys of scans whose elevation has been checked, which is slow."""

    def read(self) -> list[Scan]:
        """The scans in the order of their times, if nothing is wrong with the file itself."""
        file = Section.read(self.path).allow("start", "record", "scans")
        if file.time("start") != self._instrument.start:
            raise file.error(f"`start` must stay {self._instrument.start}Z for as long as the run lasts")
        timed: list[tuple[np.timedelta64, np.timedelta64, Scan]] = []
        for number, values in enumerate(file.get("scans", list), 1):
            section = Section(values, f"{self.path}, scan {number}")
            section.allow(*"name source ra dec at seconds record beams without calibrate".split())
            follows = timed and "at" not in section.values
            begins = timed[-1][1] if follows else span_between(self._instrument.start, section.time("at"))
            ends = begins + np.timedelta64(
                round(section.number("seconds", within=(0, _LONGEST_SCAN)) * 1e9), "ns"
            )
            scan = self._scan(section, begins, ends, file.get("record", list, []))
            if any(scan.name == other.name for *_, other in timed):
                raise section.error(f"another scan is called `{scan.name}` too")
            timed.append((begins, ends, scan))
        timed.sort(key=lambda it: it[0])
        for (_, ends, first), (begins, _, second) in pairwise(timed):
            if begins < ends:
                overlap = (ends - begins) / np.timedelta64(1, "s")
                raise file.error(
                    f"scans overlap: `{second.name}` begins {overlap:g} s before `{first.name}` ends"
                )
        return [scan for *_, scan in timed]

    def _scan(
        self, section: Section, begins: np.timedelta64, ends: np.timedelta64, record: list[str]
    ) -> Scan:
        """The two times count from `start`."""
        instrument, telescope = self._instrument, self._instrument.telescope
        source = section.get("source", str)
        stamp = re.sub("[-:]", "", str(np.datetime_as_string(time_after(instrument.start, begins), "s")))
        name = section.get("name", str, stamp + "_" + re.sub(r"[^\w+.-]", "_", source))
        if not re.fullmatch(r"\w[\w+.-]{0,99}", name):
            raise section.error(f"`{name}` cannot name a folder; use up to 100 letters, digits and `_+-.`")
        section.place += f" ({name})"
        if begins < np.timedelta64(0):
            raise section.error(f"its time has passed: it is before `start`, {instrument.start}Z")
        start, end = max(0, instrument.position(begins)), instrument.position(ends)
        calibrate = section.get("calibrate", bool, False)
        least = instrument.grid
        if calibrate:
            with section.blamed():
                instrument.check_recording(CORRELATOR[0], "uvh5")
            least = _LEAST_INTEGRATIONS * int(instrument.steps[CORRELATOR[0]])
        if end - start < least:
            raise section.error(f"it is too short, and needs {least / telescope.sample_rate:g} s or more")
        without = {
            section.choose(it, telescope.antennas, "antenna") for it in section.get("without", list, [])
        }
        if len(telescope.antennas) - len(without) < (3 if calibrate else 1):
            raise section.error("it has too few antennas left")
        beams, files = self._beams(section, source), self._files(section, section.get("record", list, record))
        if not files and not calibrate:
            raise section.error('it records nothing; give it something like `record = ["beams.fil"]`')

        renewals = self._renewals(section, beams)
        scan = Scan(name, source, beams, start, end, files, sorted(without), calibrate, renewals)
        whole = json.dumps([asdict(scan), telescope.geometry], sort_keys=True)
        scan = replace(scan, key=hashlib.sha256(whole.encode()).hexdigest()[:16])
        if scan.key not in self._risen:
            self._check_elevation(section, scan)
            self._risen.add(scan.key)
        return scan

    def _beams(self, section: Section, source: str) -> list[list[float]]:
        further = [
            Section(it, f"{section.place}, `beams`").allow("ra", "dec")
            for it in section.get("beams", list, [])
        ]
        if len(further) >= self._instrument.beams:
            raise section.error(
                f"it needs {len(further) + 1} beams, and the program has {self._instrument.beams}"
            )
        with section.blamed():
            return [
                list(_native.pointing(source, str(it.get("ra")), str(it.get("dec"))))
                for it in (section, *further)
            ]

    def _files(self, section: Section, record: list[str]) -> dict[str, str]:
        files = {}
        for entry in record:
            output, dot, extension = str(entry).rpartition(".")
            if not dot:
                raise section.error(
                    f"`record` lists outputs with the extensions of their files, as in `{entry}.npy`"
                )
            section.choose(output, list(self._instrument.outputs), "output")
            section.choose(extension, ["fil", "dada", "uvh5", "npy"], "extension")
            if output in files:
                raise section.error(f"`record` has `{output}` twice")
            try:
                self._instrument.check_recording(output, extension)
            except ValueError as error:
                raise section.error(f"cannot record `{entry}`: {error}") from None
            files[output] = extension
        if section.get("calibrate", bool, False) or "uvh5" in files.values():
            if other := [it for it in CORRELATOR if files.get(it) in ("fil", "dada")]:
                raise section.error(f"`{other[0]}` can be recorded only as .npy or .uvh5 here")
        return files

    def _renewals(self, section: Section, beams: list[list[float]]) -> dict[str, int]:
        """A beam away from the phase centre turns with the Earth, and its weights are right only in mid-span."""
        telescope, grid = self._instrument.telescope, self._instrument.grid
        ra, dec = np.radians(beams).T
        directions = np.stack([np.cos(dec) * np.cos(ra), np.cos(dec) * np.sin(ra), np.sin(dec)], axis=1)
        offset = np.linalg.norm(directions - directions[0], axis=1).max()
        radius = np.linalg.norm(telescope.places - telescope.places.mean(axis=0), axis=1).max()
        drift = (
            2 * np.pi * self._instrument.frequencies.max() / SPEED_OF_LIGHT * radius * offset * _EARTH_RATE
        )
        seconds = 2 * _MAX_DRIFT / max(drift, 1e-9)
        if seconds < (shortest := max(_SHORTEST_RENEWAL, grid / telescope.sample_rate)):
            limit = np.degrees(offset * seconds / shortest)
            raise section.error(
                f"weights cannot follow a beam that is over {limit:.2g} degrees from the source"
            )
        spans = {"delays": telescope.renew, "weights": min(telescope.renew, seconds)}
        return {table: max(1, int(it * telescope.sample_rate / grid)) * grid for table, it in spans.items()}

    def _check_elevation(self, section: Section, scan: Scan) -> None:
        instrument, telescope = self._instrument, self._instrument.telescope
        count = 2 + int((scan.end - scan.start) / telescope.sample_rate / _ELEVATION_STEP)
        positions, (ra, dec) = np.linspace(scan.start, scan.end, count), np.transpose(scan.beams)
        with section.blamed():
            elevations = (tracker := instrument.tracker(*scan.beams[0])).elevations(ra, dec, positions)
            # A table that could not be made would leave an accepted scan unobserved.
            tracker.delays(
                scan.start, min(scan.renewals["delays"], scan.end - scan.start) / telescope.sample_rate
            )
        beam, moment = np.unravel_index(elevations.argmin(), elevations.shape)
        if (lowest := elevations.min()) < telescope.lowest_elevation:
            limit = (
                "the horizon" if lowest < 0 else f"`lowest_elevation`, {telescope.lowest_elevation:g} degrees"
            )
            raise section.error(
                f"{f'beam {beam}' if beam else scan.source} is below {limit}: its elevation is {lowest:.1f} degrees "
                f"at {instrument.utc(positions[moment])}"
            )


def amended(
    accepted: list[Scan], wanted: list[Scan], earliest: int, instrument: Instrument, slack: int = 0
) -> list[Scan]:
    """The scans to go on with, if nothing can change before position `earliest`.

    A scan that is over stays as it was, whether or not the file still lists it. A refusal names a time that will
    still do once `slack` more positions have passed.
    """
    begun = {scan.name: scan for scan in accepted if scan.start < earliest}
    keys, soonest = {scan.key for scan in wanted}, instrument.utc(earliest + slack + instrument.grid)
    for scan in begun.values():
        if scan.end > earliest and scan.key not in keys:
            raise ScheduleError(
                f"`{scan.name}` has begun, so it cannot be changed or removed; only scans from {soonest} on can"
            )
    for scan in wanted:
        old = begun.get(scan.name)
        if old is None and scan.start < earliest:
            raise ScheduleError(
                f"the time of `{scan.name}`, {instrument.utc(scan.start)}, has passed; "
                f"the earliest that will do is {soonest}"
            )
        if old is not None and old.key != scan.key and scan.end > earliest:
            raise ScheduleError(f"an earlier scan was called `{scan.name}`; choose another name")
    return [*begun.values(), *(scan for scan in wanted if scan.name not in begun)]
