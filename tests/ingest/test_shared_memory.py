"""A source hands its blocks to the node on its own host through shared memory, and to no other."""

import pathlib

import numpy as np
from durability_kit import kill, restart, start
from testbed import Reader, eventually, noise

FRAME, LANES = 16384, 4


def arena_bytes(bed, node):
    """How much of its arenas the node has read."""
    mappings = pathlib.Path(f"/proc/{bed.nodes()[node]['pid']}/smaps").read_text().split("memfd:retune-arena")
    return sum(int(mapping.split("Rss:")[1].split()[0]) * 1024 for mapping in mappings[1:])


def test_only_the_home_shares_memory_and_does_so_again_after_a_restart(bed):
    cluster, tokens = start(bed, ["a", "b", "c"], memory="1GiB", credentials=True), noise(400 * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    reader, pieces = Reader(cluster, expected=tokens), iter(np.split(tokens, 100))
    with cluster.source("x", host="a") as source:

        def is_shared():
            source.send(next(pieces))
            source.flush()
            return arena_bytes(bed, "n0") > 0

        assert eventually(is_shared, 10)
        old = bed.nodes()["n0"]["pid"]
        kill(bed, "n0")
        source.send(next(pieces))
        restart(bed, "n0")
        assert eventually(lambda: bed.nodes()["n0"]["pid"] != old, 10) and eventually(is_shared, 20)
        assert arena_bytes(bed, "n1") == arena_bytes(bed, "n2") == 0
        sent = source.position
        source.close()
    assert eventually(lambda: reader.tokens == sent, 20) and reader.is_exact
