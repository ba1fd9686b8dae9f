"""Wrong samples that a gateway flags as real, because it believes a sender's layout."""

import time

import pytest
import spead2
import spead2.send
from gateway_kit import Array, Plain, audit, await_flags, start, stop, to
from testbed import require


def wrong_descriptors():
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=(1024, 1), dtype="<i2")
    return bytes(next(iter(spead2.send.PacketGenerator(items.get_heap(), 1 << 30, 9000))))


@pytest.mark.open_bug("A95", shows="its samples are flagged as real")
def test_samples_are_not_misread_before_descriptors_that_are_late(bed):
    telescope = Plain().submit(bed)
    array = Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    time.sleep(4)
    array.sockets[0].sendto(wrong_descriptors(), gateway.address)
    await_flags(bed, telescope, 6 * telescope.rate)
    require(stop(gateway)["misdescribed"], "the sender to be refused")
    assert not audit(bed, telescope)[0][:, 0].any(), "its samples are flagged as real"
