"""What is made from a part's files once they are in the archive: new gains, a verdict, and a UVH5 file."""

from __future__ import annotations

import json
import logging
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np

from retune import _native
from retune.errors import ClusterError, Unreachable
from retune.observing.archive import CALIBRATE, EXPORT, Archive, Part, replacing, write_array, write_json
from retune.observing.instrument import CORRELATOR, LEVELS, Instrument
from retune.observing.pointing import read_history
from retune.observing.recorded import Recorded
from retune.observing.recorder import Recorder
from retune.observing.schedule import Scan
from retune.observing.solving import solve
from retune.observing.uvh5 import write_uvh5
from retune.tokens import Array, as_bytes, as_stream

REPORT = "calibration.json"

log = logging.getLogger("retune.observe")


def calibrate_next(
    client: _native.Client, archive: Archive, instrument: Instrument, recorders: dict[str, Recorder]
) -> bool:
    """Calibrates on the first half of a scan, so that the gains can be in force by its end."""
    part = next((it for it in archive.progress.parts if CALIBRATE in it.jobs), None)
    if part is None:
        return False
    scan, folder = archive.scan(part), archive.folder / part.scan
    count = len(instrument.tokens(CORRELATOR[0], scan.start, scan.end)) // 2
    wanted = instrument.tokens(CORRELATOR[0], part.start, scan.end)[:count]
    needed = {*CORRELATOR, *{LEVELS}.intersection(instrument.monitors)}
    if any(it in part.jobs and recorders[it].reached < wanted.stop for it in needed):
        return False
    sums = Recorded(part, archive, instrument)
    if (count := min(count, len(sums.counts))) >= 2 and not _is_solved(folder, any):
        gains, report = solve(
            sums.visibilities[:count],
            sums.counts[:count],
            _newest_gains(client, archive, instrument),
            instrument.telescope,
            scan.without,
            spectra=int(instrument.steps[CORRELATOR[0]]) // instrument.spectrum,
            clipped=sums.clipped(count),
        )
        if gains is not None:
            write_array(folder / "gains.npy", gains)
        write_json(folder / REPORT, report)
        for name, found in report["polarisations"].items():
            level = logging.INFO if found["solved"] else logging.WARNING
            log.log(level, f"{scan.name}: {name}: {found['summary']}")
    is_set = not (folder / REPORT).exists() or _set_gains(client, scan, archive, instrument)
    archive.note(part, is_calibrated=is_set and _is_solved(folder, all))
    archive.finish(part, CALIBRATE)
    return True


def _newest_gains(client: _native.Client, archive: Archive, instrument: Instrument) -> Array:
    """Those in force at the horizon, where new ones begin. A program that has ended has only those in the archive."""
    horizon, history = read_history(client)
    versions = [it for it in history if it.table == "gains" and it.start <= horizon]
    if versions and (contents := client.contents(versions[-1].hash)) is not None:
        return np.asarray(as_stream(contents, instrument.tables["gains"])[0])
    if archive.progress.end is None:
        raise ClusterError("the gains in force have just changed")
    return np.asarray(np.load(archive.gains(archive.progress.gains[-1])))


def _set_gains(client: _native.Client, scan: Scan, archive: Archive, instrument: Instrument) -> bool:
    """Sets those that the scan's report asks for, once. Returns false if the program has ended without them."""
    folder, origin = archive.folder / scan.name, f"calibration {scan.name} ({scan.key})"
    report = json.loads((folder / REPORT).read_text())
    applied = [it for it in report["polarisations"].values() if it["applied"]]
    if "from" in report or not applied:
        return not report.get("too_late")
    horizon, history = read_history(client)
    start = next((it.start for it in history if (it.table, it.origin) == ("gains", origin)), None)
    try:
        if start is None:
            start = client.set_table("gains", as_bytes(np.load(folder / "gains.npy")), None, origin)
    except Unreachable:
        raise
    except (ClusterError, ValueError):
        if (end := archive.progress.end) is None or horizon < end:
            raise
        for found in applied:
            found["applied"] = False
            found["summary"] = found["summary"].replace(
                "they are set", "they are better, but the program has ended"
            )
        write_json(folder / REPORT, report | {"too_late": True})
        log.warning(f"{scan.name}: the program has ended, so the new gains are only saved")
        return False
    write_json(folder / REPORT, {"from": instrument.utc(start), "position": start} | report)
    log.info(f"{scan.name}: the new gains apply from {instrument.utc(start)}")
    return True


def export_next(archive: Archive, instrument: Instrument) -> bool:
    """Judges a part that has been recorded, writes its UVH5 file, and deletes what it was not asked to keep.

    HDF5 does not survive a kill in mid-write, so the sums are recorded as .npy files, and converted at the end.
    """
    part = next((it for it in archive.progress.parts if it.jobs == [EXPORT] and it.is_closed), None)
    if part is None:
        return False
    scan, recorded = archive.scan(part), Recorded(part, archive, instrument)
    if part.faults is None:
        archive.note(part, faults=(faults := recorded.faults()))
        for fault in faults:
            log.warning(f"{scan.name}: {fault}")
    if "uvh5" in scan.record.values() and len(recorded.counts):
        _write_visibilities(part, recorded, archive, instrument)
    for output in {*CORRELATOR, *instrument.monitors}:
        if scan.record.get(output, "uvh5") == "uvh5":
            path = archive.recorded(part, output)
            path.unlink(missing_ok=True)
            path.with_name(f".{path.name}.retune").unlink(missing_ok=True)
    archive.finish(part, EXPORT)
    return True


def finish_what_is_recorded(archive: Archive, instrument: Instrument) -> None:
    """For a run that has been stopped, and gives no more."""
    with archive.changing() as progress:
        for part in (it for it in progress.parts if it.jobs):
            if set(part.jobs) - {CALIBRATE, EXPORT}:
                log.warning(f"{part.scan}: its files end where the run was stopped")
            part.jobs, part.is_closed = [EXPORT], True
    while export_next(archive, instrument):
        pass


def _write_visibilities(part: Part, sums: Recorded, archive: Archive, instrument: Instrument) -> None:
    if (path := archive.path(part, CORRELATOR[0], "uvh5")).exists():
        return
    tokens = instrument.tokens(CORRELATOR[0], part.start, part.end)[: len(sums.counts)]
    step = int(instrument.steps[CORRELATOR[0]])
    middles = [token * step + step // 2 for token in tokens]
    gains = [archive.gains_between(middle, middle + 1)[0] for middle in middles]
    with replacing(path) as draft:
        scan = archive.scan(part)
        write_uvh5(draft, scan, instrument, middles, sums.visibilities, sums.counts, gains, sums.levels)


def is_calibrated(scan: Scan, archive: Archive) -> bool:
    """Whether both polarisations were solved. Only for a part that release 572a65b0 finished does it need the files."""
    noted = [it.is_calibrated for it in archive.progress.parts if it.scan == scan.name]
    return any(noted) or None in noted and _is_solved(archive.folder / scan.name, all)


def _is_solved(folder: Path, rule: Callable[[Iterable[bool]], bool]) -> bool:
    """Whether `any` or `all` of a scan's polarisations have been solved."""
    report = folder / REPORT
    return report.exists() and rule(
        it["solved"] for it in json.loads(report.read_text())["polarisations"].values()
    )
