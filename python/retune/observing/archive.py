"""The folder of a night: its scans' files, and the records by which a scheduler goes on after a crash."""

from __future__ import annotations

import fcntl
import io
import json
import os
import secrets
import threading
from bisect import bisect
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import numpy as np

from retune.observing.instrument import Instrument
from retune.observing.schedule import Scan
from retune.observing.settings import ScheduleError
from retune.tokens import Array

SUBSCRIPTION = "schedule-"
"""Each archive's subscription has a name that begins so."""
CALIBRATE, EXPORT = "(calibration)", "(uvh5)"
"""The jobs of a part, besides recording each output. Every part has the second, which ends it."""
_GAINS = "gains"


@dataclass
class Part:
    """An unbroken stretch of a scan in which the array pointed at it. A whole scan has one."""

    scan: str
    start: int
    end: int
    """It grows until the part is closed."""
    jobs: list[str]
    """What is left to do."""
    is_closed: bool = False
    cut: int | None = None
    """Where some of its files stop short, because their output ended or was given up."""
    faults: list[str] | None = None
    """What its files lack before that, once they have been judged."""
    is_calibrated: bool | None = None
    """Whether its scan had gains for both polarisations after it. Release 572a65b0 did not note that."""


@dataclass
class Progress:
    subscription: str = field(default_factory=lambda: SUBSCRIPTION + secrets.token_hex(4))
    run: str | None = None
    decided: int | None = None
    """Before this position the parts are final. `None` until the subscription holds every output."""
    end: int | None = None
    """Where the stream or the program ends, once that is known."""
    parts: list[Part] = field(default_factory=list)
    gains: list[int] = field(default_factory=list)
    """Where each version of `gains` begins that has been saved. No other file in that folder is the run's."""


@contextmanager
def replacing(path: Path) -> Iterator[Path]:
    """Gives a draft to write, which then takes the file's place whole, even in a power cut."""
    make_folder(path.parent)
    draft = path.with_name(f".draft.{path.name}")
    try:
        yield draft
        _sync(draft)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    _sync(path.parent)


def write_json(path: Path, value: object) -> None:
    _write(path, (json.dumps(value, indent=1) + "\n").encode())


def write_array(path: Path, array: Array) -> None:
    # Given a path, NumPy can miss that the disk is full.
    np.save(contents := io.BytesIO(), array)
    _write(path, contents.getvalue())


def _write(path: Path, contents: bytes) -> None:
    """A file that has these contents already needs no room."""
    if not (path.is_file() and path.read_bytes() == contents):
        with replacing(path) as draft:
            draft.write_bytes(contents)


def make_folder(path: Path) -> None:
    if not path.is_dir():
        make_folder(path.parent)
        path.mkdir(exist_ok=True)
        _sync(path.parent)


def _holds_something(path: Path) -> bool:
    return path.exists() and not (path.is_dir() and not any(path.iterdir()))


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


