"""A new sender's first samples wait for its descriptors."""

import socket
import time

import pytest
import spead2
import spead2.send
from gateway_kit import Array, Plain, audit, await_flags, spead, start, stop, to
from testbed import eventually, require


def descriptors(shape, dtype):
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=shape, dtype=dtype)
    return bytes(next(iter(spead2.send.PacketGenerator(items.get_heap(), 1 << 30, 9000))))


def wrong_descriptors():
    return descriptors((1024, 1), "<i2")


def test_samples_are_not_misread_before_their_first_descriptors(bed):
    telescope = Plain().submit(bed)
    array = Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    time.sleep(1)
    array.sockets[0].sendto(wrong_descriptors(), gateway.address)
    await_flags(bed, telescope, 3 * telescope.rate)
    require(stop(gateway)["misdescribed"], "the sender to be refused")
    flags = audit(bed, telescope)[0]
    assert not flags[:, 0].any(), "its samples are flagged as real"
    assert flags[0, 1:].all(), "senders that never describe their samples have lost their first ones"


class Rivals:
    """Two sockets of one host send for antenna 0. Antenna 1 is silent, so no frame is closed before the stop."""

    def __init__(self, bed):
        self.bed, self.telescope, self.packets = bed, Plain(antennas=2).submit(bed), 0
        self.gateway = start(bed, "gateway", self.telescope, "--origin=0", "--wait=5")
        self.sound, self.wrong = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.send(self.sound, descriptors((1024, 1, 2), "i1"))

    def send(self, sender, *packets):
        for packet in packets:
            sender.sendto(packet, self.gateway.address)
        self.packets += len(packets)
        # A new sender's first packets are held for 0.1 s before they are placed.
        time.sleep(0.15)

    def send_sound(self, *heaps):
        self.send(self.sound, *(self.telescope.packets(1024 * it, 0)[0] for it in heaps))

    def send_wrong(self, *heaps):
        self.send(
            self.wrong, *(spead(it + 1, {0x1600: 1024 * it, 0x3101: 0}, b"\x81" * 2048) for it in heaps)
        )

    def real_heaps(self):
        """How many are flagged as real once the wrong sender has described itself. They must be right."""
        self.send(self.wrong, wrong_descriptors())
        require(eventually(lambda: self.gateway.counts.get("packets") == self.packets, 60), "all packets")
        stop(self.gateway)
        flags, is_wrong = audit(self.bed, self.telescope)
        assert not is_wrong.any()
        return flags.sum() * self.telescope.stretch / 1024


def test_a_misdescribed_sender_that_always_comes_second_costs_the_first_nothing(bed):
    rivals = Rivals(bed)
    rivals.send_sound(0, 1, 2, 3)
    rivals.send_wrong(0, 1, 2, 3)
    assert rivals.real_heaps() == 4


def test_its_samples_are_taken_back_although_it_was_not_the_last_to_send(bed):
    rivals = Rivals(bed)
    rivals.send_sound(0)
    rivals.send_wrong(1, 2)
    rivals.send_sound(1, 2, 3)
    assert rivals.real_heaps() <= 2


def test_the_descriptors_of_another_socket_do_not_end_the_wait_for_its_own(bed):
    rivals = Rivals(bed)
    rivals.send_wrong(0, 1, 2, 3)
    assert rivals.real_heaps() == 0


@pytest.mark.open_bug("B89", shows="heard a second before the kill, and lost", timing=True)
def test_a_kill_during_the_wait_loses_only_the_last_moments(bed):
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope)
    with socket.socket(type=socket.SOCK_DGRAM) as describer:
        describer.sendto(descriptors((1024, 1, 2), "i1"), gateway.address)
        time.sleep(0.3)
        array = Array(bed, telescope, to(gateway))
    require(eventually(lambda: array.sent >= 2 * telescope.rate, 30), "two seconds of samples")
    gateway.process.kill()
    gateway.process.wait()
    array.send_to(start(bed, "gateway", telescope))
    await_flags(bed, telescope, telescope.rate)
    flags, is_wrong = audit(bed, telescope, end=telescope.rate)
    assert not is_wrong.any()
    assert flags.all(), f"heard a second before the kill, and lost: {(flags == 0).sum()} stretches"
