"""Feeding whichever slices of an input the cluster places here."""

from __future__ import annotations

import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta

from numpy.typing import ArrayLike

from retune import _native
from retune.errors import SliceTaken
from retune.streams import Source

Part = dict[str, range]
"""A range for each axis that a slice does not have whole."""

Samples = Callable[[Part, int], ArrayLike | None]

POLL_INTERVAL = timedelta(seconds=0.1)
"""How soon an exception in a slice's thread reaches the caller."""


def supply(name: str, supplier: _native.Supplier, client: _native.Client, samples: Samples) -> None:
    """Sends each slice from a thread of its own, until all have ended or one raises."""
    failures: list[BaseException] = []
    threads: list[threading.Thread] = []
    is_over = threading.Event()

    def send(part: Part, source: Source) -> None:
        try:
            with suppress(SliceTaken):
                while not is_over.is_set():
                    tokens = samples(part, source.position)
                    if tokens is None:
                        return source.close()
                    source.send(tokens)
        except BaseException as failure:
            # Its traceback would keep the source open, and no other supplier would be given the slice.
            traceback.clear_frames(failure.__traceback__)
            del source
            failures.append(failure)

    def take_slice() -> None:
        if given := supplier.next(POLL_INTERVAL):
            part = {axis: range(*ends) for axis, ends in given[0].items()}
            source = Source(name, given[1], client)
            threads.append(threading.Thread(target=send, args=(part, source), daemon=True))
            threads[-1].start()

    try:
        with suppress(StopIteration):
            while not failures:
                threads[:] = filter(threading.Thread.is_alive, threads)
                take_slice()
        for thread in threads if not failures else []:
            thread.join()
    finally:
        is_over.set()
        supplier.withdraw()
    if failures:
        raise failures[0]
