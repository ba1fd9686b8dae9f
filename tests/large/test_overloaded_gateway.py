"""A gateway that is offered more than it can take must still pass on about what it can.

It needs three idle cores: one each for the sender, the gateway and the cluster.
"""

import multiprocessing
import os
import socket
import time

import numpy as np
from edge_tools import Gateway
from testbed import Reader, require

import retune

ANTENNAS, PAYLOAD, SECONDS, UDP_SEGMENT = 64, 8192, 8, 103
PROGRAM = """
frame = 65536
parameters = {{sample_rate = {rate}}}
inputs.antennas = "ci8[antenna=64]"
inputs.arrived = {{token = "u8[antenna=64]", every = 512}}
stages.decimate = {{from = "antennas", by = 4096}}
stages.min = {{from = "arrived", over = 8}}
outputs = {{first = "decimate", real = "min"}}
"""


def send(address, interval, core):
    """One heap of each antenna in each interval, by the clock."""
    os.sched_setaffinity(0, [core])
    packets = np.zeros(ANTENNAS, [("words", ">u8", 8), ("samples", "i1", PAYLOAD)])
    words, packets["samples"] = (
        packets["words"],
        np.random.default_rng(0).integers(-20, 20, (ANTENNAS, PAYLOAD)),
    )
    for antenna in range(ANTENNAS):
        items = {1: antenna + 1, 2: PAYLOAD, 3: 0, 4: PAYLOAD, 0x1600: 0, 0x3101: antenna}
        words[antenna] = [
            0x5304_0206_0000_0007,
            *(1 << 63 | id << 48 | it for id, it in items.items()),
            0x3300 << 48,
        ]
    data, size = memoryview(packets.view(np.uint8)), 7 * packets.itemsize
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect(address)
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, packets.itemsize)
        began = time.monotonic()
        for index in range(int(SECONDS / interval)):
            while time.monotonic() < began + index * interval:
                pass
            for start in range(0, len(data), size):
                sender.send(data[start : start + size])
            words += np.array([0, ANTENNAS, 0, 0, 0, PAYLOAD // 2, 0, 0], np.uint64)
    os._exit(int(time.monotonic() - began > SECONDS + 0.2))


def passed(bed, cores, megabytes):
    """The MB/s that are stored as real in the second half of a run."""
    interval = ANTENNAS * PAYLOAD / megabytes / 1e6
    (bed.folder / "light.toml").write_text(PROGRAM.format(rate=PAYLOAD / 2 / interval))
    bed.cluster.submit(retune.Program.load(bed.folder / "light.toml"), tune=False)
    [Reader(bed.cluster, it) for it in ["first", "real"]]
    os.sched_setaffinity(0, cores[1:2])
    gateway = Gateway(bed, "gateway", "--salvage-limit=50MB", "--buffer=512MiB", origin=0)
    os.sched_setaffinity(0, cores[:1])
    time.sleep(2)
    sender = multiprocessing.get_context("fork").Process(
        target=send, args=(gateway.address, interval, cores[2])
    )
    sender.start()
    time.sleep(SECONDS / 2)
    began, before = time.monotonic(), gateway.counts["real_samples"]
    sender.join()
    rate = 2 * (gateway.counts["real_samples"] - before) / (time.monotonic() - began) / 1e6
    gateway.process.kill()
    gateway.process.wait()
    [it.unlink() for it in gateway.salvage.iterdir()]
    bed.cluster.stop(discard_unread=True)
    require(sender.exitcode == 0, "the sender to keep its rate")
    return rate


def rates(bed, *offered):
    cores = sorted(os.sched_getaffinity(0))[:3]
    require(len(cores) == 3, "three cores")
    os.sched_setaffinity(0, cores[:1])
    bed.start(2, memory="1GiB", disk="1GiB")
    return [passed(bed, cores, it) for it in offered]


def test_an_overloaded_gateway_passes_nine_tenths_of_what_it_passes_with_no_overload(bed):
    calm, overloaded = rates(bed, 500, 1800)
    require(calm > 0.9 * 500, "the machine to carry 500 MB/s")
    assert overloaded > 0.9 * calm, f"it passes {overloaded:.0f} MB/s under overload, and {calm:.0f} without"
