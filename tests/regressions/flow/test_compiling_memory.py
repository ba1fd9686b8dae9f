"""Compiling a loop of small stages stays within a node's memory."""

import numpy as np

from allowances import load, peak_mib
from testbed import Call, Reader, require

# The lanes are too few to fill a vector, so a period of the loop has each of their numbers written out.
PROGRAM = """
frame = 4096
inputs.x = "u32[lane=15]"
outputs.out = "total"
stages.scaled = { kind = "scale", from = "x", by = 3, overflow = "wrap" }
stages.total = { kind = "sum", from = "scaled", over = 100, overflow = "wrap" }
"""


def test_a_long_sum_over_few_lanes_is_compiled_within_the_memory(bed):
    program, x = load(bed, PROGRAM), np.arange(20_000 * 15, dtype=np.uint32).reshape(-1, 15)
    bed.start(2, memory="56MiB").submit(program, tune=False)
    expected = program.reference(x=x)["out"]
    reader = Reader(bed.cluster, expected=expected)
    Call(bed.cluster.feed, "x", x, close=True)
    require(reader.call.ends_within(120), "output to reach its end")
    assert reader.tokens == len(expected) and reader.is_exact
    assert peak_mib(bed) <= 56
