"""The record: a file of JSON lines for each process, written so that kill -9 loses nothing of it."""

import json
import os
import time
import zlib
from pathlib import Path


class Log:
    def __init__(self, folder, name):
        self.file = os.open(Path(folder) / f"{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def __call__(self, what, **fields):
        line = json.dumps({"t": round(time.time(), 4), "what": what, **fields})
        os.write(self.file, line.encode() + b"\n")


def load(folder, prefix=""):
    """Each log's events, by its name."""
    return {
        path.stem: [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        for path in sorted(Path(folder).glob(f"{prefix}*.jsonl"))
    }


def only(events, *kinds):
    return [event for event in events if event["what"] in kinds]


def lives(logs, prefix):
    """The logs of one client's successive processes, oldest first."""
    return [events for name, events in sorted(logs.items()) if name.startswith(prefix + ".")]


def digest(token):
    return zlib.crc32(token.tobytes())
