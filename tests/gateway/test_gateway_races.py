"""A gateway that is overtaken in the middle of a takeover stands by again."""

import contextlib
import signal
import socket
import threading

import pytest

from edge_tools import ANTENNAS, HEAP, Digitisers, Gateway, chain, mark, stored
from testbed import Call, eventually, require

PATIENCE = 60


class Turnstile:
    """A way to the controller, on which one chosen connection waits until it is let through."""

    def __init__(self, port):
        self.server = socket.create_server(("127.0.0.1", 0))
        self.connections, self.held, self.opened = 0, None, threading.Event()
        Call(self._accept, port)

    def _accept(self, port):
        while True:
            caller, _ = self.server.accept()
            self.connections += 1
            Call(self._join, caller, port, self.connections == self.held)

    def _join(self, caller, port, is_held):
        if is_held:
            self.opened.wait()
        controller = socket.create_connection(("127.0.0.1", port))
        Call(self._copy, controller, caller)
        self._copy(caller, controller)

    def _copy(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("held", [1, 2])
def test_another_gateway_may_write_between_the_opening_of_the_two_sources(bed, held):
    """Each source has a connection of its own. If that of the flags is late, they seem to be ahead of their samples."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    first, turnstile = Gateway(bed, "first"), Turnstile(bed.port)
    direct, bed.file = bed.file, bed.folder / "indirect.toml"
    bed.write_cluster_file(bed.file, turnstile.server.getsockname()[1])
    second = Gateway(bed, "second")
    bed.file = direct
    turnstile.held = turnstile.connections + held
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), [first, second]))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")

    bed.signal(["first"], signal.SIGSTOP)
    require(eventually(lambda: any(it["incarnation"] > 1 for it in mark(bed, "sources")), PATIENCE), "a takeover")
    bed.signal(["first"], signal.SIGCONT)
    end = array.sent + 4 * HEAP
    require(eventually(lambda: mark(bed, "ingested") > end, PATIENCE), "samples to flow again")
    turnstile.opened.set()
    end = array.sent + 64 * HEAP

    assert eventually(lambda: mark(bed, "ingested") > end, PATIENCE), "the stream has stopped"
    assert [first.last_words, second.last_words] == [None, None]
    assert not array.lost(stored(bed, "arrived", 0, end)).any()
