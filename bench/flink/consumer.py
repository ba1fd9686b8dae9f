"""Takes a Flink job's output, and notes when each unit first arrives and when it is committed."""

import socket
import struct
import threading
import time
from collections import defaultdict
from contextlib import suppress
from itertools import accumulate, count, takewhile

from blake3 import blake3

HEADER = struct.Struct(">qqii")
BEAMS = 256


class Consumer:
    def __init__(self, bands):
        self.bands, self.lock = bands, threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.unfinished, self.committers = defaultdict(dict), defaultdict(set)
        # Times by unit and band, and every (unit, hash) that came, replays included.
        self.arrived, self.committed, self.digests = {}, {}, []
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        while True:
            threading.Thread(target=self.read, args=self.listener.accept()[:1], daemon=True).start()

    def read(self, connection):
        with suppress(ConnectionError), connection, connection.makefile("rb") as stream:
            while len(header := stream.read(HEADER.size)) == HEADER.size:
                writer, unit, band, length = HEADER.unpack(header)
                if length == 0:
                    with self.lock:
                        self.committers[unit, band].add(writer)
                        self.committed.setdefault((unit, band), time.time())
                elif len(data := stream.read(length)) == length:
                    self.take(unit, band, data)

    def take(self, unit, band, data):
        with self.lock:
            self.arrived.setdefault((unit, band), time.time())
            self.unfinished[unit][band] = data
            if len(self.unfinished[unit]) < self.bands:
                return
            bands = [(data, len(data) // BEAMS) for _, data in sorted(self.unfinished.pop(unit).items())]
        whole = b"".join(data[beam * row : (beam + 1) * row] for beam in range(BEAMS) for data, row in bands)
        self.digests.append((unit, blake3(whole).hexdigest()[:32]))

    def in_order(self, times):
        """When each unit could be passed on: once it is whole, and so are all before it."""
        units = ([times.get((unit, band)) for band in range(self.bands)] for unit in count())
        return list(accumulate(map(max, takewhile(all, units)), max))

    def committed_twice(self):
        with self.lock:
            return [name for name, writers in self.committers.items() if len(writers) > 1]