class Archive:
    """Threads may share it. Nothing is seen by any of them until it is on disk."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._records = folder, folder / ".schedule"
        self.scans: list[Scan] = []
        self.start: np.datetime64 | None = None
        self.geometry = self.setup = ""
        """The last three are those for which the scans were accepted. Release 572a65b0 kept no `setup`."""
        self.progress = Progress()
        self._lock, self._claim = threading.Lock(), -1
        if self._records.exists():
            self.claim()

    def claim(self) -> None:
        """Makes the folder if it is new, keeps other schedulers out, and reads the records."""
        if self._claim >= 0:
            return
        make_folder(self._records)
        self._claim = os.open(self._records / "lock", os.O_RDWR | os.O_CREAT, 0o666)
        try:
            fcntl.flock(self._claim, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ScheduleError(f"another `retune observe` is writing to {self.folder}") from None
        if (path := self._records / "scans.json").exists():
            found = json.loads(path.read_text())
            self.scans = [Scan(**it) for it in found["scans"]]
            self.start, self.geometry = np.datetime64(found["start"]), found["geometry"]
            self.setup = found.get("setup", "")
        if (path := self._records / "progress.json").exists():
            found = json.loads(path.read_text())
            self.progress = Progress(**found | {"parts": [Part(**it) for it in found["parts"]]})
            # Release 572a65b0 listed no gains, and gave the last job only to parts with visibilities.
            if "gains" not in found and found["run"]:
                self.progress.gains = sorted(int(it.stem) for it in self.folder.glob(f"{_GAINS}/[0-9]*.npy"))
            for part in self.progress.parts:
                part.jobs += [EXPORT] * (bool(part.jobs) and EXPORT not in part.jobs)
        else:
            write_json(path, asdict(self.progress))

    def check_room(self, scans: list[Scan]) -> None:
        """Refuses new scans whose folders hold something, and a new archive that has gains."""
        if not self.progress.run and _holds_something(path := self.folder / _GAINS):
            raise ScheduleError(f"{path} is not of this run; move it away, or name a new folder")
        for name in {scan.name for scan in scans} - {part.scan for part in self.progress.parts}:
            if name == _GAINS:
                raise ScheduleError(f"the archive needs the folder `{name}`; give the scan another `name`")
            if _holds_something(path := self.folder / name):
                raise ScheduleError(f"{path} exists already; move it away, or give the scan another `name`")

    def accept(self, scans: list[Scan], instrument: Instrument) -> None:
        accepted = {
            "start": str(instrument.start),
            "geometry": instrument.telescope.geometry,
            "setup": instrument.setup,
            "scans": [asdict(it) for it in scans],
        }
        write_json(self._records / "scans.json", accepted)
        self.scans, self.start = scans, instrument.start
        self.geometry, self.setup = instrument.telescope.geometry, instrument.setup

    @contextmanager
    def changing(self) -> Iterator[Progress]:
        """Gives a copy of the progress, which takes its place once it has been saved."""
        with self._lock:
            old = self.progress
            yield (new := replace(old, parts=[replace(it, jobs=list(it.jobs)) for it in old.parts]))
            if new != old:
                write_json(self._records / "progress.json", asdict(new))
            self.progress = new

    def finish(self, part: Part, job: str, cut: int | None = None) -> None:
        with self.changing() as progress:
            part = _same(part, progress)
            part.jobs.remove(job)
            part.cut = min((it for it in (part.cut, cut) if it is not None), default=None)

    def note(self, part: Part, **fields: object) -> None:
        with self.changing() as progress:
            vars(_same(part, progress)).update(fields)

    def scan(self, part: Part) -> Scan:
        return next(scan for scan in self.scans if scan.name == part.scan)

    def path(self, part: Part, stem: str, extension: str) -> Path:
        """The files of a part that follows a break have the part's number in their names."""
        earlier = sum(it.scan == part.scan and it.start < part.start for it in self.progress.parts)
        return self.folder / part.scan / f"{stem}{f'.part{earlier + 1}' if earlier else ''}.{extension}"

    def recorded(self, part: Part, output: str) -> Path:
        """The file that an output is recorded in. One for each beam has `{beam}` in its name."""
        extension = self.scan(part).record.get(output, "npy").replace("uvh5", "npy")
        return self.path(part, output if extension == "npy" else output + "-{beam}", extension)

    def gains(self, position: int) -> Path:
        """Where the version of `gains` is kept that begins at a position."""
        return self.folder / _GAINS / f"{position}.npy"

    def gains_between(self, start: int, end: int) -> list[Path]:
        """The versions that were in force at any of these positions."""
        changes = self.progress.gains
        return [
            self.gains(it) for it in changes[max(0, bisect(changes, start) - 1) : bisect(changes, end - 1)]
        ]


def _same(part: Part, progress: Progress) -> Part:
    return next(it for it in progress.parts if it.start == part.start)
