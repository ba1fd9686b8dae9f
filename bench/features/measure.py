"""What a row of the table is, and how processor time is counted."""

import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from retune.tokens import Array, Token

T = TypeVar("T")
ROOT = Path(__file__).absolute().parents[2]
RETUNE = os.path.abspath(os.environ["RETUNE"]) if "RETUNE" in os.environ else "retune"
SMALL_BYTES, LARGE_BYTES = 1 << 20, 1 << 29


@dataclass(frozen=True)
class Cost:
    """Processor seconds for a small input and for a large one."""

    small: float
    large: float
    more_bytes: int | None = None
    """How much more the large input has, if it is a stream."""

    @property
    def figure(self) -> float:
        """For a stream, the seconds for each GB beyond the small input, so that starting does not count."""
        return (self.large - self.small) / self.more_bytes * 1e9 if self.more_bytes else self.large


def best(costs: list[Cost]) -> Cost:
    return Cost(min(it.small for it in costs), min(it.large for it in costs), costs[0].more_bytes)


def worst(costs: list[Cost]) -> Cost:
    return replace(best(costs), large=max(it.large for it in costs))


@dataclass(frozen=True)
class Case:
    interface: str
    name: str
    measure: Callable[[], Cost]
    baseline: "Case | None" = None


def at_both_sizes(
    seconds: Callable[[int], float], small: int = SMALL_BYTES, large: int = LARGE_BYTES
) -> Cost:
    """`seconds` is given a number of bytes."""
    return Cost(seconds(small), seconds(large), large - small)


def start(*words: object, **options: Any) -> subprocess.Popen[bytes]:
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE} | options
    return subprocess.Popen([RETUNE, *map(str, words)], **options)


def finish(process: subprocess.Popen[bytes]) -> float:
    """Waits for a command to succeed, and returns its processor seconds."""
    errors = process.stderr.read() if process.stderr else b""
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode:
        raise RuntimeError(f"{process.args!r} failed:\n{errors.decode()}")
    return usage.ru_utime + usage.ru_stime


def command(*words: object) -> float:
    return finish(start(*words))


def timed(call: Callable[[], T]) -> tuple[float, T]:
    """Counts all threads of this process."""
    began, result = time.process_time(), call()
    return time.process_time() - began, result


@cache
def _noise() -> Array:
    # The length is prime, so that no two frames are alike.
    return np.random.default_rng().normal(0, 18, 4_194_301).round().clip(-127, 127).astype(np.int8)


def noise(token: Token, size: int) -> Array:
    """So many bytes of Gaussian noise, which is new in each run of the benchmark."""
    return np.resize(_noise().astype(token.dtype), size // token.dtype.itemsize).reshape(-1, *token.shape)


def expect_equal(found: Array, wanted: Array) -> None:
    if not wanted.size or found.tobytes() != wanted.tobytes():
        raise AssertionError(f"an output is wrong: found {found.shape}, wanted {wanted.shape}")
