"""Keeps a disk's errors from the HDF5 library, which ignores some, and after others crashes the process."""

from __future__ import annotations

import errno
import io
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import h5py


@contextmanager
def creating(path: Path, least_bytes: int) -> Iterator[tuple[Any, Callable[[], None]]]:
    """Gives a new `h5py.File`, and a call that raises `OSError` once a write has failed. So does leaving the block.

    Make that call often, since all that is written after a failure stays in memory.
    """
    with _Forgiving(path, "w+") as raw:
        # A try that is bound to fail would take the last room from the files that are being recorded.
        if shutil.disk_usage(path).free < least_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))
        with h5py.File(raw, "w") as file:
            yield file, raw.check
        raw.check()


class _Forgiving(io.FileIO):
    """A file whose writes all seem to succeed."""

    def __init__(self, path: Path, mode: str) -> None:
        super().__init__(path, mode)
        self._error: OSError | None = None
        self._unwritten: list[tuple[int, bytes]] = []

    def check(self) -> None:
        if self._error:
            raise self._error

    def write(self, data: Any) -> int:
        start, data = self.tell(), memoryview(data).cast("B")
        try:
            while not self._error and (done := self.tell() - start) < len(data):
                super().write(data[done:])
        except OSError as error:
            self._error = error
        if self._error:
            self._unwritten.append((start, bytes(data)))
            self.seek(start + len(data))
        return len(data)

    def readinto(self, buffer: Any) -> int:
        start, buffer = self.tell(), memoryview(buffer).cast("B")
        count = super().readinto(buffer) or 0
        buffer[count:] = bytes(len(buffer) - count)
        for at, data in self._unwritten:
            if (first := max(at, start)) < (end := min(at + len(data), start + len(buffer))):
                buffer[first - start : end - start] = data[first - at : end - at]
        return len(buffer)

    def truncate(self, size: int | None = None) -> int:
        try:
            super().truncate(size)
        except OSError as error:
            self._error = self._error or error
        return self.tell() if size is None else size
