"""A sender contradicts its earlier descriptors while no controller runs, and its lone gateway is then replaced."""

import time

import numpy as np
import spead2
import spead2.send
from gateway_kit import Array, Plain, audit, await_flags, start, to
from testbed import eventually, require


def describe(array, gateway, lane, dtype):
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=(1024, 1, 2), dtype=dtype)
    packet = next(iter(spead2.send.PacketGenerator(items.get_heap(), 1 << 30, 9000)))
    array.sockets[lane].sendto(bytes(packet), gateway.address)


class Changing(Plain):
    """Antenna 0 sends offset binary once it `has_changed`."""

    has_changed = False

    def packets(self, position, lane):
        (packet,), size = super().packets(position, lane), 2 * self.heap
        samples = np.frombuffer(packet[-size:], np.uint8) ^ (0x80 if self.has_changed and lane == 0 else 0)
        return [packet[:-size] + samples.tobytes()]


def misread_positions(bed, successor, states_layout=False, cuts_power=False, is_silent=False):
    """If the array `is_silent` from its announcement on, no block follows the refusal."""
    telescope = Changing().submit(bed)
    array = Array(bed, telescope, to(gateway := start(bed, "first", telescope, states_layout=states_layout)))
    for lane in telescope.lanes:
        describe(array, gateway, lane, "i1")
    await_flags(bed, telescope, 2 * telescope.rate)
    (controller := bed.processes["controller"]).kill()
    controller.wait()
    if is_silent:
        array.send_to()
        time.sleep(1)
    describe(array, gateway, 0, "u1")
    telescope.has_changed = True
    refusals = 0 if is_silent else 100
    require(eventually(lambda: gateway.counts.get("misdescribed", 0) > refusals, 30), "refusals")
    time.sleep(2 * is_silent)
    for name in ["first", *(bed.names if cuts_power else [])]:
        (process := bed.processes[name]).kill()
        process.wait()
        if name != "first":
            bed.spawn(name, process.args)
    bed.spawn("controller", controller.args)
    array.send_to(start(bed, successor, telescope, states_layout=states_layout))
    await_flags(bed, telescope, end := array.sent + telescope.rate)
    flags, is_wrong = audit(bed, telescope, end=end)
    require(flags[-400:, 1:].any(), "the successor to use the sound senders")
    return is_wrong.sum()


def test_a_successor_with_another_folder_does_not_misread_it(bed):
    assert not misread_positions(bed, "second"), "misread, and flagged as real"


def test_nor_does_one_with_a_stated_layout_after_a_silence_and_a_restart_of_all_nodes(bed):
    assert not misread_positions(bed, "second", states_layout=True, cuts_power=True, is_silent=True)


def test_control_the_successor_has_the_same_folder(bed):
    assert not misread_positions(bed, "first")
