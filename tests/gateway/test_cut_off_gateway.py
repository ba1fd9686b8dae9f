"""A gateway that has lost only the controllers is not filled while it holds samples that it will soon send."""

from cuttable_link import CuttableLink, way_of_nodes
from edge_tools import mark
from gateway_kit import Array, Plain, await_flags, start
from testbed import eventually, require


def test_a_gateway_that_waits_for_a_lost_packet_without_controllers_is_not_filled(bed):
    detours = way_of_nodes(bed)
    telescope = Plain().submit(bed, 3, fill_after=1)
    link, direct, lost = CuttableLink(bed.port), bed.file, []
    other = start(bed, "other", telescope, "--slice=antenna=0..3", "--wait=2")
    bed.file = link.copy_of(direct)
    ours = start(bed, "ours", telescope, "--slice=antenna=3..4", "--wait=2")
    bed.file = direct
    array = Array(bed, telescope, lambda at, lane: [other] if lane < 3 else [] if at in lost else [ours])
    await_flags(bed, telescope, 4 * telescope.rate)
    detours.refuse_new_connections()
    link.cut()
    lost.append(array.sent + 50 * telescope.heap)
    require(eventually(lambda: array.sent > lost[0] + 8 * telescope.rate, 60), "the wait to pass")
    link.heal()
    detours.heal()
    await_flags(bed, telescope, array.sent)
    assert not mark(bed, "filled")
