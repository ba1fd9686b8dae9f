"""Programs: built here or loaded from TOML, and run on arrays."""

from __future__ import annotations

import copy
import io
import itertools
import json
import os
import re
import tomllib
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np
import tomli_w
from numpy.typing import ArrayLike

from retune import _native
from retune.band import Band, in_hertz
from retune.errors import ProgramError
from retune.labels import Labels, from_native, time_text
from retune.tokens import Array, Token, as_bytes, as_stream, conform, find, tokens_by_name
from retune.written import Stage

MOST_LISTED = 4096
"""An array of up to this many numbers is written into the program's text, which gives a table its length."""


@dataclass(frozen=True)
class Stream:
    """What an input or a stage gives, for other stages to read."""

    program: Program = field(repr=False)
    name: str
    _options: dict[str, Any] = field(default_factory=dict, repr=False, hash=False)

    def __getitem__(self, write: str | int) -> Stream:
        """One of the streams of a stage that writes several."""
        return replace(self, name=f"{self.name}.{write}")

    __iter__ = None

    def delayed(
        self, tokens: int | str, initial: ArrayLike | None = None, token: Token | str | None = None
    ) -> Stream:
        """This stream after some initial tokens, which a feedback loop needs in order to start.

        Args:
            initial: Every element of those tokens, or a list with a value for each token; zero if not given.
            token: The stream's type, in case a loop leaves it open.
        """
        if self._options:
            raise ProgramError(f"{self.name!r} is delayed already; give the whole delay in one call")
        options = {"delay": tokens, "initial": _initial(initial), "token": token}
        return replace(
            self, _options={key: _plain(value) for key, value in options.items() if value is not None}
        )


