"""Feeding whichever slices of an input the cluster places here."""

from __future__ import annotations

import logging
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta

from numpy.typing import ArrayLike

from retune import _native
from retune.errors import ClusterError, SliceTaken
from retune.streams import Source

Part = dict[str, range]
"""A range for each axis that a slice does not have whole."""

Samples = Callable[[Part, int], ArrayLike | None]

POLL_INTERVAL = timedelta(seconds=0.1)
"""How soon an exception in a slice's thread reaches the caller."""


def supply(name: str, supplier: _native.Supplier, client: _native.Client, samples: Samples) -> None:
    """Sends each slice from a thread of its own, until all have ended, or an exception has left it with none."""
    log = logging.getLogger("retune")
    failures: list[BaseException] = []
    sources: dict[threading.Thread, _native.Source] = {}
    is_over, lock = threading.Event(), threading.Lock()

    def send(part: Part, native: _native.Source) -> None:
        source = Source(name, native, client)
        try:
            while not is_over.is_set():
                tokens = samples(part, source.position)
                if tokens is None:
                    return source.close()
                source.send(tokens)
        except ClusterError as refusal:
            if not native.will_pass():
                raise
            if not isinstance(refusal, SliceTaken):
                # A handler may keep the record, and through the exception the source.
                log.warning("stopped sending %s of `%s`: %s", part, name, str(refusal))

    def sending() -> list[threading.Thread]:
        """The others have lost their slices, and may wait in `samples` for ever."""
        return [thread for thread, source in sources.items() if not source.will_pass()]

    def attend(part: Part) -> None:
        failure = None
        try:
            send(part, sources[threading.current_thread()])
        except BaseException as raised:
            # Its traceback would keep the source open, and no other supplier would be given the slice.
            traceback.clear_frames(raised.__traceback__)
            failure = raised
        with lock:
            del sources[threading.current_thread()]
            if isinstance(failure, Exception) and sending():
                log.error("cannot send %s of `%s`; the other slices go on", part, name, exc_info=failure)
            elif failure is not None:
                failures.append(failure)

    def take_slice() -> None:
        if given := supplier.next(POLL_INTERVAL):
            part = {axis: range(*ends) for axis, ends in given[0].items()}
            thread = threading.Thread(target=attend, args=(part,), daemon=True)
            with lock:
                sources[thread] = given[1]
            thread.start()
        if refusal := supplier.take_refusal():
            log.warning("cannot take over a slice of `%s` yet: %s", name, refusal)

    try:
        with suppress(StopIteration):
            while not failures:
                take_slice()
        with lock:
            last = [] if failures else sending()
        for thread in last:
            thread.join()
    finally:
        is_over.set()
        supplier.withdraw()
        # A thread that waits in `samples` would keep its slice from all other suppliers.
        with lock:
            for source in sources.values():
                source.abandon()
    if failures:
        raise failures[0]
