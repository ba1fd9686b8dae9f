"""Samples are not even copied for a salvage file that is full. They must still be counted, and be saved once it has room."""

import socket

from gateway_kit import Plain, spead, start
from salvage import parse_packet, salvaged_packets
from testbed import eventually, require

BURST = 20


def test_samples_are_counted_while_it_is_full_and_saved_once_it_is_moved_away(bed):
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope, "--origin=0", "--wait=60", "--salvage-limit=5000B")
    payloads = [bytes([it]) * 2 * telescope.heap for it in range(2 * BURST + 1)]

    def send(numbers):
        """All are for one place, so each but the first is salvaged."""
        for number in numbers:
            sender.sendto(spead(number + 1, {0x1600: 0, 0x3101: 0}, payloads[number]), gateway.address)

    def counted():
        return [gateway.counts.get(it, 0) for it in ["salvaged", "unsaved"]]

    def saved():
        return [parse_packet(it)[1] for it in salvaged_packets(gateway.salvage)]

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        send(range(BURST + 1))
        assert eventually(lambda: counted() == [2, BURST - 2], 30), gateway.counts
        assert saved() == payloads[1:3]
        (path,) = gateway.salvage.iterdir()
        path.rename(bed.folder / path.name)
        for number in range(BURST + 1, len(payloads)):
            send([number])
            require(eventually(lambda number=number: sum(counted()) == number, 30), "it to be counted")
            if counted()[0] > 2:
                break
    assert saved() == [payloads[number]]
