"""Watches the machine while a timed test runs, to tell a late product from a machine that did not give what it should.

It runs outside the test's process and never looks at what the product says or does. Each time that the machine falls short it
notes a `Shortfall`. A test that fails for its timing has no verdict if shortfalls account for that, and fails as usual otherwise.
Nothing else is ever excused, least of all a wrong or lost output.
"""

import contextlib
import ctypes
import hashlib
import mmap
import os
import statistics
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

# What counts as a shortfall. No test brings a sound machine to any of these by itself.
MAX_OVERSLEEP_SECONDS = 0.1
MAX_MEAN_SYNC_SECONDS = 0.015
MAX_STOLEN_SHARE_OF_A_CORE = 0.1
MAX_CORES_FOR_OTHERS = 0.5
MAX_SLOWDOWN = 1.6
MIN_HASHED_BYTES_A_SECOND = 250e6
# Shortfalls excuse a stretch of time only if they cover this much of it.
MIN_SHARE_OF_A_SPAN = 0.1

# The machine on which the limits of time were chosen, when it is quiet.
USUAL_HASHED_BYTES_A_SECOND = 950e6
USUAL_TOUCHED_BYTES_A_SECOND = 1e9
USUAL_SYNC_SECONDS = 0.002

NAP_SECONDS, ACCOUNT_SECONDS = 0.02, 0.5
TRIFLE = bytes(32 << 10)
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
PR_SET_CHILD_SUBREAPER = 36


class TimingFailure(Exception):
    """A failure that a slow machine can cause. `spans` are when things went wrong, or empty if that is not known."""

    spans = ()


class Late(TimingFailure, AssertionError):
    pass


def assert_in_time(condition, message, *spans):
    """An `assert` for what depends on the machine's speed. Make it after those that do not.

    Each span is a start and an end by `time.monotonic`. With none, any shortfall during the test excuses the failure.
    """
    __tracebackhide__ = True
    if not condition:
        failure = Late(message)
        failure.spans = spans
        raise failure


def measure_slowness(folder):
    """How many times slower than the usual one this machine is, at the worst of computing, taking memory and syncing.

    One that is evenly slow never falls short, so a limit on how long work takes is multiplied by this. It is 1 at least.
    Call it before the test starts anything, or the product's own load would ease its limits.
    """

    def seconds_of(work, clock):
        timings = []
        for _ in range(15):
            start = clock()
            work()
            timings.append(clock() - start)
        return statistics.median(timings)

    piece = 1 << 20
    with mmap.mmap(-1, 15 * piece, flags=mmap.MAP_PRIVATE) as memory, tempfile.TemporaryFile(dir=folder) as file:
        zeros = bytes(piece)
        return max(
            1,
            seconds_of(lambda: hashlib.blake2b(zeros), time.thread_time) * USUAL_HASHED_BYTES_A_SECOND / piece,
            seconds_of(lambda: memory.write(zeros), time.thread_time) * USUAL_TOUCHED_BYTES_A_SECOND / piece,
            seconds_of(lambda: sync_a_byte(file), time.monotonic) / USUAL_SYNC_SECONDS,
        )


def sync_a_byte(file):
    os.pwrite(file.fileno(), b".", 0)
    os.fdatasync(file.fileno())


@dataclass
class Shortfall:
    start: float
    end: float
    what: str


def excuse(shortfalls, spans):
    """The shortfalls that account for a failure in these spans. None do if the machine was sound in even one."""
    if not spans:
        return shortfalls
    if any(covered(shortfalls, start, end) < MIN_SHARE_OF_A_SPAN * (end - start) for start, end in spans):
        return []
    return [it for it in shortfalls if any(it.start < end and start < it.end for start, end in spans)]


def covered(shortfalls, start, end):
    seconds = 0
    for it in sorted(shortfalls, key=lambda it: it.start):
        first, last = max(it.start, start), min(it.end, end)
        if first < last:
            seconds, start = seconds + last - first, last
    return seconds


