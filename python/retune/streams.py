"""The two ends of a running program."""

from __future__ import annotations

from types import TracebackType
from typing import Self

import numpy as np
from numpy.typing import ArrayLike

from retune import _native
from retune.errors import ClusterError
from retune.tokens import Array, as_bytes, as_stream, conform, token_of


class Source:
    """Feeds an input, from where earlier sources left off. It waits out any outage.

    A `with` block flushes at its end, and tells the controller how far it got. Only `close` ends the stream.
    """

    def __init__(self, name: str, native: _native.Source) -> None:
        self._name, self._native = name, native
        self.token = token_of(native.token())
        """What it takes."""

    @property
    def position(self) -> int:
        """The number of the next token. After Ctrl-C, it tells how far `send` got."""
        return self._native.position()

    @property
    def strays(self) -> list[range]:
        """Tokens that a crashed source left beyond a gap. They keep their content, so send the same again.

        If you cannot, fill the gap and open the source anew, which then goes on after them.
        """
        return [range(start, end) for start, end in self._native.strays()]

    @property
    def acknowledged(self) -> int:
        """How many tokens are synced to disk on two nodes."""
        return self._native.acknowledged()

    def send(self, tokens: ArrayLike) -> None:
        """Sends an array whose first axis is time. It waits only for room; the array may then be reused."""
        self._native.send(as_bytes(conform(tokens, self.token, self._name, stream=True)))

    def flush(self) -> None:
        """Waits until all that was sent is acknowledged."""
        self._native.flush()

    def close(self) -> None:
        """Flushes, and ends the stream for good."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if kind is None:
            self._native.checkpoint()


class Consumer:
    """Iterates over an output as arrays, in order and once, until the stream ends. It waits out any outage.

    Asking for an array confirms those before it, and the cluster may then forget them. So if your loop fails,
    the subscription still has the array that it was working on.
    """

    def __init__(self, native: _native.Consumer) -> None:
        self._native, self._first = native, native.position()
        self.token = token_of(native.token())
        """What it gives."""

    @property
    def position(self) -> int:
        """The number of the next token."""
        return self._native.position()

    def __iter__(self) -> Consumer:
        return self

    def __next__(self) -> Array:
        self._native.confirm(self.position)
        data = self._native.next()
        if data is None:
            self._native.commit()
            raise StopIteration
        return as_stream(data, self.token)

    def all(self, *, allow_empty: bool = False) -> Array:
        """All the rest of the stream, once it has ended. It is confirmed as it arrives.

        Args:
            allow_empty: Whether to return an empty array, and not raise `ClusterError`, if the whole stream
                had been read before this consumer was opened.
        """
        rest = np.concatenate([as_stream(bytearray(), self.token), *self])
        if 0 < self._first == self.position and not allow_empty:
            raise ClusterError(
                f"the stream has ended, and its {self._first} tokens were read before; "
                "use allow_empty=True to accept an empty array"
            )
        return rest

    def commit(self) -> None:
        """Confirms all that has been given, and waits until the subscription is sure to go on from here."""
        self._native.confirm(self.position)
        self._native.commit()
