"""A socket's samples are used only if its own descriptors fit, or if the operator has stated the layout.

Until its descriptors come, a sender of another layout sends just what a sound one does. So these tests run both.
"""

import socket
import time

import numpy as np
import pytest
import spead2
import spead2.send
from edge_tools import mark
from gateway_kit import Array, Plain, audit, await_flags, spead, start, stop, to
from salvage import Salvage, Sent
from test_beliefs import Ahead
from testbed import eventually, require


def descriptors(shape, dtype, number=1 << 30):
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=shape, dtype=dtype)
    return bytes(next(iter(spead2.send.PacketGenerator(items.get_heap(), number, 9000))))


def sound_descriptors(**more):
    return descriptors((1024, 1, 2), "i1", **more)


def wrong_descriptors():
    return descriptors((1024, 1), "<i2")


class Describing(Array):
    """An antenna sends `packets[position, antenna]` just before its heap for that position."""

    def __init__(self, bed, telescope, gateway, packets):
        self.packets = packets
        super().__init__(bed, telescope, to(gateway))

    def send(self, position, lane, gateways):
        for gateway in gateways if (position, lane) in self.packets else []:
            self.sockets[lane].sendto(self.packets[position, lane], gateway.address)
        super().send(position, lane, gateways)


def sound_from_the_start(*lanes):
    return {(0, lane): sound_descriptors() for lane in lanes}


def is_salvaged(bed, telescope, lane, end):
    sent = Sent(0, lane, telescope.sky(0, end)[:, lane])
    return Salvage(bed.folder / "salvage", after_kill=True).holds(sent).all()


def dump(bed, telescope, end, *options):
    """The first samples with their holes filled from salvage, and what the command said."""
    path = bed.folder / "dump.npy"
    words = ["--from=0", f"--to={end}", f"--salvage={bed.folder}/salvage/gateway", "--force", f"-o={path}"]
    done = bed.run("dump", "antennas", *words, *options)
    assert done.returncode == 0, done.stderr
    return np.load(path).reshape(end, telescope.antennas, 2), done.stderr


