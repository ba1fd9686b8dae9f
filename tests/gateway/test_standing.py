"""A sample is flagged as real only if its sender is in good standing when its frame is sent on."""

import signal
import socket
import time

import pytest
import spead2
import spead2.send
from gateway_kit import Array, PackedVdif, Plain, audit, await_flags, spead, start, stop, to
from testbed import eventually, free_port, require

SOUND, OTHER = ((1024, 1, 2), "i1"), ((1024, 1), "<i2")


def descriptors(shape, dtype, number=1 << 30, packet_bytes=9000):
    """The packets of one heap of spead2's descriptors. That of the samples is the last."""
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x1600, "timestamp", "Of the first sample. " * 20, shape=(), format=[("u", 48)])
    items.add_item(0x3101, "antenna", "The first in this heap. " * 20, shape=(), format=[("u", 48)])
    items.add_item(0x3300, "samples", "Voltages. " * 40, shape=shape, dtype=dtype)
    return [bytes(it) for it in spead2.send.PacketGenerator(items.get_heap(), number, packet_bytes)]


class Changing(Plain):
    """From position `since` on, antenna 0 sends another layout. `before[position, antenna]` go just before a heap."""

    since = 0

    def packets(self, position, lane):
        packets = super().packets(position, lane)
        if lane == 0 and position >= self.since:
            packets = [
                spead(position // self.heap + 1, {0x1600: position, 0x3101: 0}, b"\x81" * 2 * self.heap)
            ]
        return self.before.get((position, lane), []) + packets


def assert_nothing_wrong(bed, telescope, end):
    flags, is_wrong = audit(bed, telescope, end=end)
    require(flags[:, 1:].any(), "real samples of the sound antennas")
    assert not is_wrong.any(), f"{is_wrong.sum()} samples of another layout are flagged as real"
    return flags


def await_refusal(gateway):
    require(eventually(lambda: gateway.counts.get("misdescribed"), 30), "the sender to be refused")


def assert_successor_is_bound(bed, telescope, array, successor):
    array.send_to(successor)
    await_flags(bed, telescope, end := array.sent + 2 * telescope.rate)
    assert assert_nothing_wrong(bed, telescope, end)[-400:, 1:].any()


def test_a_refusal_binds_a_standby_that_takes_the_turn_with_no_link(bed):
    telescope = Changing(before={(0, 0): descriptors(*OTHER)}).submit(bed)
    options = ["--origin=0", f"--advertise=127.0.0.1:{free_port()}"]
    array = Array(bed, telescope, to(first := start(bed, "first", telescope, *options)))
    await_refusal(first)
    array.send_to(first, second := start(bed, "second", telescope, *options))

    def has_taken_it():
        second.process.send_signal(signal.SIGUSR1)
        return eventually(lambda: "active" in second.roles, 1)

    require(eventually(has_taken_it, 30), "the standby to get the slice")
    await_flags(bed, telescope, end := array.sent + 2 * telescope.rate)
    assert_nothing_wrong(bed, telescope, end)


def test_a_refusal_outlives_the_drain_of_all_the_nodes_that_its_gateway_knew(bed):
    telescope = Changing(before={(0, 0): descriptors(*OTHER)}).submit(bed, nodes=4)
    old, new = bed.names[:2], {name: bed.processes[name] for name in bed.names[2:]}
    assert bed.run("drain", *new, seconds=60).returncode == 0
    for process in new.values():
        process.kill()
        process.wait()
    array = Array(bed, telescope, to(first := start(bed, "first", telescope, "--origin=0")))
    await_refusal(first)
    stop(first)
    require(eventually(lambda: len(bed.nodes_that_are("down")) == 2, 30), "two nodes to be down")
    for name, process in new.items():
        bed.spawn(name, process.args)
    require(eventually(lambda: not bed.nodes_that_are("down"), 30), "them to be back")
    bed.run("drain", "--undo", *new)
    assert bed.run("drain", *old, seconds=60).returncode == 0
    bed.signal(old, signal.SIGKILL)
    assert_successor_is_bound(bed, telescope, array, start(bed, "second", telescope, "--origin=0"))


@pytest.mark.parametrize("kept", [0, 1])
def test_a_sender_is_not_believed_while_a_part_of_its_new_descriptors_is_missing(bed, kept):
    before = {(0, lane): descriptors(*SOUND) for lane in range(4)}
    new = descriptors(*OTHER, number=1 << 31, packet_bytes=1472)
    require(len(new) == 2, "two packets of descriptors")
    telescope = Changing(since=Plain.rate, before=before | {(Plain.rate, 0): [new[kept]]}).submit(bed)
    array = Array(
        bed, telescope, to(first := start(bed, "first", telescope, "--origin=0", states_layout=False))
    )
    await_flags(bed, telescope, end := 2 * telescope.rate)
    assert assert_nothing_wrong(bed, telescope, end)[:, 0].any()
    stop(first)
    assert_successor_is_bound(bed, telescope, array, start(bed, "second", telescope, "--origin=0"))


def test_samples_that_a_lone_gateway_still_holds_are_taken_back_when_their_sender_is_refused(bed):
    telescope = Changing(frame=2 * Plain.rate, before={(25 * Plain.heap, 0): descriptors(*OTHER)}).submit(bed)
    Array(bed, telescope, to(gateway := start(bed, "gateway", telescope, "--origin=0")))
    await_refusal(gateway)
    await_flags(bed, telescope, telescope.frame)
    assert_nothing_wrong(bed, telescope, telescope.frame)


def test_a_vdif_station_that_is_faster_than_the_sample_rate_is_refused_by_this_gateway_and_the_next(bed):
    """It takes twice as many samples as the program says. Its first frames are in a frame that is still open."""
    telescope = PackedVdif(antennas=1, rate=16384, frame=32768).submit(bed)
    station, frames = PackedVdif(antennas=1, rate=32768), 32
    began = time.monotonic()

    def send(gateway, numbers):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for number in numbers:
                time.sleep(max(0, began + number / frames - time.monotonic()))
                sender.sendto(station.packets(number * station.heap, 0)[0], gateway.address)
        require(eventually(lambda: gateway.counts.get("packets") == len(numbers), 30), "all frames to come")
        return stop(gateway)

    counts = send(start(bed, "first", telescope), range(2 * frames))
    assert counts["misdescribed"] and not counts["real_samples"]
    second = start(bed, "second", telescope)
    # No frame of the first half of a second contradicts the rate.
    first = int(time.monotonic() - began + 1) * frames
    assert not send(second, range(first, first + frames // 2))["real_samples"]
