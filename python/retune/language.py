"""What a written stage may use. docs/written-stages.md defines the language.

Python never runs a stage: retune compiles its source. These names are here so that the source is also valid
Python, and so that an editor can complete it. A stage also has `abs`, `min`, `max`, `round`, `len`, `range`,
`int`, `float`, `complex`, `bool` and `pow`.
"""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import e, inf, nan, pi, tau
from types import EllipsisType
from typing import Any, overload

from numpy import angle, ceil, clip, conj, cos, exp, floor, isfinite, isnan, log, log2, log10, sin, sqrt
from numpy import arccos as acos
from numpy import arcsin as asin
from numpy import arctan as atan
from numpy import arctan2 as atan2
from numpy import hypot, tan, tanh, trunc

from retune.written import Stage

# fmt: off
__all__ = [
    "stage", "Read", "Write", "State", "Table", "zeros", "firing",
    "i8", "i16", "i32", "i64", "u8", "u16", "u32", "u64", "f32", "f64", "ci8", "ci16", "ci32", "cf32", "cf64",
    "sqrt", "exp", "log", "log2", "log10", "sin", "cos", "tan", "tanh",
    "asin", "acos", "atan", "atan2", "hypot", "angle", "conj",
    "floor", "ceil", "trunc", "clip", "isnan", "isfinite", "pi", "tau", "e", "inf", "nan",
]
# fmt: on


def _only_in_a_stage(name: str) -> RuntimeError:
    return RuntimeError(f"`{name}` works only within a stage; use Program.reference to try one out")


@dataclass(frozen=True)
class Element:
    """A type of number. `f32(x)` converts to it, and `f32["beam", "channel"]` is a token made of it.

    Among the axes, "lag=2*n" gives a length, and `...` stands for any others, which are independent.
    """

    name: str

    def __repr__(self) -> str:
        return self.name

    def __getitem__(self, axes: str | EllipsisType | tuple[str | EllipsisType, ...]) -> "Element":
        return self

    def __call__(self, value: complex, imaginary: float = 0) -> Any:
        raise _only_in_a_stage(self.name)


i8, i16, i32, i64 = map(Element, ["i8", "i16", "i32", "i64"])
u8, u16, u32, u64 = map(Element, ["u8", "u16", "u32", "u64"])
f32, f64, cf32, cf64 = map(Element, ["f32", "f64", "cf32", "cf64"])
ci8, ci16, ci32 = map(Element, ["ci8", "ci16", "ci32"])


def Read(token: Element, *, pop: int | str = 1, peek: int | str | None = None) -> Any:
    """A stream that the stage reads. A firing sees `peek` tokens, and the next starts `pop` later.

    A count in quotes is an expression in the stage's arguments and axes.
    """


def Write(token: Element, *, push: int | str = 1) -> Any:
    """A stream that the stage writes, `push` tokens at each firing. They start as zeros."""


def State(token: Element | type[bool]) -> Any:
    """A value that lasts from one firing to the next, wherever the stage is moved.

    It starts as the parameter's default, which is a number for all its elements or a list, or else as zeros.
    """


def Table(token: Element) -> Any:
    """Values that the program supplies, and that can be replaced while it runs. It may have a default."""


def zeros(shape: int | tuple[int, ...], dtype: Element) -> Any:
    """A local array of a constant shape."""
    raise _only_in_a_stage("zeros")


def firing() -> int:
    """How many times the stage has fired before."""
    raise _only_in_a_stage("firing")


@overload
def stage(function: Callable[..., None], /) -> Stage: ...
@overload
def stage(
    *, independent: str | Sequence[str] = (), budget: int = ...
) -> Callable[[Callable[..., None]], Stage]: ...
# `independent` lets a stage be vectorised along those axes, and split over nodes. That gain was not measured
# alone. Off because only the author knows which axes need no neighbours. Turn it on for every axis that needs
# none. See journal/written-stages.md.
def stage(
    function: Callable[..., None] | None = None,
    /,
    *,
    independent: str | Sequence[str] = (),
    budget: int = 2**24,
) -> Stage | Callable[[Callable[..., None]], Stage]:
    """Makes a function a stage.

    Args:
        independent: Axes along which no result needs its neighbours. The function is written for one point
            on them, and takes no index for them, so that retune can split and vectorise it.
        budget: The turns that its loops may take in one firing.
    """
    frame = inspect.currentframe()
    scope = dict(frame.f_back.f_locals) if frame and frame.f_back else {}
    return Stage(function, scope) if function else lambda function: Stage(function, scope)
