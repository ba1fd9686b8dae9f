"""A cluster shrinks and its disks fill up, while one source of a program with state lags."""

import time

import numpy as np

import retune
from durability_kit import start
from testbed import Call, Reader, eventually, require

LANES = 4096


def test_there_is_room_for_a_lagging_source_up_to_the_next_snapshot(bed):
    """Four of six nodes are drained. The late source's part of the input between two snapshots exceeds the headroom.
    tests/storage/test_full_disks.py has the same without state."""
    shrink_while_a_source_lags(bed, nodes=6, early_lanes=3072, zeros=0, least_fill=0.75)


def test_there_is_room_for_it_although_the_input_before_the_lag_frees_next_to_none(bed):
    """Both sources have sent 32 frames of zeros, which pack into almost nothing."""
    shrink_while_a_source_lags(bed, nodes=8, early_lanes=2048, zeros=32 * 16, least_fill=0.5)


def shrink_while_a_source_lags(bed, *, nodes, early_lanes, zeros, least_fill):
    wide, narrow = range(early_lanes), range(early_lanes, LANES)
    cluster, program = start(bed, nodes, disk="16MiB"), retune.Program(frame=16)
    x = program.input("x", f"i32[lane={LANES}]")
    program.output("out", program.stage("accumulate", x, overflow="wrap"))
    cluster.submit(program, tune=False)
    tokens = np.random.default_rng(0).integers(-(2**31), 2**31, (4000, LANES), np.int32)
    tokens[:zeros] = 0
    early, late = cluster.source("x", wide), cluster.source("x", narrow)

    def feed(source, lanes, first=0):
        source.send(np.ascontiguousarray(tokens[first:, lanes]))
        source.close()

    def stored():
        return [node["stored_bytes"] for node in bed.nodes().values() if node["state"] == "up"]

    def are_full():
        """Whether both have stopped taking blocks, for longer than a sender shuns a node that refused one."""
        before = stored()
        if len(before) != 2 or min(before) < least_fill * 2**24:
            return False
        time.sleep(4)
        return stored() == before

    require(eventually(lambda: cluster.status()["run"]["limit"] > 1500, 20), "the limit to count on all nodes")
    drain = bed.run("drain", *bed.names[:-2])
    require(drain.returncode == 0, f"the drain to succeed: {drain.stderr}")
    Call(feed, early, wide)
    if zeros:
        late.send(np.ascontiguousarray(tokens[:zeros, narrow]))
    require(eventually(are_full, 60), "the last two nodes to fill up")

    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32))
    Call(feed, late, narrow, zeros)
    while (before := reader.tokens) < len(tokens):
        has_advanced = eventually(lambda: reader.tokens > before, 15)
        require(reader.is_exact, "exact output")
        assert has_advanced, f"stuck at token {before}, with {stored()} bytes stored: {bed.waiting_for()}"
