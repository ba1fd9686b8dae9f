"""Zeros that never come for a source that has gone, and zeros that come for one that has not."""

import contextlib
import time

import numpy as np
import pytest
from record_kit import copying, counting, does
from testbed import Reader, eventually

import retune


def read_after_a_source_stops(bed, at):
    """Frames have 1,000 tokens. One slice is fed 5,900 and closed. The other's source stops `at`. Gives what is wrong."""
    cluster = bed.start(3)
    cluster.submit(copying(bed.folder, frame=1000), fill_after=1)
    np.save(bed.folder / "short.npy", counting(0, at))
    np.save(bed.folder / "whole.npy", counting(0, 5900))
    does(bed, "feed x --slice lane=2..4 --from short.npy")
    does(bed, "feed x --slice lane=0..2 --from whole.npy --close")
    reader = Reader(cluster)
    if not reader.call.ends_within(25) or reader.tokens != 5900:
        return f"{reader.tokens} of 5900 tokens have come, and no end: {cluster.status()['waiting_for']}"


@pytest.mark.open_bug("C83")
def test_a_source_that_goes_in_the_last_frame_is_filled(bed):
    assert not read_after_a_source_stops(bed, 5100)


def test_control_a_source_that_goes_in_the_frame_before(bed):
    assert not read_after_a_source_stops(bed, 4900)


@pytest.mark.open_bug("C83")
def test_a_fill_of_every_slice_lets_output_reach_the_longest(bed):
    assert read_after_filling(bed, "") == 9000


def test_control_a_fill_of_the_short_slice(bed):
    assert read_after_filling(bed, "--slice lane=2..4") == 9000


def read_after_filling(bed, slice):
    cluster = bed.start(3)
    cluster.submit(copying(bed.folder, frame=1000))
    for lanes, count in ("0..2", 9000), ("2..4", 2000):
        np.save(bed.folder / "a.npy", counting(0, count))
        does(bed, f"feed x --slice lane={lanes} --from a.npy")
    does(bed, f"fill x {slice}")
    reader = Reader(cluster)
    eventually(lambda: reader.tokens >= 9000, 15)
    return reader.tokens


def zeros_for_a_steady_source(bed, fill_after):
    """Two Python sources get the same tokens every 50 ms. One flushes each time, and the other leaves that to retune."""
    cluster = bed.start(3)
    cluster.submit(copying(bed.folder, frame=1000), fill_after=fill_after)
    plain, flushing = cluster.source("x", range(2)), cluster.source("x", range(2, 4))
    with contextlib.suppress(retune.ClusterError):
        for first in range(0, 23 * 240, 23):
            plain.send(counting(first, first + 23)[:, :2])
            flushing.send(counting(first, first + 23)[:, 2:])
            flushing.flush()
            time.sleep(0.05)
    return cluster.status()["run"]["filled"]


def test_a_python_source_that_sends_all_the_time_is_not_filled(bed):
    assert not zeros_for_a_steady_source(bed, 0.5)


def test_control_with_a_fill_after_of_three_seconds(bed):
    assert not zeros_for_a_steady_source(bed, 3)
