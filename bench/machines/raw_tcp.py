"""One machine's share of a test of raw TCP. Every sender writes to a few receivers as fast as they take it.

It prints the megabytes a second that this machine sent and received.
"""

import argparse
import contextlib
import socket
import threading
import time

PORT = 7399
# One connection may get far less than a link carries.
FAN_OUT = 16
CHUNK = 1 << 20
WARM_UP = 2


class Meter:
    """Counts the bytes that pass between two times."""

    def __init__(self, start, seconds):
        self.start, self.end = start, start + seconds
        self._bytes = 0
        self._lock = threading.Lock()

    def pump(self, step):
        """Calls `step`, which returns a number of bytes, until the end."""
        with contextlib.suppress(OSError):
            while time.time() < self.end and (count := step()):
                with self._lock:
                    self._bytes += count if self.start <= time.time() < self.end else 0

    def megabytes_a_second(self):
        return self._bytes / 1e6 / (self.end - self.start)


def spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def receive(meter):
    def drain(connection):
        buffer = bytearray(CHUNK)
        meter.pump(lambda: connection.recv_into(buffer))

    server = socket.create_server(("", PORT))
    while True:
        spawn(drain, server.accept()[0])


def send(host, meter):
    chunk = bytes(CHUNK)
    time.sleep(max(0, meter.start - WARM_UP - time.time()))
    connection = socket.socket()
    # As on retune's own links.
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    connection.connect((host, PORT))
    meter.pump(lambda: connection.send(chunk))


def targets(me: str, senders: list[str], receivers: list[str]) -> list[str]:
    """The next receivers from a sender's place in their ring. It skips itself, since that would time loopback."""
    first = senders.index(me) * len(receivers) // len(senders)
    return [host for host in receivers[first:] + receivers[:first] if host != me][:FAN_OUT]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("me", help="this machine's name")
    parser.add_argument("start", type=float, help="in seconds since 1970")
    parser.add_argument("seconds", type=float)
    parser.add_argument("--senders", nargs="+", required=True)
    parser.add_argument("--receivers", nargs="+", required=True)
    given = parser.parse_args()

    sent, received = (Meter(given.start + WARM_UP, given.seconds) for _ in range(2))
    if given.me in given.receivers:
        spawn(receive, received)
    if given.me in given.senders:
        for host in targets(given.me, given.senders, given.receivers):
            spawn(send, host, sent)
    time.sleep(max(0, sent.end - time.time()))
    print(f"sent {sent.megabytes_a_second():.0f} received {received.megabytes_a_second():.0f}")


if __name__ == "__main__":
    main()
