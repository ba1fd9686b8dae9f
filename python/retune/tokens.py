"""How streams and tables look as NumPy arrays."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from retune import _native

Array = NDArray[Any]
T = TypeVar("T")


@dataclass(frozen=True)
class Token:
    """The type of one item of a stream, or of a table.

    A stream is an array with time as its first axis. NumPy has no complex integers, so `ci8`, `ci16` and
    `ci32` are integers with a last axis (re, im).
    """

    element: str
    """Such as "f32" or "ci8"."""
    axes: tuple[tuple[str, int], ...] = ()
    """The name and length of each."""

    def __str__(self) -> str:
        axes = ", ".join(f"{name}={length}" for name, length in self.axes)
        return f"{self.element}[{axes}]" if axes else self.element

    @cached_property
    def dtype(self) -> np.dtype[Any]:
        """The type of the array's elements."""
        real = self.element.removeprefix("c")
        size = int(real[1:]) // 8
        return np.dtype(f"c{2 * size}" if self.element.startswith("cf") else f"{real[0]}{size}")

    @cached_property
    def shape(self) -> tuple[int, ...]:
        """The shape of a table, or of a stream without its first axis."""
        pair = (2,) if self.element.startswith("ci") else ()
        return (*(length for _, length in self.axes), *pair)


def token_of(described: tuple[str, list[tuple[str, int]]]) -> Token:
    return Token(described[0], tuple(described[1]))


def tokens_by_name(described: Iterable[tuple[str, Any]]) -> dict[str, Token]:
    return {name: token_of(token) for name, token in described}


def find(known: Mapping[str, T], name: str, what: str) -> T:
    if name not in known:
        raise ValueError(
            f"the program has no {what} {name!r}; it has {', '.join(map(repr, known)) or 'none'}"
        )
    return known[name]


def conform(values: ArrayLike, token: Token, name: str, *, stream: bool) -> Array:
    """Gives values the token's type, as `convert` does, and puts them in C order."""
    return contiguous(convert(values, token, name, stream=stream))


def convert(values: ArrayLike, token: Token, name: str, *, stream: bool) -> Array:
    """Gives values the token's type. Floats may be rounded, but nothing else is lost silently."""
    if np.ma.is_masked(values):
        raise ValueError(f"{name!r} cannot have masked values; choose what they become, as with .filled(0)")
    array = np.asarray(values)
    if array.shape[stream:] != token.shape or array.ndim < stream:
        wanted = ", ".join(["time"] * stream + [str(length) for length in token.shape])
        problem = f"{name!r} is {token}, so its array has the shape ({wanted}), not {array.shape}"
        if array.ndim == len(token.shape) + stream and Counter(token.shape) <= Counter(array.shape):
            problem += "; if its axes are in another order, use np.transpose, since reshape would scramble it"
        raise ValueError(problem)
    if array.dtype == token.dtype:
        return array
    if not np.can_cast(array.dtype, token.dtype):
        if array.dtype.kind in "iu" and token.dtype.kind in "iu":
            limits = np.iinfo(token.dtype)
            if array.size and not limits.min <= int(array.min()) <= int(array.max()) <= limits.max:
                raise ValueError(f"{name!r} is {token}, which holds only {limits.min} to {limits.max}")
        elif not np.can_cast(array.dtype, token.dtype, "same_kind"):
            raise TypeError(f"{name!r} is {token}, so its array holds {token.dtype}, not {array.dtype}")
    try:
        with np.errstate(over="raise"):
            return np.asarray(array, token.dtype)
    except FloatingPointError:
        most = np.finfo(token.dtype).max
        raise ValueError(f"{name!r} is {token}, which holds no finite number beyond {most:.3g}") from None


def contiguous(array: Array) -> Array:
    if array.flags.c_contiguous or (data := _native.in_c_order(array)) is None:
        return np.asarray(array, order="C")
    return np.frombuffer(memoryview(data), array.dtype).reshape(array.shape)


def as_bytes(array: Array) -> NDArray[np.uint8]:
    return array.reshape(-1).view(np.uint8)


def as_stream(data: _native.Owned | bytearray, token: Token) -> Array:
    return np.frombuffer(memoryview(data), token.dtype).reshape(-1, *token.shape)