class Program:
    """A graph of stages, which defines its outputs down to the bit.

    It is checked when it is used, and raises `ProgramError` then.

    Args:
        frame: How many tokens of the first input are stored and acknowledged together.
    """

    def __init__(self, *, frame: int | None = None) -> None:
        self._document: dict[str, Any] = {} if frame is None else {"frame": frame}
        self._file = "program.toml"
        # A loaded program keeps its own text until it is changed, so that errors point at real lines.
        self._text: str | None = None
        self._defines: dict[str, Any] = {}
        self._includes: dict[str, str] = {}
        self._tables: dict[str, Array] = {}
        # Each "stage.argument" that was given an array, whatever its size.
        self._arrays: set[str] = set()

    @classmethod
    def load(cls, path: str | os.PathLike[str], /, **defines: Any) -> Program:
        """Reads and checks a program file.

        Args:
            defines: Parameters, as with `-D`. A table takes an array or the path of a `.npy` file.
                `sample_rate` and `frequency` may be astropy quantities.
        """
        return cls._load(path, None, defines)

    @classmethod
    def _load(cls, path: str | os.PathLike[str], text: str | None, defines: dict[str, Any]) -> Program:
        """`text` stands in for the file's own."""
        program = cls()
        program._file, program._text = os.path.abspath(path), text or Path(path).read_text("utf-8-sig")
        for name, value in defines.items():
            if name in ("sample_rate", "frequency") and hasattr(value, "to_value"):
                program._defines[name] = in_hertz(name, value)
            elif getattr(value, "isscalar", False) and getattr(value, "unit", "") != "":
                raise ProgramError(f"cannot use the parameter `{name}`: give a plain number, not {value}")
            elif isinstance(value, np.ndarray):
                program._tables[name] = value.copy()
            else:
                program._defines[name] = _plain(value)
        program._includes = program._check().includes()
        program._document = tomllib.loads(program._text)
        return program

    def input(self, name: str, token: Token | str, *, band: Band | None = None) -> Stream:
        """Adds an input, whose token is written as in "ci8[antenna=512]". A `band` gives it frequencies."""
        entry: Any = str(token)
        if band is not None:
            entry = {"token": entry, "band": {key: _plain(it) for key, it in vars(band).items() if it is not None}}
        if self._section("inputs").setdefault(name, entry) != entry:
            raise ProgramError(f"the program already has another input called {name!r}")
        return self.stream(name)

    def count(self) -> Stream:
        """Adds the input `count`, whose tokens are 0, 1, 2 and so on. `run(count=1000)` says how many."""
        return self.input("count", "u64")

    def stage(
        self, kind: str | Stage, /, *reads: Stream, name: str | None = None, **arguments: Any
    ) -> Stream:
        """Adds a stage, and returns what it writes.

        Args:
            kind: One from the library, a function marked with `stage`, or "file.py:function".
            name: By default the kind's, with a number if that is taken.
            arguments: The stage's own. A table takes an array.
        """
        stages, stem = self._section("stages"), kind.name if isinstance(kind, Stage) else _stem(kind)
        taken = {*stages, *self._document.get("inputs", {})}
        if name is None:
            name = next(
                free for n in itertools.count(1) if (free := stem if n == 1 else f"{stem}{n}") not in taken
            )
        if name in taken:
            raise ProgramError(f"the program already has a stream called {name!r}")
        entry = {"kind": self._include(kind) if isinstance(kind, Stage) else kind, "from": self._reads(reads)}
        for key, value in arguments.items():
            if isinstance(value, np.ndarray) and value.size > MOST_LISTED:
                entry[key], self._tables[f"{name}.{key}"] = f"{name}.{key}.npy", value.copy()
            else:
                entry[key] = _plain(value)
        self._arrays |= {f"{name}.{key}" for key, value in arguments.items() if isinstance(value, np.ndarray)}
        stages[name] = entry
        return self.stream(name)

    def stream(self, name: str) -> Stream:
        """The stream of an input or a stage, which for feedback may be one that is added later."""
        return Stream(self, name)

    def reconnect(self, stage: str, /, *reads: Stream) -> None:
        """Makes a stage read other streams, for instance to put a stage of your own before it."""
        find(self._section("stages"), stage, "stage")["from"] = self._reads(reads)

    # `overwrite` lets a script redefine an output. There is nothing to measure. Off because a repeated name
    # would silently drop the first. Turn it on to change a program that was loaded. journal/refusals.md has
    # the rule, but no entry names this switch.
    def output(self, name: str, stream: Stream, *, overwrite: bool = False) -> None:
        """Makes what a stage writes an output. With `overwrite`, it may take the place of another."""
        outputs, read = self._section("outputs"), self._reads((stream,))
        if outputs.get(name, read) != read and not overwrite:
            raise ProgramError(
                f"the program already has an output {name!r}; rename it, or use overwrite=True"
            )
        outputs[name] = read

    @property
    def inputs(self) -> dict[str, Token]:
        """The token of each input."""
        return tokens_by_name(self._check().inputs())

    @property
    def bands(self) -> dict[str, Band]:
        """Of each input that declares one."""
        return {name: Band(*band) for name, band in self._check().bands()}

    @property
    def outputs(self) -> dict[str, Token]:
        """The token of each output."""
        return tokens_by_name(self._check().outputs())

    @property
    def tables(self) -> dict[str, Token]:
        """The type of each table. One that belongs to a single stage is called "stage.argument"."""
        return tokens_by_name(self._check().tables())

    def table(self, name: str) -> Array:
        """The contents that a table starts with."""
        token, index = find(self.tables, name, "table"), list(self.tables).index(name)
        return as_stream(self._check().table(index), token).reshape(token.shape)

    def set_table(self, name: str, values: ArrayLike) -> None:
        """Gives a table other contents to start with."""
        self._tables[name] = conform(values, find(self.tables, name, "table"), name, stream=False).copy()

    def labels(self, output: str, *, start: object = None) -> Labels:
        """The UTC of each token of an output, and the frequency of each channel.

        Args:
            start: When sample 0 was taken, such as "2027-01-04T10:00:00Z", if the program does not say.
                It may also be an astropy `Time`, a `datetime` or a `datetime64`.
        """
        return from_native(*self._check().labels(output, None if start is None else time_text(start)))

    def describe(self) -> str:
        """Every stage with its types and rates, as `retune check` prints them."""
        return self._check().describe()

    def reference(self, /, **inputs: ArrayLike) -> dict[str, Array]:
        """Runs the plain, slow definition on an array for each input, and returns each output."""
        return self._run(inputs, threads=0)

    def run(self, /, *, threads: int | None = None, **inputs: ArrayLike) -> dict[str, Array]:
        """Like `reference`, to the bit, but compiled and on all cores unless `threads` says otherwise."""
        if threads is not None and threads < 1:
            raise ValueError(f"threads must be 1 or more, or None for all cores, not {threads}")
        return self._run(inputs, threads or len(os.sched_getaffinity(0)))

    # `overwrite` saves removing files by hand; nothing was timed. Off because they may have been edited. Turn
    # it on when the script is their only source. journal/refusals.md has the rule, and docs/python.md this
    # switch.
    def save(self, path: str | os.PathLike[str], *, overwrite: bool = False) -> None:
        """Writes the TOML, with its written stages and large tables beside it, for the `retune` command.

        Args:
            overwrite: Whether to replace files that hold something else. Without it, such a file stops all writing.
        """
        path, loaded, document = Path(path), self._check(), copy.deepcopy(self._document)
        files: dict[Path, bytes] = {}
        for name, source in loaded.includes().items():
            file = path.parent / name
            if not file.exists() or _tidy(file.read_text(errors="replace")) != _tidy(source):
                files[file] = _tidy(source).encode()
        for name, value in self._defines.items():
            if name in document.get("parameters", {}):
                document["parameters"][name] = value
            else:
                _place_table(document, name, value)
        for index, (name, _) in enumerate(loaded.tables()):
            if name not in self._tables and not loaded.table_file(index):
                continue
            if _is_listed(self._document, name):
                # The list may be all that gives the table its length.
                _place_table(document, name, _plain(self.table(name)))
            else:
                np.save(array := io.BytesIO(), self.table(name))
                files[path.parent / f"{path.stem}.{name}.npy"] = array.getvalue()
                _place_table(document, name, f"{path.stem}.{name}.npy")
        files[path] = _toml(document).encode()
        _write_all(files, overwrite)

    def _section(self, heading: str) -> dict[str, Any]:
        self._text = None
        section: dict[str, Any] = self._document.setdefault(heading, {})
        return section

    def _reads(self, reads: tuple[Stream, ...]) -> Any:
        for read in reads:
            if not isinstance(read, Stream) or read.program is not self:
                raise TypeError(f"expected a stream of this program, not {read!r}")
        written = [{"stream": read.name, **read._options} if read._options else read.name for read in reads]
        return written[0] if len(written) == 1 else written

    def _include(self, stage: Stage) -> str:
        source, file = stage.source(), stage.file
        while self._includes.setdefault(file, source) != source:
            file = f"_{file}"
        return f"{file}:{stage.name}"

    def _check(self) -> _native.Loaded:
        defines = {name: it if isinstance(it, str) else _inline(it) for name, it in self._defines.items()}
        text = _toml(self._document) if self._text is None else self._text
        loaded = _native.Loaded(self._file, text, defines, self._includes)
        tables = tokens_by_name(loaded.tables())
        for name, values in self._tables.items():
            contents = conform(values, find(tables, name, "table"), name, stream=False)
            loaded.set_table(list(tables).index(name), as_bytes(contents))
        for index, name in enumerate(tables):
            if name in self._arrays:
                loaded.mark_as_given(index)
        return loaded

    def _run(self, given: dict[str, ArrayLike], threads: int) -> dict[str, Array]:
        loaded = self._check()
        inputs, outputs = tokens_by_name(loaded.inputs()), tokens_by_name(loaded.outputs())
        if isinstance(count := given.get("count"), int | np.integer):
            given = given | {"count": np.arange(count, dtype=np.uint64)}
        arrays = {
            name: conform(given[name], find(inputs, name, "input"), name, stream=True) for name in given
        }
        if missing := [name for name in inputs if name not in arrays]:
            raise TypeError(f"give an array for each input, as in {missing[0]}=...")
        made = loaded.run([as_bytes(arrays[name]) for name in inputs], threads)
        return {
            name: as_stream(data, token) for (name, token), data in zip(outputs.items(), made, strict=True)
        }


