"""A cluster shrinks behind a full backlog, while one source of a program with state lags."""

import time

import numpy as np
import pytest

import retune
from durability_kit import start
from testbed import Call, Reader, eventually, require

LANES = 4096
WIDE, NARROW = range(3072), range(3072, LANES)


def test_there_is_room_for_a_lagging_source_up_to_the_next_snapshot(bed):
    """Four of six nodes are drained. The late source's part of the input between two snapshots exceeds the headroom.
    tests/python/test_full_disks.py has the same without state."""
    cluster, program = start(bed, 6, disk="16MiB"), retune.Program(frame=16)
    x = program.input("x", f"i32[lane={LANES}]")
    program.output("out", program.stage("accumulate", x, overflow="wrap"))
    cluster.submit(program, tune=False)
    tokens = np.random.default_rng(0).integers(-(2**31), 2**31, (4000, LANES), np.int32)
    early, late = cluster.source("x", WIDE), cluster.source("x", NARROW)

    def feed(source, lanes):
        source.send(np.ascontiguousarray(tokens[:, lanes]))
        source.close()

    def is_held():
        run = cluster.status()["run"]
        return any(source["acknowledged"] >= run["limit"] > 0 for source in run["sources"])

    def stored():
        return [node["stored_bytes"] for node in bed.nodes().values() if node["state"] == "up"]

    def are_full():
        """Whether both have stopped taking copies, for longer than a sender shuns a node that refused one."""
        before = stored()
        if len(before) != 2 or min(before) < 0.75 * 2**24:
            return False
        time.sleep(4)
        return stored() == before

    Call(feed, early, WIDE)
    require(eventually(is_held, 60), "a source to reach the limit")
    for name in bed.names[:4]:
        bed.spawn(f"drain-{name}", bed.command("drain", name))
    require(eventually(are_full, 60), "the last two nodes to fill up")

    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32))
    Call(feed, late, NARROW)
    while (before := reader.tokens) < len(tokens):
        has_advanced = eventually(lambda: reader.tokens > before, 15)
        require(reader.is_exact, "exact output")
        assert has_advanced, f"stuck at token {before}, with {stored()} bytes stored: {bed.waiting_for()}"
