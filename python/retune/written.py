"""Turns a decorated function into a file of source, which is what travels with a program."""

from __future__ import annotations

import ast
import builtins
import cmath
import inspect
import math
import re
import textwrap
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from retune.errors import ProgramError

if TYPE_CHECKING:
    from retune.program import Stream

BUILT_IN = ("retune", "numpy", "math", "builtins")
NUMPY_NAMES = ("arcsin", "arccos", "arctan", "arctan2")
"""A stage knows these too, although `retune.language` has them under other names."""
MODULES = ("retune", "math", "numpy", "np")
"""The checker takes whatever follows one of these and a dot for a built-in."""

Meaning = Callable[..., Any] | str | None
"""What a name stands for: one of the author's functions, the source of a constant, or what the checker makes of it."""


class Stage:
    """A function marked with `stage`. Call it on streams to add it to their program."""

    def __init__(self, function: Callable[..., None], scope: Mapping[str, Any]) -> None:
        self.name = function.__name__
        """The function's name, which is also the stage's unless it is given another."""
        self.__doc__ = function.__doc__
        self._function = function
        self._scope = scope

    def __repr__(self) -> str:
        return f"<stage {self.name}>"

    def __call__(self, read: Stream, /, *reads: Stream, name: str | None = None, **arguments: Any) -> Stream:
        """The same as `read.program.stage(self, read, *reads, ...)`."""
        from retune.program import Stream

        if not isinstance(read, Stream):
            raise TypeError(
                f"{self.name} is a stage, so it takes streams; put it in a Program to run it on arrays"
            )
        return read.program.stage(self, read, *reads, name=name, **arguments)

    @property
    def file(self) -> str:
        """What errors call its source. Their line numbers are those of the file that it was written in."""
        script = re.sub(r"\W", "", Path(self._function.__code__.co_filename).stem)
        return f"{script}.{self.name}.py"

    def source(self) -> str:
        """The function, with the functions and constants that it uses as they are now."""
        functions: list[tuple[bool, int, str]] = []
        # They all go into one file, in which a name can stand for only one thing.
        meanings: dict[str, Meaning] = {self.name: self._function}
        pending: list[Callable[..., Any]] = [self._function]
        while pending:
            function = pending.pop()
            line, text = _text(function)
            is_elsewhere = function.__code__.co_filename != self._function.__code__.co_filename
            functions.append((is_elsewhere, line, text))
            for name, value in _outer_names(
                function, text, self._scope if function is self._function else {}
            ):
                meaning = self._function if value is self else _meaning(name, value)
                if name not in meanings and callable(meaning):
                    pending.append(meaning)
                if meanings.setdefault(name, meaning) != meaning:
                    raise ProgramError(f"the functions of {self.name} give `{name}` two values; rename one")
        constants = {name: meaning for name, meaning in meanings.items() if isinstance(meaning, str)}
        lines: list[str] = []
        for is_elsewhere, line, text in sorted(functions):
            lines += [""] * (2 if is_elsewhere else line - 1 - len(lines)) + text.splitlines()
        return "\n".join([*lines, "", "", *(f"{name} = {value}" for name, value in constants.items())]) + "\n"


def _text(function: Callable[..., Any]) -> tuple[int, str]:
    try:
        lines, first = inspect.getsourcelines(function)
    except OSError as error:
        problem = f"cannot find the source of {function.__name__}; write it in a file or a notebook"
        raise ProgramError(problem) from error
    return first, textwrap.dedent("".join(lines))


def _outer_names(function: Any, text: str, scope: Mapping[str, Any]) -> Iterator[tuple[str, Any]]:
    """The names that a function takes from around it, in its annotations and defaults too."""
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    # Only annotations and defaults need `scope`, which is as old as the function. The closure is up to date.
    outer = {**vars(builtins), **scope, **function.__globals__}
    if "<locals>" in function.__qualname__:
        outer |= scope
    outer |= {name: cell.cell_contents for name, cell in cells}
    tree = ast.parse(text)
    _check_defaults(function, tree, outer)
    # A parameter hides a name only in the body, and not in `gain=gain`.
    signatures = [node for node in ast.walk(tree) if isinstance(node, ast.arguments)]
    in_signature = {node for signature in signatures for node in ast.walk(signature)}
    for node in ast.walk(tree):
        if isinstance(node, ast.Name) and node.id in outer:
            if node in in_signature or node.id not in function.__code__.co_varnames:
                yield node.id, outer[node.id]


def _check_defaults(function: Any, tree: ast.Module, outer: dict[str, Any]) -> None:
    """Python worked the defaults out at the `def`. The checker will do so again, from `outer`."""
    if not isinstance(definition := tree.body[0], ast.FunctionDef):
        return
    sources = [*definition.args.defaults, *filter(None, definition.args.kw_defaults)]
    kept = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    for source, value in zip(map(ast.unparse, sources), kept, strict=True):
        try:
            is_same = _literal(eval(source, dict(outer))) == _literal(value)
        except (NameError, LookupError, TypeError, ArithmeticError):
            is_same = False
        if not is_same:
            raise ProgramError(
                f"the default `{source}` of {function.__name__} cannot be worked out as it was at the `def`; "
                "use a global constant that stays as it is, or pass an argument"
            )


def _meaning(name: str, value: Any) -> Meaning:
    """Refuses a value for which the checker would silently take something else."""
    from retune import language

    if inspect.isfunction(value) and value.__module__.partition(".")[0] not in BUILT_IN:
        if value.__name__ != name:
            raise ProgramError(f"a stage must call {value.__name__} by that name, not as {name}")
        if hasattr(value, "__wrapped__"):
            raise ProgramError(f"a stage cannot call {name}, which is wrapped in another function")
        return value
    if (literal := _literal(value)) is not None:
        return None if literal == name else literal
    # The decorator has done its work, so its name is free.
    is_built_in = name != "stage" and name in {*language.__all__, *vars(builtins), *NUMPY_NAMES}
    usual = (vars(module)[name] for module in (language, np, math, cmath, builtins) if name in vars(module))
    is_other_module = name in MODULES and getattr(value, "__name__", None) not in (*BUILT_IN, "cmath")
    if is_other_module or (is_built_in and not any(value is known for known in usual)):
        raise ProgramError(f"in a stage `{name}` is built in, so it cannot stand for {value!r}; rename it")
    return None


def _literal(value: Any) -> str | None:
    """Source for a constant. Anything else is left for the checker to refuse where it is used."""
    if isinstance(value, np.bool_):
        return repr(bool(value))
    if isinstance(value, np.number):
        kind, bits = value.dtype.kind, 8 * value.dtype.itemsize
        return f"{'cf' if kind == 'c' else kind}{bits // 2 if kind == 'c' else bits}({value.item()!r})"
    if isinstance(value, list | tuple) or (isinstance(value, np.ndarray) and value.ndim == 1):
        items = [_literal(item) for item in value]
        inside = "".join(f"{item}, " for item in items)
        return None if None in items else f"({inside})" if isinstance(value, tuple) else f"[{inside}]"
    is_plain = isinstance(value, int | float | complex | str) or type(value).__name__ == "Element"
    return repr(value) if is_plain else None
