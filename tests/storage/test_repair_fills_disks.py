"""Nodes are lost behind a full backlog. Repair's copies must leave room for the floor to rise."""

import time

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, kill, start
from testbed import Call, Reader, eventually, require

import retune
from retune.language import Read, Write, i32, stage

LANES, PER_HOST = 4096, 5


@stage
def negate(x: Read(i32[...]), y: Write(i32[...])):
    y[0] = -x[0]


@pytest.mark.parametrize(
    ("has_state", "early_lanes", "zeros", "least_fill"),
    [
        pytest.param(True, LANES, 0, 0.75, id="a snapshot"),
        pytest.param(False, 3072, 0, 0.75, id="a lagging source"),
        pytest.param(True, 3072, 0, 0.75, id="both"),
        pytest.param(True, 3072, 32 * 16, 0.5, id="both, after input that frees next to nothing"),
    ],
)
def test_repair_leaves_room_for(bed, has_state, early_lanes, zeros, least_fill):
    """Two hosts have a copy each. One is lost, and the other has no room for both."""
    cluster, program = start(bed, ["a"] * PER_HOST + ["b"] * PER_HOST, disk="16MiB"), retune.Program(frame=16)
    tokens = np.random.default_rng(0).integers(1 - 2**31, 2**31, (6000, LANES), np.int32)
    tokens[:zeros] = 0
    x = program.input("x", f"i32[lane={LANES}]")
    program.output("out", program.stage("accumulate", x, overflow="wrap") if has_state else negate(x))
    cluster.submit(program, tune=False)
    wide, narrow = range(early_lanes), range(early_lanes, LANES)
    early, late = cluster.source("x", wide), cluster.source("x", narrow) if narrow else None

    def feed(source, lanes, first=0):
        source.send(np.ascontiguousarray(tokens[first:, lanes]))
        source.close()

    def stored():
        return [node["stored_bytes"] for node in bed.nodes().values() if node["state"] == "up"]

    def are_full():
        """Whether all have stopped taking copies, for longer than a sender shuns a node that refused one."""
        before = stored()
        if np.mean(before) < least_fill * 2**24:
            return False
        time.sleep(4)
        return stored() == before

    require(
        eventually(lambda: cluster.status()["run"]["limit"] > 2800, 20), "the limit to count on all nodes"
    )
    Call(feed, early, wide)
    if zeros:
        late.send(np.ascontiguousarray(tokens[:zeros, narrow]))
    require(
        eventually(lambda: early.acknowledged >= cluster.status()["run"]["limit"], 60),
        "input to reach the limit",
    )
    await_all_clear(bed)
    kill(bed, *bed.names[:PER_HOST], wipe=True)
    await_state(bed, "down", *bed.names[:PER_HOST])
    require(eventually(are_full, 60), "repair to fill the nodes that are left")
    require(cluster.status()["single_copies"] > 0, "some copies to find no room")

    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32) if has_state else -tokens)
    if narrow:
        Call(feed, late, narrow, zeros)
    while (before := reader.tokens) < len(tokens):
        has_advanced = eventually(lambda: reader.tokens > before, 15)
        assert has_advanced, f"stuck at token {before}, with {stored()} bytes stored: {bed.waiting_for()}"
    assert reader.is_exact
