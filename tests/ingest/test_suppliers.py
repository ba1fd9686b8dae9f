"""The cluster has each slice sent by a supplier that keeps up, and the stream stays exact through every move."""

import threading
import time

import pytest
from testbed import Call, Reader, comes_within, noise

import retune

FRAME, LANES, FRAMES_A_SECOND = 256, 6, 40
SAMPLES = noise(FRAME * FRAMES_A_SECOND * 120, LANES)


class Digitisers:
    """Gives every supplier the same samples, by the clock, until `end`."""

    def __init__(self, bed, tokens=SAMPLES, frames_a_second=FRAMES_A_SECOND):
        self.bed, self.tokens, self.rate = bed, tokens, frames_a_second
        self.began, self.end = time.monotonic(), len(tokens)
        # Who last asked for the first slice, who is slow, and what a host calls with each slice that it asks for.
        self.sender, self.slow, self.faults = None, None, {}

    def supply(self, host, first):
        def samples(part, position):
            if part["lane"].start == 0:
                self.sender = host
            self.faults.get(host, id)(part)
            due = self.began + (position // FRAME + 1) / self.rate
            time.sleep(max(due - time.monotonic(), 3 / self.rate if host == self.slow else 0))
            return self.tokens[position:][:FRAME, part["lane"]] if position < self.end else None

        cluster = retune.Cluster(self.bed.folder / "feed.toml")
        return Call(cluster.supply, "x", samples, first=[{"lane": it} for it in first], host=host)

    def end_soon(self):
        self.end = int((time.monotonic() - self.began + 1) * self.rate) * FRAME


def cable_out(part):
    raise OSError("the cable is out")


def start_stream(bed, firsts, tokens=SAMPLES, **pace):
    cluster = bed.start(4, credentials=True)
    cluster.submit(bed.copying(FRAME, tokens.shape[1]), tune=False)
    reader, digitisers = Reader(cluster, expected=tokens), Digitisers(bed, tokens, **pace)
    calls = [digitisers.supply(f"n{index}", first) for index, first in enumerate(firsts)]
    comes_within(lambda: reader.tokens > 0, 20)
    return reader, digitisers, calls


def test_a_slice_leaves_a_slow_supplier_and_then_a_broken_one(bed):
    reader, digitisers, calls = start_stream(bed, [[range(2)], [range(2, 4)], [range(4, 6)], []])
    cluster = bed.cluster

    digitisers.slow = slow = digitisers.sender
    comes_within(lambda: digitisers.sender != slow and cluster.status()["run"]["moved_slices"] > 0, 30)
    digitisers.slow = None
    comes_within(lambda: "supplied from" in bed.run("status").stdout, 20)

    digitisers.faults[digitisers.sender] = cable_out
    comes_within(lambda: any(call.error for call in calls), 30)
    digitisers.end_soon()
    bed.assert_gets(reader, digitisers.end, 60)
    assert all(call.ends_within(30) for call in calls)
    assert [str(call.error) for call in calls if call.error] == ["the cable is out"]
    assert reader.tokens == digitisers.end


def test_a_blocked_supplier_is_relieved_although_none_is_idle(bed):
    reader, digitisers, calls = start_stream(bed, [[range(2)], [range(2, 4)], [range(4, 6)]])
    blocked = []
    digitisers.faults[digitisers.sender] = lambda part: blocked.append(part) or bed.closing.wait()
    comes_within(lambda: blocked, 20)
    # The stream must not end yet, since that would leave the others idle.
    bed.assert_gets(reader, int((time.monotonic() - digitisers.began + 1) * FRAMES_A_SECOND) * FRAME, 60)
    digitisers.end_soon()
    bed.assert_gets(reader, digitisers.end, 90)
    assert not any(call.error for call in calls)


def test_the_last_supplier_takes_more_slices_than_it_could_name(bed):
    firsts = [[range(lane, lane + 1) for lane in lanes] for lanes in (range(33), range(33, 66))]
    reader, digitisers, (broken, last) = start_stream(bed, firsts, noise(FRAME * 400, 66), frames_a_second=2)
    digitisers.faults["n0"] = cable_out
    comes_within(lambda: broken.error, 30)

    def sent():
        return [len(it["sources"]) for it in bed.cluster.status()["run"]["suppliers"]]

    comes_within(lambda: last.error or 66 in sent(), 30)
    assert not last.error
    digitisers.end_soon()
    bed.assert_gets(reader, digitisers.end, 90)


def test_a_slice_that_no_supplier_can_get_ends_none_that_has_others(bed, caplog):
    reader, digitisers, (call,) = start_stream(bed, [[range(2), range(2, 6)]])
    digitisers.faults["n0"] = lambda part: part["lane"].start == 0 and cable_out(part)
    comes_within(lambda: call.error or caplog.text.count("the other slices go on") >= 2, 30)
    assert not call.error and "the cable is out" in caplog.text
    digitisers.faults.clear()
    digitisers.end_soon()
    bed.assert_gets(reader, digitisers.end, 90)


def test_a_filled_slice_is_sent_again_once_it_has_samples(bed):
    cluster = bed.start(4, credentials=True)
    cluster.submit(bed.copying(FRAME, LANES), tune=False, fill_after=0.5)
    digitisers, is_mended, got = Digitisers(bed), threading.Event(), []
    digitisers.faults["n0"] = lambda part: part["lane"].start == 0 and is_mended.wait()
    call = digitisers.supply("n0", [range(2), range(2, 6)])
    bed.in_background(lambda: [got.append(array[-1, 0]) for array in cluster.read("out")])
    comes_within(lambda: got, 20)
    assert not any(got)
    is_mended.set()
    comes_within(lambda: call.error or got[-1], 30)
    assert not call.error


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
def test_a_supplier_that_is_ended_gives_up_a_slice_whose_thread_waits(bed):
    reader, digitisers, (ended,) = start_stream(bed, [[range(2), range(2, 6)]])
    is_waiting = threading.Event()

    def fault(part):
        if part["lane"].start == 0:
            is_waiting.set()
            bed.closing.wait()
        elif is_waiting.is_set():
            raise SystemExit

    digitisers.faults["n0"] = fault
    comes_within(lambda: ended.ends_within(0), 20)
    digitisers.supply("n1", [])
    digitisers.end_soon()
    bed.assert_gets(reader, digitisers.end, 90)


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
