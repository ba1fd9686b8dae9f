"""A gateway of a fast array reads its socket on several threads."""

import os
import signal
import socket
from pathlib import Path

from gateway_kit import Plain, audit, spead, start, stop
from test_new_senders import sound_descriptors
from testbed import eventually, require

BURSTS, HEAPS = 8, 64


def test_they_keep_a_senders_order_so_that_its_heaps_inherit_their_antenna(bed):
    telescope = Plain(rate=1 << 30).submit(bed)
    gateway = start(
        bed, "gateway", telescope, "--wait=1", "--playback", "--buffer=64MiB", "--inherit-antennas"
    )

    def readers():
        return [it.read_text() for it in Path(f"/proc/{gateway.process.pid}/task").glob("*/comm")].count(
            "reader\n"
        )

    # Fewer than four cores get only one.
    require(eventually(lambda: readers() >= min(2, len(os.sched_getaffinity(0)) // 2), 30), "several readers")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(sound_descriptors(number=1), gateway.address)
        for burst in range(BURSTS):
            # All readers then find the socket full.
            gateway.process.send_signal(signal.SIGSTOP)
            for index in range(burst * HEAPS, sent := (burst + 1) * HEAPS):
                first = index * telescope.heap
                payload = telescope.sky(first, first + telescope.heap)[:, 1].tobytes()
                items = {0x1600: first} | ({} if index else {0x3101: 1})
                sender.sendto(spead(index + 2, items, payload), gateway.address)
            gateway.process.send_signal(signal.SIGCONT)
            require(eventually(lambda sent=sent: gateway.counts.get("packets") == sent + 1, 30), "the burst")
    stop(gateway)
    flags, is_wrong = audit(bed, telescope)
    assert not is_wrong.any() and flags[:, 1].sum() * telescope.stretch == BURSTS * HEAPS * telescope.heap
