"""Reads the array's file and the schedule, so that each mistake is named with its place."""

from __future__ import annotations

import math
import re
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from difflib import get_close_matches
from pathlib import Path
from typing import Any

import numpy as np

from retune import _native
from retune.errors import Error

_REQUIRED: Any = object()
_KINDS = {str: "text in quotes", bool: "true or false", list: "a list", dict: "a table"}
_FINE_TIME = re.compile(r"(=\s*)(\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d\.\d{7,}(?:[Zz]|[+-]\d\d:\d\d)?)")
"""A value of which `tomllib` would keep only the microseconds, unless it is put in quotes."""
_YEARS = range(1970, 2200)
"""NumPy's nanoseconds wrap round soon after these."""


class ScheduleError(Error):
    """The array's file, the schedule or the archive will not do."""


class Section:
    """A table of a TOML file, with the words that say where it is."""

    def __init__(self, values: object, place: str) -> None:
        self.place = place
        if not isinstance(values, dict):
            raise self.error(f"expected a table, not {values!r}")
        self.values: dict[str, Any] = values

    @staticmethod
    def read(path: Path) -> Section:
        try:
            return Section(tomllib.loads(_FINE_TIME.sub(r'\1"\2"', path.read_text("utf-8-sig"))), str(path))
        except (OSError, ValueError) as error:
            raise ScheduleError(f"cannot read {path}: {error}") from None

    def error(self, problem: str) -> ScheduleError:
        return ScheduleError(f"{self.place}: {problem}")

    @contextmanager
    def blamed(self) -> Iterator[None]:
        """Gives this place to a library's complaint about a value."""
        try:
            yield
        except ValueError as error:
            raise self.error(str(error)) from None

    def allow(self, *keys: str) -> Section:
        for key in self.values:
            self.choose(key, list(keys), "key")
        return self

    def choose(self, word: object, known: list[str], what: str) -> int:
        """The place of a word among those that are known."""
        if word not in known:
            close = get_close_matches(str(word), known, 1)
            advice = f"did you mean `{close[0]}`?" if close else f"there are {', '.join(known[:12])}"
            raise self.error(f"unknown {what} `{word}`; {advice}")
        return known.index(str(word))

    def get(self, key: str, kind: type = object, default: Any = _REQUIRED) -> Any:
        if key not in self.values:
            if default is _REQUIRED:
                raise self.error(f"`{key}` is missing")
            return default
        if not isinstance(value := self.values[key], kind):
            raise self.error(f"`{key}` must be {_KINDS[kind]}, not {value!r}")
        return value

    def number(self, key: str, default: Any = _REQUIRED, within: tuple[float, float] = (0, math.inf)) -> Any:
        """The ends of the range are left out."""
        value, (low, high) = self.get(key, default=default), within
        if key in self.values and not (type(value) in (int, float) and low < value < high):
            limits = f"over {low:g}" if high == math.inf else f"between {low:g} and {high:g}"
            raise self.error(f"`{key}` must be a plain number {limits}, not {value!r}")
        return value

    def time(self, key: str) -> np.datetime64:
        with self.blamed():
            text = _native.utc_text(str(self.get(key)))
        if not (text[:4].isdigit() and int(text[:4]) in _YEARS):
            raise self.error(f"`{key}` must lie in the years {_YEARS[0]} to {_YEARS[-1]}, and not at {text}")
        return np.datetime64(text.removesuffix("Z"), "ns")
