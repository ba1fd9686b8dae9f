"""A new sender's first samples wait for its descriptors."""

import time

import spead2
import spead2.send
from gateway_kit import Array, Plain, audit, await_flags, start, stop, to
from testbed import require


def wrong_descriptors():
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=(1024, 1), dtype="<i2")
    return bytes(next(iter(spead2.send.PacketGenerator(items.get_heap(), 1 << 30, 9000))))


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
