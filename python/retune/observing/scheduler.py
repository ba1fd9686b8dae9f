"""Runs a schedule against a cluster.

Each duty has a thread, so that none waits for another. They share only the archive's records, and each step can be
repeated. So a failure that may pass is logged and tried again, and a crash is no special case.
"""

from __future__ import annotations

import logging
import queue
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from retune.cluster import Cluster
from retune.errors import ClusterError, Error, Unreachable
from retune.labels import span_between
from retune.observing import products
from retune.observing.archive import CALIBRATE, EXPORT, SUBSCRIPTION, Archive, Part, write_array
from retune.observing.instrument import CORRELATOR, Instrument
from retune.observing.pointing import Pointer, Version, pointed, read_history
from retune.observing.recorder import Recorder
from retune.observing.schedule import Scan, ScheduleReader, amended
from retune.observing.settings import ScheduleError
from retune.tokens import as_stream

POLL_SECONDS = 0.25
_POINTING_SECONDS = 0.5
_SECONDS_TO_ASK_AGAIN = 3.0
"""A refusal names a time that will still do if the file is changed so much later."""
_CLOCK_TOLERANCE = 10.0
"""The seconds by which live samples may seem to come from the future before `start` is questioned."""

log = logging.getLogger("retune.observe")


def present(instrument: Instrument, is_live: bool) -> int:
    """The first position whose time has not passed by this machine's clock."""
    since = span_between(instrument.start, np.datetime64(time.time_ns(), "ns"))
    return max(0, instrument.position(since)) if is_live else 0


def running_program(cluster: Cluster, archive: Archive) -> str | None:
    """The text of the program, if the cluster runs this archive's night. Its file may have changed since."""
    if archive.progress.run is None:
        return None
    run = _settled_status(cluster)["run"]
    return cluster._client.program()[0] if run and run["id"] == archive.progress.run else None


def _settled_status(cluster: Cluster) -> dict[str, Any]:
    """Waits while a run is loading, and like every other request, while the control store hangs."""
    while not (status := cluster.status())["confirmed"] or status["state"] == "loading":
        time.sleep(POLL_SECONDS)
    return status


