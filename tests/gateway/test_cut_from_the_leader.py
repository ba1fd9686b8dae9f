"""A gateway that has lost only its way to the leader still hears of a `replace`, and can take over."""

import time

import gateway_kit as gk
import pytest
from cuttable_link import CuttableLink
from edge_tools import stored
from testbed import eventually

import retune


class Changing(gk.PackedVdif):
    change = float("inf")

    def packets(self, position, lane):
        self.sample_bits = 4 if position >= self.change else 2
        return super().packets(position, lane)


@pytest.mark.parametrize("senders_follow", [True, False])
def test_two_bits_are_replaced_by_four(bed, senders_follow):
    telescope, link, direct = Changing().submit(bed, 3), CuttableLink(bed.port), bed.file
    bed.file = link.copy_of(direct)
    gateway = gk.start(bed, "g", telescope)
    bed.file = direct
    array = gk.Array(bed, telescope, gk.to(gateway))
    gk.await_flags(bed, telescope, 2 * telescope.rate)
    link.cut()
    time.sleep(5)
    at = (array.sent + 6 * telescope.rate) // 2048 * 2048
    telescope.stage = 'kind = "unpack", bits = 4, complex = false, bit_order = "little", coding = "offset"'
    bed.cluster.replace(retune.Program.load(telescope.write_program(bed)), "scan2", at=at)
    end = at + 2 * telescope.rate
    telescope.change = at if senders_follow else end + 4096
    has_flags = eventually(lambda: gk.acknowledged(bed, "arrived") * telescope.stretch >= end, 30)
    assert has_flags, f"right frames are refused: {gateway.counts['last_misfit']}"
    real = stored(bed, "arrived", at, end).mean()
    assert real > 0.9 if senders_follow else real == 0, f"{real:.0%} are flagged as real"


def test_a_standby_takes_over(bed):
    t = gk.Plain().submit(bed, 3)
    link, direct = CuttableLink(bed.port), bed.file
    a = gk.start(bed, "a", t)
    bed.file = link.copy_of(direct)
    b = gk.start(bed, "b", t)
    bed.file = direct
    array = gk.Array(bed, t, gk.to(a, b))
    gk.await_flags(bed, t, 2 * t.rate)
    link.cut()
    time.sleep(12)
    a.process.kill()
    at = array.sent + t.rate
    assert eventually(lambda: gk.acknowledged(bed, "antennas") > at, 45), (b.roles, b.last_words)
