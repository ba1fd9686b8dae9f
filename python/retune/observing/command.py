"""What `retune observe` runs, once it has checked its options."""

from __future__ import annotations

import logging
import os
import signal
import sys
import time
from pathlib import Path
from typing import NoReturn

from astropy.utils import iers

from retune.cluster import Cluster
from retune.errors import Error
from retune.observing.archive import Archive
from retune.observing.instrument import Instrument
from retune.observing.products import is_calibrated
from retune.observing.schedule import Scan, ScheduleReader, amended, read_start
from retune.observing.scheduler import Scheduler, log, present, running_program
from retune.observing.telescope import Telescope

INCOMPLETE = 3
"""The exit status of a night that is over, but lacks something."""


def main(clock: str, array: str, scans: str, archive: str | None = None, *clusters: str) -> NoReturn:
    """With no archive, it only checks the files. `clusters` are the files with the rights `control` and `read`."""
    # Any signal is a safe way to stop, since a crash is. Process 1 of a container gets only those that it handles.
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda number, _: os._exit(128 + number))
    iers.conf.auto_download, iers.conf.auto_max_age = False, None
    logging.Formatter.converter = time.gmtime
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s", datefmt="%Y-%m-%dT%H:%M:%SZ")
    log.setLevel(logging.INFO)
    status = 0
    try:
        folder = None if archive is None else Archive(Path(archive))
        start = folder.start if folder and folder.progress.run and folder.start else read_start(Path(scans))
        telescope, cluster = Telescope.read(Path(array)), [Cluster(it) for it in clusters]
        instrument = Instrument(telescope, start, running_program(cluster[0], folder) if folder else None)
        schedule, is_live = ScheduleReader(Path(scans), instrument), clock == "live"
        if folder is None:
            instrument.check_gains()
            for scan in amended([], schedule.read(), present(instrument, is_live), instrument):
                print(_listed(scan, instrument))
        else:
            Scheduler(instrument, schedule, folder, cluster, is_live).run()
            for scan in folder.scans:
                lacks = _shortfalls(scan, folder, instrument)
                print(f"{_listed(scan, instrument)}: {'; '.join(lacks) or 'complete'}")
                status = INCOMPLETE if lacks else status
        sys.stdout.flush()
    except (Error, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        status = 1
    # The other threads may be anywhere, even inside a library that the interpreter's shutdown would unload.
    os._exit(status)


def _listed(scan: Scan, instrument: Instrument) -> str:
    times = f"{instrument.utc(scan.start)} to {instrument.utc(scan.end)}"
    return f"{scan.name}: {scan.source}, {times}, positions {scan.start}..{scan.end}"


def _shortfalls(scan: Scan, archive: Archive, instrument: Instrument) -> list[str]:
    lacks, reached = [], scan.start
    parts = [it for it in archive.progress.parts if it.scan == scan.name]
    stretches = [(it.start, it.end if it.cut is None else min(it.end, it.cut)) for it in parts]
    # The slowest output has only its whole tokens.
    stretches = [(start, end - end % instrument.grid) for start, end in stretches]
    for start, end in [*(it for it in stretches if it[0] < it[1]), (scan.end, scan.end)]:
        if reached < start:
            lacks.append(f"lacks {instrument.utc(reached)} to {instrument.utc(start)}")
        reached = end
    lacks += [fault for part in parts for fault in part.faults or []]
    return lacks + ["not calibrated"] * (scan.calibrate and not is_calibrated(scan, archive))
