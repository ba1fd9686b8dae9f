"""Samples beyond the end of the shortest slice are not part of the stream."""

import time

import numpy as np
from testbed import Call

import retune

SUMMED = """
from retune.language import *

@stage(independent="lane")
def summed(x: Read(u32["lane"]), y: Write(u32["lane"]), total: State(u32["lane"])):
    assert x[0] != 0
    total += x[0]
    y[0] = total
"""
PROGRAM = """
frame = 1000
[inputs]
x = "u32[lane=4]"
[stages]
y = { kind = "summed.py:summed", from = "x" }
[outputs]
out = "y"
"""


def test_a_sample_beyond_the_end_halts_nothing(bed):
    (bed.folder / "summed.py").write_text(SUMMED)
    (bed.folder / "summed.toml").write_text(PROGRAM)
    cluster, program = bed.start(3), retune.Program.load(bed.folder / "summed.toml")
    cluster.submit(program)
    tokens = np.ones((10_000, 4), np.uint32)
    tokens[6000, 0] = 0
    reading = Call(cluster.read("out").all)
    long, short = cluster.source("x", range(2)), cluster.source("x", range(2, 4))
    for source, part in (long, tokens[:, :2]), (short, tokens[:5500, 2:]):
        source.send(part)
        source.flush()
    time.sleep(3)
    short.close()
    assert reading.ends_within(30)
    assert np.array_equal(reading.result(), program.reference(x=tokens[:5500])["out"])
    assert cluster.status()["state"] == "ended"
