"""While one source is away, the third copies of the others' blocks are never freed."""

import time

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, blocks, kill, restart
from storage_kit import program, samples, start_nodes
from testbed import Call, eventually

FRAME, LANES, WIDE = 32, 1024, 992


def restart_nodes_in_turn(bed, is_one_source_away):
    cluster = start_nodes(bed, "abcdef", "--memory", "128MiB", "--disk", "48MiB")
    cluster.submit(program(FRAME, LANES), tune=False)
    tokens, held_at = samples(800 * FRAME, LANES), None
    wide, narrow = cluster.source("x", range(WIDE)), cluster.source("x", range(WIDE, LANES))
    Call(wide.send, np.ascontiguousarray(tokens[:, :WIDE]))
    if not is_one_source_away:
        Call(narrow.send, np.ascontiguousarray(tokens[:, WIDE:]))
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


@pytest.mark.open_bug("F37")
def test_third_copies_are_freed_while_a_source_is_away(bed):
    restart_nodes_in_turn(bed, is_one_source_away=True)


def test_control_they_are_freed_if_the_sources_are_in_step(bed):
    restart_nodes_in_turn(bed, is_one_source_away=False)
