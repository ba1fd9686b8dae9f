"""A sound sender describes itself once, and later sends a table of 2 kB that retune does not use."""

import numpy as np
import pytest
import spead2
import spead2.send
from gateway_kit import Array, Plain, audit, await_flags, start, to
from testbed import require

FLAVOUR = spead2.Flavour(4, 64, 48, 0)


class Described(Plain):
    def packets(self, position, lane):
        return self.before.get((position, lane), []) + super().packets(position, lane)


def packets(heap, number):
    return [bytes(it) for it in spead2.send.PacketGenerator(heap, number, 1472)]


@pytest.mark.parametrize(
    "lost", [None, 1, pytest.param(0, marks=pytest.mark.open_bug("B710", shows="a sound sender is zeros"))]
)
def test_a_lost_packet_of_a_table_does_not_refuse_its_sender(bed, lost):
    items, table = spead2.send.ItemGroup(flavour=FLAVOUR), spead2.send.ItemGroup(flavour=FLAVOUR)
    items.add_item(0x3300, "samples", "", shape=(1024, 1, 2), dtype="i1")
    table.add_item(0x5000, "gains", "", shape=(2000,), dtype="u1", value=np.ones(2000, "u1"))
    parts = packets(table.get_heap(descriptors="none", data="all"), 1 << 31)
    require(len(parts) == 2, "two packets")
    before = dict.fromkeys([(0, lane) for lane in range(4)], packets(items.get_heap(), 1 << 30))
    before[Plain.rate, 0] = [it for index, it in enumerate(parts) if index != lost]
    telescope = Described(before=before).submit(bed, keep=600)
    Array(bed, telescope, to(start(bed, "gateway", telescope, "--origin=0", "--wait=1", states_layout=False)))
    await_flags(bed, telescope, end := 4 * Plain.rate, 60)
    flags, is_wrong = audit(bed, telescope, end=end)
    shares = flags[-Plain.rate // 64 :].mean(axis=0)
    require(not is_wrong.any() and shares[1:].min() > 0.5, "the other antennas")
    assert shares[0] > 0.5, "a sound sender is zeros"