@pytest.mark.parametrize("seconds", [1, 4])
@pytest.mark.parametrize("states_layout", [False, True])
def test_samples_before_the_first_descriptors_are_real_only_if_the_layout_is_stated(
    bed, states_layout, seconds
):
    """Antenna 0 turns out to have another layout. Its twin, antenna 1, turns out to be sound."""
    telescope = Plain().submit(bed)
    gateway, at = start(bed, "gateway", telescope, states_layout=states_layout), seconds * telescope.rate
    late = {(at, 0): wrong_descriptors(), (at, 1): sound_descriptors()}
    Describing(bed, telescope, gateway, late | sound_from_the_start(2, 3))
    await_flags(bed, telescope, end := at + 2 * telescope.rate)
    require(stop(gateway)["misdescribed"], "the sender to be refused")
    flags, is_wrong = audit(bed, telescope, end=end)
    before, after = np.split(flags, [at // telescope.stretch])
    assert not is_wrong.any() and flags[:, 2:].all()
    # The refusal takes back whatever has not been sent on by then.
    kept = int(before[:, 0].sum())
    assert (before[:, 1] == states_layout).all() and bool(kept) == states_layout and before[:kept, 0].all()
    taken_back = Sent(first := kept * telescope.stretch, 0, telescope.sky(first, at)[:, 0])
    assert first == at or Salvage(bed.folder / "salvage").holds(taken_back).all()
    assert not after[:, 0].any() and after[:, 1].all()
    assert states_layout or all(is_salvaged(bed, telescope, lane, at) for lane in range(2))
    if not states_layout:
        recovered, sky = dump(bed, telescope, at, "--layout=plain")[0], telescope.sky(0, at)
        assert not recovered[:, 0].any() and np.array_equal(recovered[:, 1:], sky[:, 1:])


def test_the_samples_of_a_whole_array_are_recovered_after_a_restart_with_the_layout(bed):
    """The array is 10 s ahead of the stream, and the clock of antenna 0 another 0.64 s."""
    telescope = Ahead().submit(bed)
    gateway = start(bed, "gateway", telescope, "--origin=0", states_layout=False)
    array = Array(bed, telescope, to(gateway), first=(first := 10 * telescope.rate))
    require(eventually(lambda: array.sent > first + 3 * telescope.rate, 30), "three seconds of samples")
    assert stop(gateway)["real_samples"] == 0
    array.send_to(start(bed, "gateway", telescope, "--origin=0"))
    await_flags(bed, telescope, end := first + 3 * telescope.rate)
    recovered, sky = dump(bed, telescope, end, "--layout=plain")[0], telescope.sky(0, end)
    assert not recovered[:, 0].any()
    # Those that came before the array clock was set are doubted.
    either = recovered | np.load(bed.folder / "dump.npy.doubted").reshape(sky.shape)
    assert np.array_equal(either[first:, 1:], sky[first:, 1:])
    assert np.array_equal(recovered[first + telescope.rate :, 1:], sky[first + telescope.rate :, 1:])


def test_a_sender_without_descriptors_is_named_and_its_samples_are_recovered_by_stating_the_layout(bed):
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope, states_layout=False)
    array = Describing(bed, telescope, gateway, sound_from_the_start(1, 2, 3))
    await_flags(bed, telescope, end := telescope.rate)
    sender = f"127.0.0.1:{array.sockets[0].getsockname()[1]}"

    def names_it(text):
        return any(sender in line and "--layout plain" in line for line in text.splitlines())

    assert eventually(lambda: mark(bed, "gateways")[0]["unusable_senders"], 10)
    assert names_it(" ".join(bed.run("status").stdout.split()))
    assert stop(gateway)["undescribed"] and names_it(gateway.last_words)
    sky, (left_out, notes) = telescope.sky(0, end), dump(bed, telescope, end)
    assert not left_out[:, 0].any() and np.array_equal(left_out[:, 1:], sky[:, 1:])
    assert "add --layout plain" in notes
    assert np.array_equal(dump(bed, telescope, end, "--layout=plain")[0], sky)


@pytest.mark.parametrize("successor", ["restart", "standby"])
def test_a_later_gateway_uses_the_sockets_whose_descriptors_have_fitted(bed, successor):
    """It has a folder of its own, and hears no descriptors. Antenna 0 has none, and antenna 1 has changed its own."""
    telescope = Plain().submit(bed)
    first = start(bed, "first", telescope, states_layout=False)
    changed = {(telescope.rate, 1): wrong_descriptors()}
    array = Describing(bed, telescope, first, sound_from_the_start(1, 2, 3) | changed)
    await_flags(bed, telescope, 2 * telescope.rate)
    if successor == "standby":
        array.send_to(first, second := start(bed, "second", telescope, states_layout=False))
    first.process.kill()
    first.process.wait()
    if successor == "restart":
        array.send_to(second := start(bed, "second", telescope, states_layout=False))
    since = array.sent + telescope.heap
    await_flags(bed, telescope, end := since + telescope.rate)
    stop(second)
    flags, is_wrong = audit(bed, telescope, since, end)
    assert not is_wrong.any() and not flags[:, :2].any() and flags[:, 2:].all()


class Rivals:
    """Two sockets of one host send for antenna 0. Antenna 1 is silent, so no frame is closed before the stop."""

    def __init__(self, bed, states_layout=False):
        self.bed, self.telescope, self.packets = bed, Plain(antennas=2).submit(bed), 0
        self.gateway = start(
            bed, "gateway", self.telescope, "--origin=0", "--wait=5", states_layout=states_layout
        )
        self.sound, self.wrong = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.send(self.sound, sound_descriptors())

    def send(self, sender, *packets):
        for packet in packets:
            sender.sendto(packet, self.gateway.address)
        self.packets += len(packets)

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


@pytest.mark.parametrize("states_layout", [False, True])
def test_a_misdescribed_sender_that_always_comes_second_costs_the_first_nothing(bed, states_layout):
    rivals = Rivals(bed, states_layout)
    rivals.send_sound(0, 1, 2, 3)
    rivals.send_wrong(0, 1, 2, 3)
    assert rivals.real_heaps() == 4


def test_nor_does_an_undescribed_one_that_comes_first(bed):
    rivals = Rivals(bed)
    rivals.send_sound(0)
    rivals.send_wrong(1, 2)
    rivals.send_sound(1, 2, 3)
    assert rivals.real_heaps() == 4


def test_the_descriptors_of_another_socket_do_not_stand_for_its_own(bed):
    rivals = Rivals(bed)
    rivals.send_wrong(0, 1, 2, 3)
    assert rivals.real_heaps() == 0


@pytest.mark.parametrize("states_layout", [False, True])
def test_a_kill_loses_only_the_last_moments_of_senders_that_another_socket_describes(bed, states_layout):
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope, states_layout=states_layout)
    with socket.socket(type=socket.SOCK_DGRAM) as describer:
        describer.sendto(sound_descriptors(), gateway.address)
        time.sleep(0.3)
        array = Array(bed, telescope, to(gateway))
    require(eventually(lambda: array.sent >= 2 * telescope.rate, 30), "two seconds of samples")
    gateway.process.kill()
    gateway.process.wait()
    array.send_to(start(bed, "gateway", telescope))
    await_flags(bed, telescope, end := telescope.rate)
    flags, is_wrong = audit(bed, telescope, end=end)
    assert not is_wrong.any() and (flags == states_layout).all()
    assert np.array_equal(dump(bed, telescope, end, "--layout=plain")[0], telescope.sky(0, end))
