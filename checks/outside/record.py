"""What the processes of a run share: the record, which is all that the judge sees, and a board of live counters."""

import contextlib
import os
import pickle
import time
from types import SimpleNamespace

import numpy as np

# The trial sets the first three; the rest are positions that clients have reached.
BOARD = [
    "due",
    "end",
    "go",
    "sent0",
    "sent1",
    "acked0",
    "acked1",
    "who",
    "plain",
    "loop",
    "trailing",
    "casual",
    "guest",
]
BOARD += ["samples", "flags", "gateway0", "gateway1", "gateway2", "gateway3"]  # See gateways.py.
BOARD += ["beams", "real", "delayed"]  # See racks.py.
BOARD += ["wide"]  # See absences.py.
BOARD += ["sent2", "sent3", "acked2", "acked3", "part", "dribbling", "throttled"]  # See beams.py.


def open_board(folder):
    path = folder / "board"
    return np.memmap(path, [(name, np.int64) for name in BOARD], "r+" if path.exists() else "w+", shape=1)[0]


def open_log(folder, name):
    file = os.open(folder / f"{name}.{os.getpid()}.events", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    return lambda kind, **fields: os.write(
        file, pickle.dumps({"kind": kind, "time": time.monotonic(), "name": name} | fields)
    )


def load(folder):
    events = []
    for path in folder.glob("*.events"):
        with (
            open(path, "rb") as file,
            contextlib.suppress(EOFError, pickle.UnpicklingError),
        ):  # A kill may tear the last.
            while True:
                events.append(SimpleNamespace(**pickle.load(file)))
    return sorted(events, key=lambda event: event.time)
