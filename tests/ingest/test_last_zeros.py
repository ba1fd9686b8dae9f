"""Zeros come as far as output needs them, and never for a feed that is only keeping to its rate."""

import numpy as np
from edge_tools import mark
from files_kit import voltages
from test_placing_files import submitted
from testbed import Reader, eventually

FILLED_SOON = dict(x='{ token = "i8[antenna=2]", fill_after = 1 }')


def feed(shell, antenna, count, options=""):
    np.save(shell.folder / "a.npy", voltages(count, 1))
    return shell.tries(f"feed x --slice antenna={antenna} --from a.npy {options}")[0]


def test_a_source_that_goes_in_the_last_frame_is_filled(bed):
    shell = submitted(bed, FILLED_SOON, frame=1000)
    assert feed(shell, 0, 5100) and feed(shell, 1, 5900, "--close")
    reader = Reader(bed.cluster, "out_x")
    assert reader.call.ends_within(30) and reader.tokens == 5900


def test_a_fill_of_every_slice_lets_output_reach_the_longest(bed):
    shell = submitted(bed, dict(x="i8[antenna=2]"), frame=1000)
    assert feed(shell, 0, 9000) and feed(shell, 1, 2000)
    shell.does("fill x")
    reader = Reader(bed.cluster, "out_x")
    assert eventually(lambda: reader.tokens == 9000, 30)
    assert [bed.cluster.source("x", range(it, it + 1)).position for it in range(2)] == [9000, 9000]


def test_a_feed_that_waits_for_the_time_of_its_frame_is_not_filled(bed):
    shell = submitted(bed, FILLED_SOON, frame=3000)
    assert feed(shell, 0, 9000) and feed(shell, 1, 9000, "--rate 1kB/s")
    assert not mark(bed, "filled")
