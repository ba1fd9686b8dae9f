"""Zeros that never come for a source that has gone, and zeros that come for one that has not."""

import contextlib
import time

from record_kit import copying, counting

import retune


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
