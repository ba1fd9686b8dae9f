"""A limit on the processor time that some processes get between them, as a control group."""

import os
from contextlib import ExitStack
from pathlib import Path

ROOT = Path("/sys/fs/cgroup")
PERIOD_MICROSECONDS = 50_000


class Quota:
    """It has no limit at first. It goes when `stack` is closed, by which time its processes must have ended."""

    def __init__(self, stack: ExitStack, name: str) -> None:
        lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines())
        first_version = [ROOT / kinds / path[1:] for _, kinds, path in lines if "cpu" in kinds.split(",")]
        self._folder = (first_version or [ROOT])[0] / f"retune-lab-{os.getpid()}-{name}"
        self._folder.mkdir()
        stack.callback(self._folder.rmdir)

    def add(self, pid: int) -> None:
        (self._folder / "cgroup.procs").write_text(str(pid))

    def limit(self, cores: float) -> None:
        allowed = round(cores * PERIOD_MICROSECONDS)
        if (self._folder / "cpu.max").exists():
            (self._folder / "cpu.max").write_text(f"{allowed} {PERIOD_MICROSECONDS}")
        else:
            (self._folder / "cpu.cfs_period_us").write_text(str(PERIOD_MICROSECONDS))
            (self._folder / "cpu.cfs_quota_us").write_text(str(allowed))
