"""Crowds of connections that send whatever they are told to, and the messages for them."""

import contextlib
import os
import random
import signal
import socket
import ssl
import struct
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait

from rogue_caller import BALLOT, REQUEST, SECRET, blake3, crc32c, encode, frame

TELL, CANCEL, FOLLOW, OFFER, PUT, FETCH, SURVEY, WATCH = 2, 5, 8, 11, 13, 19, 22, 26
SUBMIT, SWITCH, TUNE, STAGE_TABLE, STATUS, WHY, GATEWAY, CONFIRM, STORED, RENEW = 0, 2, 3, 4, 9, 10, 11, 18, 23, 24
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
        self.tls = self._load_credentials() if right != "none" else None
        self._began = time.monotonic()

    def _load_credentials(self):
        credentials = tomllib.loads((self.folder / f"{self.right}.toml").read_text())["credentials"]
        identity = self.folder / f"{self.right}-{random.getrandbits(32)}.pem"
        identity.write_text(credentials["certificate"] + credentials["key"])
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname = False
        tls.load_verify_locations(cadata=credentials["authority"])
        tls.load_cert_chain(identity)
        identity.unlink()
        return tls

    @property
    def frame(self):
        """About the newest frame of input."""
        return self.target["frame"] + int((time.monotonic() - self._began) * self.target["frames_a_second"])

    def connect(self, address, **options):
        plain = dial(address, **options)
        plain.sendall(plain.recv(16))
        link = self.tls.wrap_socket(plain)
        link.sendall(b"\0")
        link.recv(1)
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
        origin = encode(random.getrandbits(63), 1 << 50, 1, self.run)
        return frame(encode(REQUEST, random.getrandbits(40), origin, kind, *fields))

    def ask(self, requests):
        """Makes requests of the controller, and returns the heads of the replies in their order of arrival."""
        link, replies = self.connect(self.controller), []
        link.settimeout(30)
        incoming = link.makefile("rb")
        for first in range(0, len(requests), 100):
            link.sendall(b"".join(requests[first:][:100]))
            while len(replies) < len(requests[: first + 100]):
                _, head_bytes, _, _, _ = struct.unpack("<5I", incoming.read(20))
                if (head := incoming.read(head_bytes))[0] == REQUEST + 1:
                    replies.append(head)
        return replies

    def label(self, number, source, incarnation, plain_bytes, body=b""):
        crc = crc32c(body)
        return encode(self.run, 0, number, source, incarnation, plain_bytes, crc, crc, 1, blake3(body))


def attack(shape, folder, right, target, traffic):
    os.nice(NICENESS)
    attacker = Attacker(folder, right, target)

    def leave(*_):
        traffic[:] = [attacker.connected, attacker.sent >> 20, attacker.received >> 20]
        os._exit(0)

    signal.signal(signal.SIGTERM, leave)
    shape(attacker)


def numbers(head):
    """Reads a head that has nothing but varints."""
    values, value, shift = [], 0, 0
    for byte in head:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            values, value, shift = [*values, value], 0, 0
    return values


def beat(*report):
    return frame(encode(WATCH, 0, 0, 0, 0, True, *(report or [0])))


def ballot(label, body=b""):
    return frame(encode(BALLOT, label, SECRET, bool(body)), body)
