"""Two gateways hear the same heaps, and either can go on for the other."""

import os
import signal
import socket
import threading
import time

import numpy as np
import pytest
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


def test_a_standby_takes_the_turn_when_asked_with_no_scan_and_no_loss(site):
    first, second, _splitter, array, readers = start(site)
    for old, new in [(first, second), (second, first), (first, second)]:
        new.process.send_signal(signal.SIGUSR1)
        new.await_role("active")
        old.await_role("standby")
        site.await_progress()
    # On a busy machine a move may miss its edge, and then becomes a takeover.
    assert site.status()["run"]["sources"][0]["incarnation"] < 4, "every move began a new incarnation"
    finish(site, array, readers, [first, second])


@pytest.mark.parametrize("victim", [0, 1], ids=["old", "new"])
def test_no_heap_is_lost_if_either_gateway_is_killed_before_the_edge_of_a_move(site, victim):
    *gateways, _splitter, array, readers = start(site)
    gateways[1].process.send_signal(signal.SIGUSR1)
    time.sleep(0.15)
    gateways.pop(victim).process.kill()
    finish(site, array, readers, gateways)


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


def test_the_leader_moves_a_late_slice_to_its_standby(site):
    """A dead antenna makes the first slice's frames wait, so it trails the other."""
    site.submit("live", "--keep 600", sample_rate=100_000)
    first, other, second = (
        Gateway(site, f"{OPTIONS} --origin 0 --placed --host {host} --slice antenna={antennas}")
        for host, antennas in [("a", "0..4"), ("b", "4..8"), ("c", "0..4")]
    )
    splitter, readers = Splitter(first, second), read_outputs(site)
    array = Array({splitter.address: range(3), other.address: range(4, 8)}, rate=100_000)
    second.await_role("active")
    first.await_role("standby")
    site.await_progress()
    sent = array.stop()
    for gateway in (first, other, second):
        gateway.counts()
    flags = np.ones((len(sent) // CHANNELS, ANTENNAS), np.uint8)
    flags[:, 3] = 0
    check(site, readers, sent, flags)