class Scheduler:
    def __init__(
        self,
        instrument: Instrument,
        schedule: ScheduleReader,
        archive: Archive,
        clusters: list[Cluster],
        is_live: bool,
    ) -> None:
        self._instrument, self._schedule, self._archive, self._is_live = (
            instrument,
            schedule,
            archive,
            is_live,
        )
        self._control, self._reader = clusters
        self._ingested = 0
        self._stamp: object = None
        self._pointer = Pointer(self._control, instrument)
        self._has_new_scans = threading.Event()
        self._saved_gains: set[int] = set()
        self._bugs: queue.Queue[BaseException] = queue.Queue()
        self._has_doubted_clock = False

    def run(self) -> None:
        """Returns when every scan is over and recorded, or the stream has ended."""
        self._begin()
        archive, instrument, client = self._archive, self._instrument, self._control._client
        recorders = {it: Recorder(it, self._reader._client, archive, instrument) for it in instrument.outputs}
        for output, recorder in recorders.items():
            self._keep_doing(f"record `{output}`", partial(self._record, recorder))
        self._keep_doing("point the array", self._point, self._await_new_scans)
        self._keep_doing(
            "calibrate", partial(products.calibrate_next, client, archive, instrument, recorders)
        )
        self._keep_doing("finish a scan's files", partial(products.export_next, archive, instrument))
        complaint = None
        while True:
            try:
                if self._follow():
                    return self._control.unsubscribe(archive.progress.subscription)
                complaint = None
            except (Unreachable, OSError) as error:
                if str(error) != complaint:
                    log.warning(f"trying again: {error}")
                complaint = str(error)
            try:
                raise self._bugs.get(timeout=POLL_SECONDS)
            except queue.Empty:
                pass

    def _begin(self) -> None:
        """Makes every check, and only then changes anything."""
        archive, instrument, control = self._archive, self._instrument, self._control
        self._stamp = self._file_stamp()
        status = _settled_status(control)
        run = status["run"]
        if archive.progress.run not in (None, run and run["id"]):
            if archive.setup == instrument.setup:
                products.finish_what_is_recorded(archive, instrument)
            raise ScheduleError(
                f"{archive.folder} is the archive of a run that has been stopped; name a new folder"
            )
        if run:
            self._check_program(status)
        else:
            instrument.check_gains()
        try:
            scans = self._admitted(time.monotonic(), self._schedule.read(), lambda: _settled_status(control))
            archive.claim()
            archive.accept(scans, instrument)
        except (ScheduleError, OSError) as error:
            # Neither a slip in an edit nor a full disk may cost the rest of a night that is under way.
            if not (run and self._is_subscribed(run) and archive.geometry == instrument.telescope.geometry):
                raise
            log.error(f"the schedule stays as it was: {error}")
            self._stamp = None if isinstance(error, OSError) else self._stamp

        subscription = archive.progress.subscription
        if not run:
            control.submit(instrument.program, subscriptions=subscription, **instrument.telescope.submit)
            log.info(f"submitted {instrument.telescope.program}")
        for cluster in (control, self._reader):
            cluster._client = cluster._client.tables()[0]
        run = _settled_status(control)["run"]
        if archive.progress.decided is None or not self._is_subscribed(run):
            with archive.changing() as progress:
                progress.run, progress.decided = run["id"], None
                for part in progress.parts:
                    if set(part.jobs) - {CALIBRATE, EXPORT}:
                        part.jobs, part.is_closed, part.cut = [], True, part.start
            for output in instrument.outputs:
                self._reader.read(output, subscription=subscription)
            with archive.changing() as progress:
                progress.decided = control._client.history()[0]
        if not run["ingested"]:
            self._point_ahead()
            log.info("the first tables are set, so the gateways can start")
        log.info(f"following {self._schedule.path}")

    def _status(self) -> dict[str, Any]:
        if not (status := self._control.status())["confirmed"]:
            raise Unreachable("the control store does not answer")
        return status

    def _check_program(self, status: dict[str, Any]) -> None:
        run, ours = status["run"], self._archive.progress.subscription
        (text, settings), (own_text, own) = (
            self._control._client.program(),
            self._instrument.loaded.source(),
        )
        changed = [key for key in sorted({*settings, *own}) if settings.get(key) != own.get(key)]
        if "gains" in changed and len({Path(it.get("gains", "")).resolve() for it in (settings, own)}) == 1:
            changed.remove("gains")
        if text != own_text or changed or run["horizon"] is None:
            has_same_text = text == own_text and changed
            what = f"this program with another `{changed[0]}`" if has_same_text else "another program"
            raise ScheduleError(f"the cluster runs {what}; end that with `retune stop` first")
        for name in {it["name"] for it in run["subscriptions"]} - {ours}:
            if name.startswith(SUBSCRIPTION):
                raise ScheduleError(
                    f"a schedule with another archive has not finished; name that folder to go on with it, or give "
                    f"its output up with `retune unsubscribe {name}`"
                )
        self._check_running(status)

    def _check_running(self, status: dict[str, Any]) -> None:
        if not (run := status["run"]) or self._archive.progress.run not in (None, run["id"]):
            is_unfinished = any(it.jobs for it in self._archive.progress.parts)
            advice = "; run this command again to finish the files of what it recorded" * is_unfinished
            raise ScheduleError(f"the run has been stopped{advice}")
        if run["fault"]:
            raise ScheduleError(f"the program has halted: {run['fault']}")

    def _is_subscribed(self, run: dict[str, Any]) -> bool:
        ours = self._archive.progress.subscription
        held = {it["output"] for it in run["subscriptions"] if it["name"] == ours}
        return self._instrument.outputs.keys() - _removed(run, self._instrument).keys() <= held

    def _admitted(self, began: float, wanted: list[Scan], status: Callable[[], dict[str, Any]]) -> list[Scan]:
        """Only scans whose tables can be set in time. `began` is when the file began to be read."""
        instrument, progress = self._instrument, self._archive.progress
        # Scans that were accepted for a program which then failed to start bind nobody.
        accepted = self._archive.scans if progress.run else []
        keys = {scan.key for scan in accepted}
        if first := next((scan for scan in wanted if scan.key not in keys), None):
            self._pointer.prepare(first)
        earliest, allowance = max(progress.decided or 0, present(instrument, self._is_live)), 0
        if run := status()["run"]:
            # The cluster allows for asking once, and a scan has two tables. At rest there is no hurry.
            allowance = (run["earliest_update"] or 0) - (run["horizon"] or 0)
            earliest = max(earliest, (run["earliest_update"] or 0) + allowance, run["ingested"])
        seconds = (_SECONDS_TO_ASK_AGAIN + time.monotonic() - began) * (allowance > 0 or self._is_live)
        scans = amended(
            accepted, wanted, earliest, instrument, round(seconds * instrument.telescope.sample_rate)
        )
        self._archive.check_room(scans)
        return scans

    def _file_stamp(self) -> object:
        try:
            return self._schedule.path.read_bytes()
        except OSError:
            return None

    def _follow(self) -> bool:
        """Takes in what has changed in the schedule and in the cluster. Returns whether the night is over."""
        status = self._status()
        self._check_running(status)
        if not self._is_subscribed(run := status["run"]):
            raise ScheduleError(f"the subscription `{self._archive.progress.subscription}` has been removed")
        self._reload()
        self._ingested = run["ingested"]
        self._compare_clocks()
        horizon, history = read_history(self._control._client)
        first = next(iter(self._instrument.program.inputs))
        ends = [it["end"] for it in run["sources"] if it["input"] == first and it["end"] is not None]
        # The horizon need not reach the last samples of a stream, which only end the window of its last spectrum.
        ends = [it - self._instrument.overhang for it in ends] + list(
            _removed(run, self._instrument).values()
        )
        self._decide(horizon, history, min(ends, default=None))
        progress = self._archive.progress
        last = max((scan.end for scan in self._archive.scans), default=0)
        return min([last, *ends]) <= (progress.decided or 0) and not any(it.jobs for it in progress.parts)

    def _reload(self) -> None:
        if (stamp := self._file_stamp()) == self._stamp:
            return
        # An editor may be halfway through writing it, and a file that is cut short would cancel scans.
        time.sleep(POLL_SECONDS)
        try:
            began, wanted = time.monotonic(), self._schedule.read()
            if self._file_stamp() != stamp:
                return
            self._archive.accept(self._admitted(began, wanted, self._status), self._instrument)
            self._has_new_scans.set()
            log.info(f"took the changes of {self._schedule.path}")
        except ScheduleError as error:
            log.error(f"the schedule stays as it was: {error}")
        self._stamp = stamp

    def _compare_clocks(self) -> None:
        ahead = (self._ingested - present(self._instrument, True)) / self._instrument.telescope.sample_rate
        if self._is_live and ahead > _CLOCK_TOLERANCE and not self._has_doubted_clock:
            log.error(
                f"the samples are {ahead:.0f} s ahead of this machine's clock; check `start` and `--origin`"
            )
            self._has_doubted_clock = True

    def _decide(self, horizon: int, history: list[Version], last: int | None) -> None:
        """Extends the parts up to the horizon, before which the history is final. No output goes beyond `last`."""
        archive, utc = self._archive, self._instrument.utc
        decided = archive.progress.decided or 0
        saved = self._save_gains(history, decided, horizon)
        with archive.changing() as progress:
            progress.gains = sorted({*progress.gains, *saved})
            parts, progress.decided, progress.end = progress.parts, max(decided, horizon), last
            until = horizon if last is None else min(horizon, last)
            for scan in (it for it in archive.scans if it.start < until and decided < it.end):
                for start, end in pointed(scan, history, decided, until):
                    if parts and (parts[-1].scan, parts[-1].end, parts[-1].is_closed) == (
                        scan.name,
                        start,
                        False,
                    ):
                        parts[-1].end = end
                    else:
                        parts.append(Part(scan.name, start, end, _jobs(scan, self._instrument)))
                        log.info(f"{scan.name}: on {scan.source} from {utc(start)}")
            for part in parts:
                if last is not None and last <= part.end:
                    part.end, part.is_closed = max(part.start, last), True
                elif not part.is_closed and part.end == archive.scan(part).end:
                    part.is_closed = True
                elif not part.is_closed and part.end < progress.decided:
                    part.is_closed = True
                    log.warning(f"{part.scan}: broken off at {utc(part.end)}")

    def _save_gains(self, history: list[Version], start: int, end: int) -> set[int]:
        """The nodes drop a version once output has passed it, so it is saved before the recorders may."""
        versions = [it for it in history if it.table == "gains" and it.start < end]
        first = [it for it in versions if it.start <= start][-1:]
        for version in first + [it for it in versions if start < it.start]:
            path = self._archive.gains(version.start)
            if version.start in self._saved_gains and path.exists():
                continue
            if (contents := self._control._client.contents(version.hash)) is not None:
                write_array(path, as_stream(contents, self._instrument.tables["gains"])[0])
            elif version.start not in self._archive.progress.gains:
                raise ScheduleError(f"the nodes no longer have the gains from position {version.start}")
            self._saved_gains.add(version.start)
        return self._saved_gains

    def _point(self) -> bool:
        self._has_new_scans.clear()
        run = self._status()["run"]
        if not run or self._archive.progress.run != run["id"]:
            return False
        return self._pointer.step(self._archive.scans, run["earliest_update"])

    def _point_ahead(self) -> None:
        """Sets all that the cluster will take, since the first samples bring the horizon a whole lead ahead at once."""
        while True:
            try:
                if not self._point():
                    return
            except Unreachable:
                time.sleep(POLL_SECONDS)
            except (ClusterError, ValueError):
                return

    def _await_new_scans(self) -> None:
        self._has_new_scans.wait(_POINTING_SECONDS)

    def _record(self, recorder: Recorder) -> bool:
        return recorder.step(self._ingested)

    def _keep_doing(
        self, duty: str, step: Callable[[], bool], pause: Callable[[], object] | None = None
    ) -> None:
        """Repeats `step` on a thread of its own, with a pause whenever it has found nothing to do."""

        def repeat() -> None:
            complaint = None
            while True:
                try:
                    was_busy, complaint = step(), None
                except (Error, OSError, ValueError) as error:
                    if str(error) != complaint:
                        log.warning(f"cannot {duty} yet: {error}")
                    was_busy, complaint = False, str(error)
                except BaseException as bug:
                    return self._bugs.put(bug)
                if not was_busy:
                    pause() if pause else time.sleep(POLL_SECONDS)

        threading.Thread(target=repeat, name=duty, daemon=True).start()


def _removed(run: dict[str, Any], instrument: Instrument) -> dict[str, int]:
    """Where each of the program's outputs ends, if somebody has removed or replaced it."""
    return {
        it["name"]: it["until"]
        for it in run["outputs"]
        if it["name"] in instrument.outputs and it["until"] is not None
    }


def _jobs(scan: Scan, instrument: Instrument) -> list[str]:
    sums = CORRELATOR if scan.calibrate or "uvh5" in scan.record.values() else ()
    outputs = dict.fromkeys([*scan.record, *sums, *instrument.monitors])
    return [*outputs, *[CALIBRATE] * scan.calibrate, EXPORT]
