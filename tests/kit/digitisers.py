"""Digitisers, played by spead2, and a network that does its worst with their packets."""

import ipaddress
import itertools
import json
import socket
import threading
import time
from pathlib import Path

import numpy as np
import spead2
import spead2.send
from array_site import ANTENNAS, PATIENCE, noise, plain_layout, wait_for

HEAP = 2048
"""Samples in a heap."""


class Digitiser:
    def __init__(self, address, antennas, origin=0, packet=1472, flavour=(64, 48)):
        config = spead2.send.StreamConfig(max_packet_size=packet)
        is_group = ipaddress.ip_address(address[0]).is_multicast
        route = dict(ttl=0, interface_address="127.0.0.1") if is_group else {}
        self.stream = spead2.send.UdpStream(spead2.ThreadPool(), [address], config, **route)
        self.antennas, self.origin = antennas, origin
        self.items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, *flavour, 0))
        number = dict(shape=(), format=[("u", flavour[1])])
        self.items.add_item(0x1600, "timestamp", "Of the first sample", **number)
        self.items.add_item(0x3101, "antenna", "The first in this heap", **number, value=antennas.start)
        self.items.add_item(0x3300, "samples", "Voltages", shape=(HEAP, len(antennas), 2), dtype=np.int8)

    def describe(self):
        self.stream.send_heap(self.items.get_start())
        self.stream.send_heap(self.items.get_heap(descriptors="all", data="none"))

    def send(self, first, samples):
        """`samples` are those of the whole array, from number `first` on."""
        self.items["timestamp"].value = self.origin + first
        self.items["samples"].value = samples[:HEAP, self.antennas.start : self.antennas.stop].copy()
        heap = self.items.get_heap(descriptors="none", data="all")
        heap.repeat_pointers = True
        self.stream.send_heap(heap)

    def stop(self):
        self.stream.send_heap(self.items.get_end())


def digitisers_for(hearers, packet):
    """One for each antenna and each address that hears it. `hearers` maps addresses to their antennas."""
    routes = [(address, a) for a in range(ANTENNAS) for address in hearers if a in hearers[address]]
    return [Digitiser(address, range(a, a + 1), packet=packet) for address, a in routes]


class Gateway:
    def __init__(self, site, options="", port=0, host="127.0.0.1"):
        options = " ".join([options, *plain_layout(options)])
        self.site, self.process = site, site.start(f"gateway antennas --listen {host}:{port} {options}")
        line = self.process.stdout.readline()
        assert line, self.process.stderr.read()
        self.start = json.loads(line)
        self.port = int(self.start["listening"].split(":")[1])
        self.address = (host, self.port)

    def catch_up(self):
        """Waits until it has read its socket, so that the system drops nothing however busy the machine."""

        def is_empty():
            rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
            return all(
                int(row[4].split(":")[1], 16) == 0 for row in rows if row[1].endswith(f":{self.port:04X}")
            )

        if not is_empty():
            wait_for("the gateway to read its socket", is_empty)

    def await_role(self, role):
        """Returns the line in which it next announces that role."""
        deadline = time.monotonic() + PATIENCE
        while (line := json.loads(self.process.stdout.readline())).get("role") != role:
            assert time.monotonic() < deadline, f"the gateway never became {role}"
        return line

    def counts(self):
        """Waits for its end."""
        lines = self.site.finish(self.process).splitlines()
        return json.loads([line for line in lines if line.startswith("{")][-1])


class BadNetwork:
    """Loses, repeats and holds back packets by a seed."""

    def __init__(self, seed):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.setblocking(False)
        self.address, self.random, self.held = self.socket.getsockname(), np.random.default_rng(seed), []
        # The gateway tells senders apart by their addresses.
        self.outlets = {}

    def take(self, loss=0.0):
        """Takes what was just sent, and returns the packets that will arrive."""
        kept = []
        while True:
            try:
                packet, sender = self.socket.recvfrom(1 << 16)
            except BlockingIOError:
                return kept
            is_lost = self.random.random() < loss
            kept += [] if is_lost else [packet]
            self.held += [(packet, sender)] * (0 if is_lost else 1 + (self.random.random() < 0.1))

    def deliver(self, gateway, hold=0):
        self.random.shuffle(self.held)
        while len(self.held) > hold:
            packet, sender = self.held.pop()
            if sender not in self.outlets:
                self.outlets[sender] = socket.socket(type=socket.SOCK_DGRAM)
            self.outlets[sender].sendto(packet, gateway.address)
            if len(self.held) % 16 == 0:
                gateway.catch_up()


class Array(threading.Thread):
    """Sends by the clock whatever happens, as real digitisers do."""

    LOOP = noise(101 * HEAP)

    def __init__(self, address, rate=250_000):
        """`address` may also be a dict, with the antennas that each of several addresses hears."""
        super().__init__(daemon=True)
        self.digitisers = digitisers_for(address if isinstance(address, dict) else {address: range(ANTENNAS)}, 8192)
        self.rate, self.sent, self.is_stopping = rate, 0, False
        self.start()

    def run(self):
        began = time.monotonic()
        for first in itertools.takewhile(lambda _: not self.is_stopping, itertools.count(0, HEAP)):
            time.sleep(max(0, began + first / self.rate - time.monotonic()))
            for digitiser in self.digitisers:
                digitiser.send(first, self.LOOP[first % len(self.LOOP) :])
            self.sent = first + HEAP
        for digitiser in self.digitisers:
            digitiser.stop()

    def stop(self):
        """Returns all that was sent."""
        self.is_stopping = True
        self.join()
        return np.resize(self.LOOP, (self.sent, ANTENNAS, 2))
