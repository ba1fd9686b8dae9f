"""How far a connected best-effort reader may trail depends on the nodes' memory, however empty their disks are."""

import time

import pytest
from record_kit import copying, counting
from testbed import Reader, eventually, require

RATE = 8000


def missed_by_trailing(bed, memory):
    """The stream has 33 MB/s. The reader stays connected, and falls 4.5 s of it behind the other subscription."""
    cluster = bed.start(2, memory=memory, disk="4GiB")
    cluster.submit(copying(bed.folder, "u32[lane=1024]", 250))
    bed.keep_feeding(counting(0, 1000, 1024), RATE // 1000)
    reader = Reader(cluster, lane=range(1))
    require(eventually(lambda: reader.tokens > 5 * RATE, 30), "output to flow")
    casual = cluster.read("out", subscription="casual", best_effort=True, lane=range(1))
    while casual.position < reader.tokens:
        next(casual)
    casual.missed.clear()
    began = time.monotonic()
    eventually(lambda: reader.tokens >= casual.position + 4.4 * RATE, 4.5)
    target, run = reader.tokens, cluster.status()["run"]
    require(run["limit"] - run["ingested"] > 60 * RATE, "the disks to have room for another minute")
    behind = target - casual.position
    require(behind < 5 * RATE and time.monotonic() < began + 5, "it to trail by under five seconds")
    while casual.position < target:
        next(casual)
    require(casual.missed or behind > 3.5 * RATE, "the stream to keep its rate")
    return casual.missed


@pytest.mark.open_bug("F41")
def test_a_best_effort_reader_may_trail_by_under_five_seconds(bed):
    assert not missed_by_trailing(bed, "96MiB")


def test_control_with_more_memory(bed):
    assert not missed_by_trailing(bed, "512MiB")
