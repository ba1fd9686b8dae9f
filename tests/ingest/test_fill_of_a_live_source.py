"""`fill_after` is for a source that "has trailed another for that long with nothing on its way"."""

import time

import numpy as np
import pytest

import retune
from testbed import Call, Reader, eventually, require
from witness import assert_in_time
from two_leaders import SlowLink

FRAME = 1024


def send_by_the_clock(source, seconds):
    began = time.monotonic()
    for frame in range(20 * seconds):
        time.sleep(max(began + frame / 20 - time.monotonic(), 0))
        source.send(np.ones((FRAME, 2), np.float32))
    source.flush()


def cut_one_source_from_the_controller(bed, **options):
    """Both sources go on storing their frames on the nodes, in step."""
    cluster = bed.start(3)
    cluster.submit(bed.copying(frame=FRAME, lanes=4), fixed_tables=True, **options)
    link = SlowLink(bed.port)
    bed.write_cluster_file(bed.folder / "remote.toml", link.port)
    near, far = cluster.source("x", range(2)), retune.Cluster(bed.folder / "remote.toml").source("x", range(2, 4))
    began = time.monotonic()
    sending = [Call(send_by_the_clock, source, 10) for source in (near, far)]
    reader = Reader(cluster, expected=np.ones((200 * FRAME, 4), np.float32))
    require(eventually(lambda: reader.tokens > 20 * FRAME, 5), "output to flow")

    link.flowing.clear()
    before = far.acknowledged
    time.sleep(1.5)
    require(far.acknowledged > before + 20 * FRAME, "the source to keep up without the controller")
    time.sleep(3.5)
    link.flowing.set()

    require(all(call.ends_within(20) for call in sending), "the sources to finish")
    filled = cluster.status()["run"]["filled"]
    story = f"a source that kept up was told `{sending[1].error}`; zeros: {filled}"
    assert_in_time(not filled and not sending[1].error, story, (began, time.monotonic()))
    bed.wait(lambda: reader.tokens == 200 * FRAME, 10, "the rest of the output")
    assert reader.is_exact
    bed.assert_no_wait_was_long()


@pytest.mark.timed(anywhere=True)
def test_a_source_that_keeps_up_is_not_filled(bed):
    cut_one_source_from_the_controller(bed, fill_after=2)


@pytest.mark.timed(anywhere=True)
def test_control_without_fill_after_the_cut_costs_nothing(bed):
    cut_one_source_from_the_controller(bed)
