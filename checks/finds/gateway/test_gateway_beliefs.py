"""Wrong samples that a gateway flags as real, because it believes a sender's clock or layout."""

import socket
import time

import pytest
import spead2
import spead2.send
from gateway_kit import Array, Plain, audit, await_flags, spead, start, stop, to
from testbed import require


class Ahead(Plain):
    """The clock of antenna 0 jumps ahead by 0.64 s after 2 s."""

    def packets(self, position, lane):
        items = {0x1600: position + 32768 * (lane == 0 and position >= 2 * self.rate), 0x3101: lane}
        data, number = self.sky(position, position + self.heap)[:, lane].tobytes(), position // self.heap + 1
        return [
            spead(number, items, data[it:][:8192], size=len(data), offset=it)
            for it in range(0, len(data), 8192)
        ]


class WithoutRate(Ahead):
    def write_program(self, bed):
        path = super().write_program(bed)
        path.write_text(path.read_text().replace(f"sample_rate = {self.rate}", ""))
        return path


def wrong_positions(bed, telescope):
    Array(bed, telescope.submit(bed), to(gateway := start(bed, "gateway", telescope)))
    await_flags(bed, telescope, 6 * telescope.rate)
    stop(gateway)
    return audit(bed, telescope)[1].sum()


@pytest.mark.open_bug("A94", shows="the clock was believed")
def test_a_long_heap_of_a_clock_that_is_ahead_is_not_believed(bed):
    assert wrong_positions(bed, Ahead(heap=32768)) == 0, "the clock was believed"


@pytest.mark.open_bug("A94", shows="the clock was believed")
def test_a_clock_that_is_ahead_is_not_believed_without_a_sample_rate(bed):
    assert wrong_positions(bed, WithoutRate()) == 0, "the clock was believed"


def test_control_with_short_heaps_and_a_sample_rate(bed):
    assert wrong_positions(bed, Ahead()) == 0


def wrong_descriptors():
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=(1024, 1), dtype="<i2")
    return bytes(next(iter(spead2.send.PacketGenerator(items.get_heap(), 1 << 30, 9000))))


@pytest.mark.open_bug("A95", shows="its samples are flagged as real")
def test_samples_are_not_misread_before_their_first_descriptors(bed):
    telescope = Plain().submit(bed)
    array = Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    time.sleep(1)
    array.sockets[0].sendto(wrong_descriptors(), gateway.address)
    await_flags(bed, telescope, 3 * telescope.rate)
    require(stop(gateway)["misdescribed"], "the sender to be refused")
    assert not audit(bed, telescope)[0][:, 0].any(), "its samples are flagged as real"


@pytest.mark.open_bug("A95", shows="refused senders were heard")
def test_the_refusals_of_300_senders_outlive_a_restart(bed):
    telescope = Plain(antennas=300, heap=64).submit(bed)
    senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in telescope.lanes]
    for packet_of in [lambda _: wrong_descriptors(), lambda lane: telescope.packets(0, lane)[0]]:
        gateway = start(bed, "gateway", telescope)
        for lane, sender in enumerate(senders):
            sender.sendto(packet_of(lane), gateway.address)
            time.sleep(0.002)
        time.sleep(1)
        assert stop(gateway)["heaps"] == 0, "refused senders were heard"
