"""A drained node may be turned off at any time, so what it still holds makes no second copy."""

import time

from durability_kit import allow, blocks, kill, start
from testbed import noise, require

FRAME, FRAMES, LANES = 1024, 60, 4


def test_the_last_node_in_service_has_only_single_copies(bed):
    allow(120)
    cluster = start(bed, 3)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", noise(FRAMES * FRAME, LANES), close=True)
    require(bed.run("drain", "n2").returncode == 0, "the drain to succeed")
    kill(bed, "n1")
    time.sleep(10)
    require(blocks(bed)["n2"] > 0, "the drained node to have kept blocks")
    assert bed.nodes()["n0"]["single_copies"] >= FRAMES
