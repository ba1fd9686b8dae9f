"""Best-effort work gets the slack that the disks can spare, and no more."""

import time

import pytest
from durability_kit import kill, restart
from test_slow_guest import FRAME, LANES, WITH_STATE, load
from testbed import Call, Reader, eventually, noise, require

RATE = 8000


@pytest.mark.timed
def test_a_best_effort_reader_may_trail_by_under_five_seconds_with_little_memory(bed):
    """The stream has 33 MB/s. The reader stays connected, and falls 4.4 s of it behind the other subscription."""
    cluster = bed.start(2, memory="96MiB", disk="4GiB")
    cluster.submit(bed.copying(250, 1024))
    bed.keep_feeding(noise(1000, 1024), RATE // 1000)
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
    assert not casual.missed


@pytest.mark.parametrize("event", ["end", "restart"])
def test_a_reader_that_trails_misses_nothing_when_input_ends_or_the_controller_restarts(bed, event):
    cluster, sent = bed.start(3, disk="2GiB"), []
    cluster.submit(bed.copying(1024, 4), tune=False)
    Reader(cluster)
    casual, source = cluster.read("out", subscription="casual", best_effort=True), cluster.source("x")

    def feed():
        began = time.monotonic()
        for frame in range(450 if event == "end" else 700):
            if frame == 450:
                kill(bed, "controller")
                restart(bed, "controller")
            time.sleep(max(0, began + frame / 50 - time.monotonic()))
            sent.append(time.monotonic())
            source.send(noise(1024, 4))
        source.close()

    Call(feed)
    for _ in casual:
        frame = (casual.position - 1) // 1024
        time.sleep(max(0, sent[frame] + min(3.5, frame / 70) - time.monotonic()))
    assert not casual.missed


@pytest.mark.timed
def test_a_host_on_small_disks_does_not_wait_for_a_best_effort_guest(bed):
    """The disks hold about a second of input."""
    cluster = bed.start(2, disk="8MiB")
    cluster.submit(bed.copying(FRAME, LANES))
    cluster.add(load(bed, WITH_STATE), "guest", at=0, best_effort=True)
    reader, worst = Reader(cluster), 0
    bed.keep_feeding(noise(FRAME, LANES), times_a_second=20)
    require(eventually(lambda: reader.tokens, 20), "output to flow")
    for _ in range(300):
        time.sleep(0.02)
        worst = max(worst, time.monotonic() - reader.last_arrival)
    require(cluster.status()["run"]["outputs"][-1]["evicted"], "the guest to fall behind")
    assert worst < 0.55
