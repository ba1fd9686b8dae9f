"""`fill_after` puts no zeros in the place of a source that is there."""

import time

import numpy as np
from cuttable_link import CuttableLink, way_of_nodes
from testbed import HANG_SECONDS, Call, require

import retune


def test_a_source_that_waits_for_the_controller_is_not_filled(bed):
    detours = way_of_nodes(bed)
    cluster, ones = bed.start(3), np.ones((64, 4), np.float32)
    cluster.submit(bed.copying(64, 8), fill_after=2)
    link = CuttableLink(bed.port)
    other = cluster.source("x", range(4, 8))

    def feed_and_leave():
        with retune.Cluster(link.copy_of(bed.file)).source("x", range(4)) as source:
            source.send(ones)
            source.flush()
            # Or a node would carry its link to the controller.
            detours.refuse_new_connections()
            link.cut()
            bed.keep_feeding(ones, 10, source=other)

    leaving = Call(feed_and_leave)
    assert not leaving.ends_within(8), leaving.error
    require(other.position > 64, "the other source to be ahead")
    link.heal()
    assert leaving.ends_within(HANG_SECONDS) and not leaving.error
    assert not cluster.status()["run"]["filled"]


def test_a_source_that_gathers_a_long_frame_is_not_filled(bed):
    cluster, ones = bed.start(3), np.ones((23, 2), np.float32)
    cluster.submit(bed.copying(1000, 4), fill_after=0.5)
    gathering, flushing = cluster.source("x", range(2)), cluster.source("x", range(2, 4))
    for _ in range(240):
        gathering.send(ones)
        flushing.send(ones)
        flushing.flush()
        time.sleep(0.05)
    gathering.flush()
    assert not cluster.status()["run"]["filled"]


def test_a_process_that_is_cut_off_opens_its_next_source_before_it_is_filled(bed):
    cluster, ones = bed.start(3), np.ones((64, 4), np.float32)
    cluster.submit(bed.copying(64, 8), fill_after=5)
    link = CuttableLink(bed.port)
    behind_link = retune.Cluster(link.copy_of(bed.file))
    with behind_link.source("x", range(4)) as source:
        bed.keep_feeding(ones, 10, source=cluster.source("x", range(4, 8)))
        source.send(ones)
        link.cut()
    with behind_link.source("x", range(4)) as source:
        source.send(ones)
    assert not cluster.status()["run"]["filled"]
