"""What is made from the correlator's sums once they are in the archive: new gains, and UVH5 files."""

from __future__ import annotations

import json
import logging
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np

from retune import _native
from retune.errors import ClusterError
from retune.observing.archive import CALIBRATE, EXPORT, Archive, replacing, write_json
from retune.observing.instrument import CORRELATOR, Instrument
from retune.observing.recorder import Recorder
from retune.observing.solving import solve
from retune.observing.uvh5 import write_uvh5
from retune.tokens import as_bytes, as_stream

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
    if any(it in part.jobs and recorders[it].reached < wanted.stop for it in CORRELATOR):
        return False
    versions = [it for it in client.history()[1] if it[0] == "gains"]
    visibilities, counts = (it[:count] for it in archive.sums(part))
    if len(counts) >= 2 and not is_calibrated(folder, any):
        if (contents := client.contents(versions[-1][2])) is None:
            raise ClusterError("the gains in force have just changed")
        old = as_stream(contents, instrument.tables["gains"])[0]
        gains, report = solve(visibilities, counts, old, instrument.telescope, scan.without)
        if gains is not None:
            with replacing(folder / "gains.npy") as draft:
                np.save(draft, gains)
        write_json(folder / REPORT, report)
        for name, found in report["polarisations"].items():
            log.log(
                logging.INFO if found["solved"] else logging.WARNING,
                f"{scan.name}: {name}: {found['summary']}",
            )
    origin = f"calibration {scan.name} ({scan.key})"
    if (folder / REPORT).exists() and "from" not in (report := json.loads((folder / REPORT).read_text())):
        if any(it["applied"] for it in report["polarisations"].values()):
            start = next((start for _, start, _, label in versions if label == origin), None)
            if start is None:
                start = client.set_table("gains", as_bytes(np.load(folder / "gains.npy")), None, origin)
            write_json(folder / REPORT, {"from": instrument.utc(start), "position": start} | report)
            log.info(f"{scan.name}: the new gains apply from {instrument.utc(start)}")
    archive.finish(part, CALIBRATE)
    return True


def export_next(archive: Archive, instrument: Instrument) -> bool:
    """HDF5 does not survive a kill in mid-write, so the sums are recorded as .npy files, and converted at the end."""
    waits = {*CORRELATOR, CALIBRATE}
    part = next((it for it in archive.progress.parts if EXPORT in it.jobs and not waits & {*it.jobs}), None)
    if part is None:
        return False
    scan, path = archive.scan(part), archive.path(part, CORRELATOR[0], "uvh5")
    visibilities, counts = archive.sums(part)
    if "uvh5" in scan.record.values() and not path.exists() and len(counts):
        tokens, step = (
            instrument.tokens(CORRELATOR[0], part.start, part.end),
            int(instrument.steps[CORRELATOR[0]]),
        )
        changes = archive.gains_positions()
        middles = [token * step + step // 2 for token in tokens[: len(counts)]]
        gains = [archive.gains(max(it for it in changes if it <= middle)) for middle in middles]
        with replacing(path) as draft:
            write_uvh5(draft, scan, instrument, middles, visibilities, counts, gains)
    for output in CORRELATOR:
        if scan.record.get(output) != "npy":
            sums = archive.path(part, output, "npy")
            sums.unlink(missing_ok=True)
            sums.with_name(f".{sums.name}.retune").unlink(missing_ok=True)
    archive.finish(part, EXPORT)
    return True


def is_calibrated(folder: Path, rule: Callable[[Iterable[bool]], bool]) -> bool:
    """Whether `any` or `all` of a scan's polarisations have been solved."""
    report = folder / REPORT
    return report.exists() and rule(
        it["solved"] for it in json.loads(report.read_text())["polarisations"].values()
    )