class Witness:
    """Watches `cores`, and the disk under `folder`, in a `with` block. What this process has started is the test."""

    def __init__(self, cores, folder):
        self.began, self.shortfalls = time.monotonic(), []
        self.cores, self._folder, self._done = cores, folder, threading.Event()
        self._work = {core: [] for core in cores}
        self._threads = [threading.Thread(target=self._watch_core, args=[core]) for core in cores]
        self._threads += [threading.Thread(target=self._watch_disk), threading.Thread(target=self._keep_accounts)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self._done.set()
        for thread in self._threads:
            thread.join()
        self._find_slow_cores()
        self.shortfalls.sort(key=lambda it: it.start)

    def describe(self, shortfalls):
        lines = [f"{it.start - self.began:.1f} s in, {it.what}" for it in shortfalls[:3]]
        seconds = covered(shortfalls, self.began, time.monotonic())
        return f"the machine fell short for {seconds:.1f} s" + "".join(f"; {line}" for line in lines)

    def _watch_core(self, core):
        """Sleeps, and times a trifle of work. Only that shows a host which runs the core, but slowly."""
        os.sched_setaffinity(0, [core])
        last = time.monotonic()
        while not self._done.wait(NAP_SECONDS):
            now = time.monotonic()
            hashlib.blake2b(TRIFLE)  # This one only warms the caches.
            before = time.thread_time()
            hashlib.blake2b(TRIFLE)
            self._work[core].append((now, time.thread_time() - before))
            if (late := now - last - NAP_SECONDS) > MAX_OVERSLEEP_SECONDS:
                self.shortfalls.append(Shortfall(now - late, now, f"core {core} stood still for {late:.2f} s"))
            last = now

    def _find_slow_cores(self):
        """Compares each core's speed, second by second, with the better part of this test, where a load may have been measured."""
        seconds = {}
        for core, timings in self._work.items():
            for at, took in timings:
                seconds.setdefault((core, self.began + int(at - self.began)), []).append(took)
        medians = {key: statistics.median(timings) for key, timings in seconds.items()}
        usual = sorted(medians.values() or [0])[len(medians) // 4]
        limit = min(MAX_SLOWDOWN * usual, len(TRIFLE) / MIN_HASHED_BYTES_A_SECOND)
        for (core, at), took in medians.items():
            if took > limit:
                self.shortfalls.append(Shortfall(at, at + 1, f"core {core} hashed only {len(TRIFLE) / took / 1e6:.0f} MB/s"))

    def _watch_disk(self):
        with tempfile.TemporaryFile(dir=self._folder, buffering=0) as file:

            def sync():
                start = time.monotonic()
                sync_a_byte(file)
                return time.monotonic() - start

            while not self._done.is_set():
                start, timings = time.monotonic(), [sync()]
                while time.monotonic() < start + ACCOUNT_SECONDS and not self._done.wait(NAP_SECONDS):
                    timings.append(sync())
                if (mean := statistics.mean(timings)) > MAX_MEAN_SYNC_SECONDS:
                    self.shortfalls.append(Shortfall(start, time.monotonic(), f"a byte took {mean:.3f} s to sync"))

    def _keep_accounts(self):
        """Workers are niced, so other work can starve them while a sleeper still wakes on time."""
        last = Account.of(self.cores)
        while not self._done.wait(ACCOUNT_SECONDS):
            now = Account.of(self.cores)
            elapsed = now.at - last.at
            stolen = max(after - before for before, after in zip(last.stolen, now.stolen)) / elapsed
            others = now.others_since(last) / elapsed
            if stolen > MAX_STOLEN_SHARE_OF_A_CORE:
                self.shortfalls.append(Shortfall(last.at, now.at, f"the host took {stolen:.0%} of a core"))
            if others > MAX_CORES_FOR_OTHERS:
                self.shortfalls.append(Shortfall(last.at, now.at, f"other work took {others:.1f} cores"))
            last = now


@dataclass
class Account:
    """Seconds so far that the host has stolen from each core, that they have all been busy, and that each process of the test has had."""

    at: float
    stolen: list
    busy: float
    family: dict

    @staticmethod
    def of(cores):
        rows = {name: ticks for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines())}
        times = [[int(ticks) * TICK_SECONDS for ticks in rows[f"cpu{core}"]] for core in cores]
        busy = sum(user + nice + system for user, nice, system, *_ in times)
        return Account(time.monotonic(), [row[7] for row in times], busy, seconds_of_family(os.getpid()))

    def others_since(self, earlier):
        """The seconds that are known to have gone to others than the test.

        None are if one of its processes has ended. That one's time passes to its parent only if the parent waits for it,
        which nobody does where a whole namespace ends, so it could pass for that of others.
        """
        if earlier.family.keys() - self.family.keys():
            return 0
        return self.busy - earlier.busy - (sum(self.family.values()) - sum(earlier.family.values()))


def seconds_of_family(process):
    """The processor time of a process and of each living descendant, with that of the children which it has waited for."""
    folder, seconds = Path(f"/proc/{process}"), {}
    with contextlib.suppress(OSError):
        for thread in os.listdir(folder / "task"):
            with contextlib.suppress(OSError):
                for child in (folder / f"task/{thread}/children").read_text().split():
                    seconds |= seconds_of_family(int(child))
        # Last, so that a child which ends meanwhile is not missed in both places.
        seconds[process] = sum(map(int, (folder / "stat").read_text().rpartition(")")[2].split()[11:15])) * TICK_SECONDS
    return seconds


def adopt_orphans(adopts):
    """Whether descendants stay in this process's family when their parents end, as daemons' do. It must then wait for them."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, int(adopts), 0, 0, 0):
        raise OSError(ctypes.get_errno(), "cannot adopt orphans")
