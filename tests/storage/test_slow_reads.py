"""One disk of four reads slowly, while the backlog of a program with state lies on the disks."""

import numpy as np
from durability_kit import disk_fault, start
from testbed import Reader, eventually, require

import retune

FRAME, LANES, FRAMES = 4096, 16, 1200


def test_a_disk_that_reads_slowly_does_not_make_output_crawl(bed):
    # The backlog is larger than the nodes' memory, so it has to be read back.
    cluster = start(bed, 4, memory="64MiB", disk="512MiB", faulty_disks=True)
    program = retune.Program(frame=FRAME)
    x = program.input("x", f"i32[lane={LANES}]")
    program.output("out", program.stage("accumulate", x, overflow="wrap"))
    cluster.submit(program)
    tokens = np.random.default_rng(0).integers(-(2**31), 2**31, (FRAMES * FRAME, LANES), np.int32)
    cluster.feed("x", tokens, close=True)

    disk_fault(bed, "n0", "slow").touch()
    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32))
    is_done = eventually(lambda: reader.tokens == len(tokens), 40)
    require(bed.disk_shim.hits() > 0, "a slow read")
    assert is_done and reader.is_exact, f"{reader.tokens // FRAME} of {FRAMES} frames came in 40 s"
