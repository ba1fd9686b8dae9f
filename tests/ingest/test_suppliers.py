"""The cluster has each slice sent by a supplier that keeps up, and the stream stays exact through every move."""

import queue
import time
from contextlib import suppress

import pytest
from testbed import Call, Reader, comes_within, noise

import retune

FRAME, LANES, FRAMES_A_SECOND = 256, 6, 40
SAMPLES = noise(FRAME * FRAMES_A_SECOND * 120, LANES)


class Digitisers:
    """Gives every supplier the same samples, by the clock, until `end`."""

    def __init__(self, bed):
        self.bed, self.began, self.end = bed, time.monotonic(), len(SAMPLES)
        # Who last asked for the first slice, who is slow, and what the next to ask is to raise.
        self.sender, self.slow, self.fault = None, None, queue.SimpleQueue()

    def supply(self, host, first):
        def samples(part, position):
            if part["lane"].start == 0:
                self.sender = host
                with suppress(queue.Empty):
                    raise self.fault.get_nowait()
            due = self.began + (position // FRAME + 1) / FRAMES_A_SECOND
            time.sleep(max(due - time.monotonic(), 3 / FRAMES_A_SECOND if host == self.slow else 0))
            return SAMPLES[position:][:FRAME, part["lane"]] if position < self.end else None

        cluster = retune.Cluster(self.bed.folder / "feed.toml")
        return Call(cluster.supply, "x", samples, first=[{"lane": it} for it in first], host=host)

    def end_soon(self):
        self.end = int((time.monotonic() - self.began + 1) * FRAMES_A_SECOND) * FRAME


def test_a_slice_leaves_a_slow_supplier_and_then_a_broken_one(bed):
    cluster = bed.start(4, credentials=True)
    cluster.submit(bed.copying(FRAME, LANES), tune=False)
    reader, digitisers = Reader(cluster, expected=SAMPLES), Digitisers(bed)
    firsts = [[range(2)], [range(2, 4)], [range(4, 6)], []]
    calls = [digitisers.supply(f"n{index}", first) for index, first in enumerate(firsts)]
    comes_within(lambda: reader.tokens > 0, 20)

    digitisers.slow = slow = digitisers.sender
    comes_within(lambda: digitisers.sender != slow and cluster.status()["run"]["moved_slices"] > 0, 30)
    digitisers.slow = None
    comes_within(lambda: "supplied from" in bed.run("status").stdout, 20)

    digitisers.fault.put(OSError("the cable is out"))
    comes_within(lambda: any(call.error for call in calls), 30)
    digitisers.end_soon()
    bed.assert_gets(reader, digitisers.end, 60)
    assert all(call.ends_within(30) for call in calls)
    assert [str(call.error) for call in calls if call.error] == ["the cable is out"]
    assert reader.tokens == digitisers.end


def test_an_offer_that_does_not_fit_is_refused(bed):
    cluster = bed.start(2)
    cluster.submit(bed.copying(FRAME, LANES), tune=False)
    cluster.source("x", range(4))
    for offer, error, words in [
        ({"first": [{"lane": range(2, 6)}]}, retune.ClusterError, "already has a source for 0..4"),
        (
            {"first": [{"lane": range(4, 6)}], "reach": [{"lane": range(5)}]},
            retune.ClusterError,
            "beyond its reach",
        ),
        ({"reach": [{"lane": range(1)}] * 65}, retune.ClusterError, "at most 64"),
        ({"first": [{"antenna": range(2)}]}, ValueError, "antenna"),
    ]:
        with pytest.raises(error, match=words):
            cluster.supply("x", lambda part, position: None, **offer)
    assert len(cluster.status()["run"]["sources"]) == 1
