"""While one source is away, the third copies of the others' blocks are freed all the same."""

import time

import numpy as np
from durability_kit import (
    allow,
    await_all_clear,
    await_state,
    blocks,
    copying_i32,
    kill,
    restart,
    start,
    unpackable,
)
from testbed import Call, eventually

FRAME, LANES, WIDE = 32, 1024, 992


def test_third_copies_are_freed_while_a_source_is_away(bed):
    allow(150)
    cluster = start(bed, list("abcdef"), memory="128MiB", disk="48MiB")
    cluster.submit(copying_i32(FRAME, LANES), tune=False)
    tokens, held_at = unpackable(800 * FRAME, LANES), None
    wide, narrow = cluster.source("x", range(WIDE)), cluster.source("x", range(WIDE, LANES))
    Call(wide.send, np.ascontiguousarray(tokens[:, :WIDE]))
    while held_at != (held_at := wide.acknowledged):
        time.sleep(3)
    await_all_clear(bed)

    for name in bed.names[:3]:
        kill(bed, name)
        await_state(bed, "down", name)
        await_all_clear(bed)
        restart(bed, name)
        await_state(bed, "up", name)
        time.sleep(2)
    needed = 2 * sum(source.acknowledged // FRAME for source in (wide, narrow))
    assert eventually(lambda: sum(blocks(bed).values()) < 1.1 * needed, 30), (
        f"the nodes hold {sum(blocks(bed).values())} copies, where {needed} would do"
    )
