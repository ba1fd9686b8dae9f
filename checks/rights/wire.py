"""Crowds of connections that send whatever they are told to. The wire format is in tests/kit/rogue_caller.py."""

import contextlib
import os
import random
import signal
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

from rogue_caller import REPLY, greet, label, read_head, request, tls_context

NICENESS = 3
"""Enough for the cluster to go first, and not so much that other work on the machine starves the attacker."""


def endpoint(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def dial(address, *, is_deaf=False, source="127.0.0.1"):
    """A deaf socket has tiny buffers at both ends, so what it leaves unread stays in the server's own memory."""
    plain = socket.socket()
    plain.settimeout(5)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 << 10)
    if is_deaf:
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    plain.setsockopt(socket.IPPROTO_IP, socket.IP_BIND_ADDRESS_NO_PORT, 1)
    plain.bind((source, 0))
    plain.connect(endpoint(address))
    return plain


class Attacker:
    """Has one right's credentials, and knows what `retune status` shows."""

    def __init__(self, folder, right, target):
        self.folder, self.right, self.target = folder, right, target
        self.run, self.nodes, self.controller = target["run"], target["nodes"], target["controller"]
        self.connected = self.sent = self.received = 0
        self.tls = tls_context(folder / f"{right}.toml") if right != "none" else None
        self._began = time.monotonic()

    @property
    def frame(self):
        """About the newest frame of input."""
        return self.target["frame"] + int((time.monotonic() - self._began) * self.target["frames_a_second"])

    def connect(self, address, **options):
        link = greet(dial(address, **options), self.tls)
        self.connected += 1
        return link

    def crowd(self, addresses, count, messages, *, reads=True, first=b"", pause=0.0, gathers=False):
        """Keeps `count` connections to each address, which each send `messages(number)` again and again.

        A crowd that `gathers` says nothing until all of it has connected."""
        places, dialling = [address for _ in range(count) for address in addresses], ThreadPoolExecutor(24)
        calls, unsent = {}, {}
        while True:
            for number, address in enumerate(places):
                if number not in calls:
                    calls[number], unsent[number] = dialling.submit(self.connect, address, is_deaf=not reads), first
            wait(calls.values(), timeout=None if gathers else pause)
            gathers, began = False, time.monotonic()
            for number, call in list(calls.items()):
                try:
                    if call.done():
                        call.result().setblocking(False)
                        unsent[number] = self.pump(call.result(), unsent[number] or messages(number), reads)
                except OSError:
                    del calls[number]
            time.sleep(max(0, began + pause - time.monotonic()))

    def pump(self, link, data, reads):
        """Returns what could not be sent yet."""
        with contextlib.suppress(ssl.SSLWantWriteError, ssl.SSLWantReadError):
            while data:
                count = link.send(data[: 16 << 10])
                data, self.sent = memoryview(data)[count:], self.sent + count
        with contextlib.suppress(ssl.SSLWantWriteError, ssl.SSLWantReadError):
            for _ in range(256 if reads else 0):
                if not (got := link.recv(1 << 16)):
                    raise ConnectionResetError
                self.received += len(got)
        return data

    def request(self, kind, *fields):
        """With a version so new that the ledger never takes it for one that it has forgotten."""
        return request(random.getrandbits(40), random.getrandbits(63), 1 << 50, self.run, kind, *fields)

    def ask(self, requests):
        """Makes requests of the controller, and returns the heads of the replies in their order of arrival."""
        link, replies = self.connect(self.controller), []
        link.settimeout(30)
        incoming = link.makefile("rb")
        for first in range(0, len(requests), 100):
            link.sendall(b"".join(requests[first:][:100]))
            while len(replies) < len(requests[: first + 100]):
                if head := read_head(incoming, REPLY):
                    replies.append(head)
        return replies

    def label(self, number, source, incarnation, plain_bytes, body=b""):
        return label(f"{self.run:x}", incarnation, plain_bytes, body, number=number, source=source)


def attack(shape, folder, right, target, traffic):
    os.nice(NICENESS)
    attacker = Attacker(folder, right, target)

    def leave(*_):
        traffic[:] = [attacker.connected, attacker.sent >> 20, attacker.received >> 20]
        os._exit(0)

    signal.signal(signal.SIGTERM, leave)
    shape(attacker)
