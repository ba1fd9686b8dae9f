"""The far ends of sockets on loopback, and bare loops that show what the system itself takes to move bytes."""

import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress

import numpy as np

from retune.tokens import Array

Address = tuple[str, int]
UDP_SEGMENT, UDP_GRO = 103, 104
DIGITISER_RATE = 200e6
"""In bytes a second. It is low enough that a gateway can share two cores with its nodes."""


def drain(read_into: Callable[[bytearray], int]) -> int:
    room, total = bytearray(1 << 20), 0
    while count := read_into(room):
        total += count
    return total


def datagram_socket() -> socket.socket:
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 20)
    # On loopback the sender would otherwise pay for cutting up a batch, which is a network card's job.
    receiver.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
    receiver.bind(("127.0.0.1", 0))
    return receiver


@contextmanager
def sink(is_udp: bool) -> Iterator[tuple[Address, Future[tuple[int, float]]]]:
    """A thread that discards what it is sent. Afterwards its result is the bytes, and its processor seconds."""
    listener = datagram_socket() if is_udp else socket.create_server(("127.0.0.1", 0))

    def receive() -> tuple[int, float]:
        with listener.dup() if is_udp else listener.accept()[0] as receiver:
            return drain(receiver.recv_into), time.thread_time()

    with listener, ThreadPoolExecutor(1) as pool:
        try:
            yield listener.getsockname(), pool.submit(receive)
        finally:
            # For UDP this fails, but still wakes the reader once its queue is empty.
            with suppress(OSError):
                listener.shutdown(socket.SHUT_RD)


def bare_tcp(size: int) -> tuple[float, float]:
    """The processor seconds of the sender, and of the receiver."""
    data = np.ones(size, np.uint8)
    with sink(is_udp=False) as (address, received):
        began = time.thread_time()
        with socket.create_connection(address) as sender:
            sender.sendall(data.data)
        return time.thread_time() - began, received.result()[1]


def bare_udp_sender(size: int, packet_bytes: int) -> float:
    data, step = np.ones(size, np.uint8).data, 65_507 // packet_bytes * packet_bytes
    with sink(is_udp=True) as (address, _), socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, packet_bytes)
        began = time.thread_time()
        for start in range(0, size, step):
            sender.sendto(data[start : start + step], address)
        return time.thread_time() - began


def digitise(address: Address, voltages: Array, rounds: int) -> None:
    """Sends each row of `voltages` as one antenna's SPEAD heap in each round, by the clock, and then a stop."""

    def header(items: dict[int, int], *pointers: int) -> list[int]:
        words = [*(1 << 63 | item << 48 | value for item, value in items.items()), *pointers]
        return [0x5304_0206_0000_0000 + len(words), *words]

    antennas, payload = voltages.shape
    packets = np.zeros(antennas, [("words", ">u8", 8), ("samples", "i1", payload)])
    words, packets["samples"] = packets["words"], voltages
    for it in range(antennas):
        words[it] = header({1: it + 1, 2: payload, 3: 0, 4: payload, 0x1600: 0, 0x3101: it}, 0x3300 << 48)
    together, began = 65_507 // packets.itemsize, time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, packets.itemsize)
        for index in range(rounds):
            time.sleep(max(0, began + index * voltages.size / DIGITISER_RATE - time.monotonic()))
            for first in range(0, antennas, together):
                sender.sendto(packets[first : first + together].view(np.uint8), address)
            words += np.array([0, antennas, 0, 0, 0, payload // 2, 0, 0], np.uint64)
        time.sleep(0.2)  # A full socket would drop the stop.
        sender.sendto(np.array(header({1: rounds * antennas + 1, 2: 0, 3: 0, 4: 0, 6: 2}), ">u8"), address)