def _toml(document: dict[str, Any]) -> str:
    """Keeps the inputs in order, since the first is the clock. TOML puts plain values before tables."""
    inputs = document.get("inputs", {})
    if any(isinstance(entry, dict) for entry in inputs.values()):
        tables = {name: it if isinstance(it, dict) else {"token": it} for name, it in inputs.items()}
        document = document | {"inputs": tables}
    return tomli_w.dumps(document)


def _stem(kind: str) -> str:
    return Path(kind.rpartition(":")[2]).stem


def _plain(value: Any) -> Any:
    """A value as TOML can hold it."""
    if isinstance(value, np.datetime64) or hasattr(value, "utc"):
        return time_text(value)
    if isinstance(value, np.ndarray | np.generic):
        return _plain(value.tolist())
    if isinstance(value, complex):
        # As [re, im] it could be read as two numbers along an axis.
        return {"re": value.real, "im": value.imag}
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    return value if isinstance(value, int | float | str | dict) else str(value)


def _initial(values: ArrayLike | None) -> Any:
    """Marks two numbers as one for each token. A complex stream would take them for the parts of one."""
    plain = None if values is None else _plain(values)
    if isinstance(plain, list) and len(plain) == 2 and not any(isinstance(it, list | dict) for it in plain):
        return [{"re": it} for it in plain]
    return plain


def _inline(value: Any) -> str:
    """A plain value as one line of TOML."""
    if isinstance(value, dict):
        return f"{{ {', '.join(f'{key} = {_inline(it)}' for key, it in value.items())} }}"
    return f"[{', '.join(map(_inline, value))}]" if isinstance(value, list) else json.dumps(value)


def _is_listed(document: dict[str, Any], table: str) -> bool:
    stage, _, argument = table.rpartition(".")
    value = (document["stages"][stage] if stage else document["tables"]).get(argument)
    return isinstance(document.get("parameters", {}).get(value) if isinstance(value, str) else value, list)


def _place_table(document: dict[str, Any], name: str, contents: Any) -> None:
    stage, _, argument = name.rpartition(".")
    (document["stages"][stage] if stage else document["tables"])[argument] = contents


def _write_all(files: dict[Path, bytes], overwrite: bool) -> None:
    """Writes every file, or none if one of them holds something else and `overwrite` is false."""
    for file, contents in files.items():
        if not overwrite and file.exists() and file.read_bytes() not in (b"", contents):
            raise FileExistsError(f"{file} holds something else; save elsewhere, or with overwrite=True")
    for file, contents in files.items():
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_bytes(contents)


def _tidy(source: str) -> str:
    """Drops the blank lines that kept a decorated function at its line number."""
    return re.sub(r"\n{4,}", "\n\n\n", source).strip() + "\n"
