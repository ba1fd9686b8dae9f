"""A terminal that closes stops a gateway as SIGTERM does, unless the gateway runs under nohup."""

import signal
import time

from edge_tools import ANTENNAS, Digitisers, Gateway, copying, stored_by_all_slices
from salvage import assert_conserved
from testbed import eventually, require


def start(bed, disposition):
    bed.start(2)
    bed.cluster.submit(copying(bed, f"ci8[antenna={ANTENNAS}]", ANTENNAS), fixed_tables=True)
    earlier = signal.signal(signal.SIGHUP, disposition)
    try:
        gateway = Gateway(bed, "gateway", "--wait", 1)
    finally:
        signal.signal(signal.SIGHUP, earlier)
    # One antenna is silent, so the buffer always holds the last second of the others.
    digitisers = Digitisers(bed, {antenna: [gateway] for antenna in range(1, ANTENNAS)})
    digitisers.start()
    require(eventually(lambda: gateway.counts.get("held_samples"), 60), "samples in the buffer")
    return gateway, digitisers


def test_a_closed_terminal_loses_no_sample(bed):
    gateway, digitisers = start(bed, signal.SIG_DFL)
    digitisers.reroute({})
    unheard = gateway.dropped_packets()
    # The shell sends one, and the kernel another when the shell has exited.
    for _ in range(2):
        gateway.process.send_signal(signal.SIGHUP)
        time.sleep(0.2)

    assert gateway.last_counts()["stopped"] == 0
    assert_conserved(digitisers.heaps, *stored_by_all_slices(bed), gateway.salvage, unheard=unheard)


def test_a_gateway_under_nohup_goes_on(bed):
    gateway, digitisers = start(bed, signal.SIG_IGN)
    gateway.process.send_signal(signal.SIGHUP)
    # A gateway that stops listens for only two more seconds.
    later = (digitisers.sent + 3 * digitisers.rate) * (ANTENNAS - 1)
    assert eventually(lambda: gateway.counts["real_samples"] > later, 60)
    assert gateway.process.poll() is None
