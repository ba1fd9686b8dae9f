"""Two gateways hear the same heaps, and either can go on for the other."""

import os
import signal
import socket
import threading

import numpy as np
from array_site import ANTENNAS, CHANNELS, wait_for
from digitisers import Array, Gateway
from live_outputs import check, read_outputs

OPTIONS = "--close --wait 1"


class Splitter(threading.Thread):
    """Copies each packet to every gateway in `outlets`, no faster than they read, so that none is ever lost."""

    def __init__(self, *outlets):
        super().__init__(daemon=True)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 28)
        self.socket.bind(("127.0.0.1", 0))
        self.address, self.outlets, self.senders = self.socket.getsockname(), list(outlets), {}
        self.start()

    def run(self):
        while True:
            packet, sender = self.socket.recvfrom(1 << 16)
            if sender not in self.senders:
                self.senders[sender] = socket.socket(type=socket.SOCK_DGRAM)
            for gateway in self.outlets:
                self.senders[sender].sendto(packet, gateway.address)


def finish(site, array, readers, gateways):
    """Demands that not one sample is missing."""
    site.await_progress()
    sent = array.stop()
    for gateway in gateways:
        gateway.counts()
    check(site, readers, sent, np.ones((len(sent) // CHANNELS, ANTENNAS), np.uint8))


def start(site, **settings):
    site.submit("live", "--keep 600", sample_rate=100_000, **settings)
    first, second = Gateway(site, OPTIONS), Gateway(site, OPTIONS)
    assert (first.start["role"], second.start["role"]) == ("active", "standby")
    splitter, readers = Splitter(first, second), read_outputs(site)
    array = Array(splitter.address, rate=100_000)
    site.await_progress()
    return first, second, splitter, array, readers


def test_no_heap_is_lost_when_the_active_gateway_is_paused_deafened_stopped_or_killed(site):
    first, second, splitter, array, readers = start(site)

    first.process.send_signal(signal.SIGSTOP)
    second.await_role("active")
    site.await_progress()
    first.process.send_signal(signal.SIGCONT)
    first.await_role("standby")
    site.await_progress()

    # It stays connected to the cluster, but hears nothing.
    splitter.outlets = [first]
    first.await_role("active")
    second.await_role("standby")
    splitter.outlets = [first, second]
    site.await_progress()
    site.await_progress()

    first.process.terminate()
    second.await_role("active")
    third = Gateway(site, OPTIONS)
    assert third.start["role"] == "standby"
    splitter.outlets = [second, third]
    heard_from = array.sent
    wait_for("the new standby to be of use", lambda: site.mark("ingested") > heard_from + array.rate)
    second.process.kill()
    third.await_role("active")
    finish(site, array, readers, [first, third])


def test_the_standby_fills_the_gaps_that_the_active_gateway_left(site):
    active, standby, splitter, array, readers = start(site, nodes=6, frame=2048)
    # About one try in four leaves a gap.
    for _ in range(100):
        # Frames whose holders are frozen go nowhere for a moment, and later ones do.
        pids, until = site.pids("node0", "node2", "node3"), array.sent + array.rate // 10
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_for("some samples", lambda until=until: array.sent > until)
        active.process.kill()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            wait_for("a node to die", lambda pid=pid: not os.path.exists(f"/proc/{pid}/exe"))
        site.up()
        if standby.await_role("active")["gaps"]:
            return finish(site, array, readers, [standby])
        active, standby = standby, Gateway(site, OPTIONS)
        splitter.outlets, heard_from = [active, standby], array.sent + array.rate // 2
        wait_for("the new standby to be of use", lambda first=heard_from: site.mark("ingested") > first)
    raise AssertionError("no gateway ever left a gap")
