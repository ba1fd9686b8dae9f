"""The source loses its link to the controller. It still reaches the nodes, and so does the reader. There are no tables."""

import time

import pytest
from changes_kit import FRAME, numbered, program
from control_plane import through_proxy
from testbed import Reader, eventually, require

import retune


def go_on(bed, harm):
    cluster = bed.start(3)
    cluster.submit(program(bed, "copy"))
    proxy, file = through_proxy(bed)
    source = retune.Cluster(file).source("x")
    bed.keep_feeding(numbered(FRAME), times_a_second=100, source=source)
    reader = Reader(cluster)
    require(eventually(lambda: reader.tokens > 300 * FRAME, 20), "output to flow")
    harm(proxy)
    before = source.acknowledged
    time.sleep(12)
    due = source.acknowledged
    require(due > before + 800 * FRAME, "the nodes to go on acknowledging")
    assert eventually(lambda: reader.tokens >= due, 25), (
        f"output stands at {reader.tokens}, and {source.acknowledged} are acknowledged; status waits for {bed.waiting_for()}"
    )


@pytest.mark.open_bug("C76")
def test_output_goes_on_while_the_source_is_cut_off_from_the_leader(bed):
    go_on(bed, lambda proxy: proxy.cut())


def test_control_output_goes_on_while_the_leader_is_dead(bed):
    go_on(bed, lambda _: bed.processes["controller"].kill())
