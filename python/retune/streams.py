"""The two ends of a running program."""

from __future__ import annotations

import logging
import math
import threading
import time
import warnings
import weakref
from collections import deque
from collections.abc import Callable
from datetime import timedelta
from types import TracebackType
from typing import Self

import numpy as np
from numpy.typing import ArrayLike

from retune import _native
from retune.errors import Blocked, ClusterError, Evicted, StageFault
from retune.tokens import Array, as_bytes, as_stream, contiguous, convert, token_of

STALL_SECONDS = 2.0
"""A source that has got nowhere for this long logs a warning that says why."""

STATUS_TIMEOUT = timedelta(seconds=0.5)

PIECE_BYTES, MIN_PIECE_TOKENS = 1 << 19, 64
"""An array that is not contiguous is copied and sent in such pieces, which need little memory and stay in the cache."""
PARTING_TIMEOUT = timedelta(seconds=2)
"""How long a source that is dropped after its `with` block tries to tell the controller that it has sent no more."""


class Source:
    """Feeds an input, from where earlier sources left off. It waits out any outage.

    A `with` block flushes at its end, and tells the controller how far it got. Only `close` ends the stream.
    While one thread sends, others may read its properties and call `wait`.
    """

    _parting: weakref.finalize[..., Source] | None = None

    def __init__(self, name: str, native: _native.Source, client: _native.Client) -> None:
        self._name, self._native, self._client = name, native, client
        self.token = token_of(native.token())
        """What it takes."""

    @property
    def position(self) -> int:
        """The number of the next token. After Ctrl-C or a timeout, it tells how far `send` got."""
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

    def send(self, tokens: ArrayLike, *, timeout: float | None = None) -> None:
        """Sends an array whose first axis is time. It waits only for room; the array may then be reused.

        Tokens leave when their frame is full, or else after a second.

        Args:
            timeout: Raises `Blocked` if there is still no room after so many seconds. The tokens before
                `position` have been taken, so go on from there.
        """
        rest = convert(tokens, self.token, self._name, stream=True)
        step = len(rest) if rest.flags.c_contiguous else max(MIN_PIECE_TOKENS, PIECE_BYTES // rest[:1].nbytes)

        def offer(patience: timedelta) -> bool:
            nonlocal rest
            deadline = time.monotonic() + patience.total_seconds()
            while True:
                taken = self._native.send(as_bytes(contiguous(rest[:step])), patience)
                rest = rest[taken:]
                if taken < step or len(rest) == 0:
                    return len(rest) == 0
                patience = timedelta(seconds=max(0, deadline - time.monotonic()))

        self._persist(offer, timeout, "room")

    def flush(self, *, timeout: float | None = None) -> None:
        """Sends the frame that has been begun, and waits until all is acknowledged, or raises `Blocked`."""
        end = self.position

        def reach_end(patience: timedelta) -> bool:
            return self._native.dispatch(patience) and self._native.reach(end, patience)

        self._persist(reach_end, timeout, "an acknowledgement")

    def wait(self, count: int, *, timeout: float | None = None) -> int:
        """Waits until `count` tokens are acknowledged, or raises `Blocked`. Returns how many are."""
        self._persist(lambda patience: self._native.reach(count, patience), timeout, "an acknowledgement")
        return self.acknowledged

    def _persist(self, attempt: Callable[[timedelta], bool], timeout: float | None, what: str) -> None:
        """Repeats `attempt` until it succeeds. Warns once of each spell in which nothing is acknowledged."""
        deadline, warned_at = time.monotonic() + (math.inf if timeout is None else timeout), None
        while True:
            before = self.acknowledged
            if attempt(timedelta(seconds=max(0, min(deadline - time.monotonic(), STALL_SECONDS)))):
                return
            if time.monotonic() >= deadline:
                raise Blocked(self._explain(what))
            if self.position > self.acknowledged == before != warned_at:
                self._warn(what)
                warned_at = before

    def _warn(self, what: str) -> None:
        logging.getLogger("retune").warning(self._explain(what))

    def _explain(self, what: str) -> str:
        reasons = "".join(f"; waiting for {reason}" for reason in self._client.waiting_for(STATUS_TIMEOUT))
        progress = f"{self.acknowledged} of {self.position} tokens acknowledged"
        return f"the source of {self._name!r} needs {what}, with {progress}{reasons}"

    def close(self) -> None:
        """Flushes, and ends the stream for good."""
        self._finish(self._native.close)

    def _finish(self, tell_controller: Callable[[], None]) -> None:
        """Flushes, and makes a call that waits for the controller. It warns of a stall in either."""
        self.flush()
        timer = threading.Timer(STALL_SECONDS, self._warn, ["the controller's answer"])
        timer.start()
        try:
            tell_controller()
        finally:
            timer.cancel()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if kind is None:
            self._finish(self._native.checkpoint)
            # To say so now would make it need a controller if it is used again.
            if self._parting:
                self._parting.detach()
            self._parting = weakref.finalize(self, self._native.leave, self.position, PARTING_TIMEOUT)


class Consumer:
    """Iterates over an output as arrays, in order and once, until the stream ends. It waits out any outage.

    Asking for an array confirms those before it, and the cluster may then forget them. So if your loop fails,
    the subscription still has the array that it was working on. After Ctrl-C, simply go on with the same consumer.
    """

    # CPython raises a signal's exception only around a call, or as a loop goes round. So wherever tokens change
    # hands below, there is no call between taking them and recording that they were taken.

    def __init__(self, native: _native.Consumer) -> None:
        self._native = native
        self._first = self._fetched = native.position()
        self._ready: deque[tuple[int, Array]] = deque()
        """The arrays that have been fetched and not yet given, each with the number of its first token."""
        self.missed: list[range] = []
        """The tokens that a best-effort subscription has skipped so far. You may clear it."""
        self.withheld: list[range] = []
        """The tokens so far that have no values because input was lost. They are given as zeros. You may clear it."""
        self.through_state_from: int | None = None
        """The first token that came from state which had taken in zeros for lost input. All later ones do too."""
        self.void: list[range] = []
        """The tokens that it gave, and whose samples were then lost and may have been replaced by a new source's."""
        self.may_differ_from: int | None = None
        """The first token of which an earlier reader may have had such a value."""
        self.token = token_of(native.token())
        """What it gives."""

    @property
    def position(self) -> int:
        """The number of the next token."""
        return self._ready[0][0] if self._ready else self._fetched

    def __iter__(self) -> Consumer:
        return self

    def __next__(self) -> Array:
        if not self._ready and not self._fetch():
            raise StopIteration
        _, array = self._ready[0]
        del self._ready[0]
        return array

    def _fetch(self) -> bool:
        """Confirms all that was fetched before, and adds an array to `_ready`. Returns false at the end."""
        try:
            first, end, data = self._native.next(self._fetched)
        except (StageFault, ClusterError) as error:
            end = self._native.position()
            self.missed += [range(self._fetched, end)] if self._fetched < end else []
            self._fetched = end
            # If only a guest's output has ended, the program goes on, and this must not hold its input back.
            if isinstance(error, StageFault | Evicted) and self._native.is_at_end():
                self._native.commit()
            raise
        self._note_void()
        missed = [range(self._fetched, first)] if self._fetched < first else []
        ready = [] if data is None else [(first, as_stream(data, self.token))]
        is_withheld, is_through_state = self._native.touch()
        withheld = [range(first, end)] if is_withheld else []
        if is_withheld:
            warnings.warn("input was lost, so some tokens are zeros; `Consumer.withheld` lists them", stacklevel=3)
        if is_through_state and self.through_state_from is None:
            problem = f"input was lost, so the tokens from {first} on come from state that has taken in zeros"
            warnings.warn(f"{problem}; see `Consumer.through_state_from`", stacklevel=3)
            self.through_state_from = first
        self.withheld += withheld
        self.missed += missed
        self._ready += ready
        self._fetched = end
        if data is None:
            self._native.commit()
        return data is not None

    def _note_void(self) -> None:
        if news := self._native.take_void():
            warning, first, start, end = news
            self.void += [range(start, end)] if start < end else []
            self.may_differ_from = first if self.may_differ_from is None else min(first, self.may_differ_from)
            warnings.warn(warning, stacklevel=4)

    # `allow_empty` spares a script the error for a stream that it has read already. There is nothing to
    # measure. Off because an empty array would look like a success. Turn it on in a script that is run again
    # to collect what is left. journal/refusals.md has the rule, but no entry names this switch.
    def all(self, *, allow_empty: bool = False) -> Array:
        """All the rest of the stream, once it has ended. It is confirmed as it arrives.

        If it raises, the consumer keeps what had arrived, and gives that first when it is next asked.

        Args:
            allow_empty: Whether to return an empty array, and not raise `ClusterError`, if the whole stream
                had been read before this consumer was opened.
        """
        while self._fetch():
            pass
        if 0 < self._first == self._fetched and not allow_empty:
            raise ClusterError(
                f"the stream has ended, and its {self._first} tokens were read before; "
                "use allow_empty=True to accept an empty array"
            )
        rest = np.concatenate([as_stream(bytearray(), self.token), *(array for _, array in self._ready)])
        self._ready = deque()
        return rest

    def commit(self) -> None:
        """Confirms all that has been given, and waits until the subscription is sure to go on from here."""
        self._native.confirm(self.position)
        self._native.commit()
