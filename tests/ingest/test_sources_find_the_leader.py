"""A source that is healthy is not replaced by zeros because it finds a new leader a moment after another source."""

import signal
import time

import numpy as np
import pytest

import retune
from control_plane import through_proxy
from cuttable_link import way_of_nodes
from testbed import Call, Reader, eventually, require
from witness import assert_in_time

FRAME = 256


def restart_the_controller(bed, *, lateness):
    """Two sources send all the time, and `fill_after` is 1 s. The controller restarts, and one source reaches it
    `lateness` seconds after the other. A new leader is meant to allow three."""
    detours = way_of_nodes(bed)
    cluster = bed.start(3)
    cluster.submit(bed.copying(FRAME, lanes=2), fill_after=1)
    proxy, remote = through_proxy(bed)
    sources = [cluster.source("x", range(0, 1)), retune.Cluster(remote).source("x", range(1, 2))]
    began = time.monotonic()

    def feed(source):
        while not bed.closing.wait(max(0, began + source.position / FRAME / 10 - time.monotonic())):
            source.send(np.ones((FRAME, 1), np.float32))

    feeds, reader = [Call(feed, source) for source in sources], Reader(cluster)
    require(eventually(lambda: reader.tokens > 20 * FRAME, 15), "output to flow")
    require(not cluster.status()["run"]["filled"], "no zeros so far")

    killed = time.monotonic()
    bed.signal(["controller"], signal.SIGKILL)
    bed.processes["controller"].wait()
    proxy.cut()
    # The nodes find it again, but carry no source's link.
    detours.refuse_new_connections(after=len(bed.names))
    bed.spawn("controller", bed.command("controller", "--dir", bed.folder / "data/controller"))
    cluster.status()
    time.sleep(lateness)
    proxy.heal()
    detours.heal()
    time.sleep(4)
    filled = cluster.status()["run"]["filled"]
    story = f"zeros: {filled}; the source was told: {feeds[1].error}"
    assert_in_time(not filled and not feeds[1].error, story, (killed, time.monotonic()))


@pytest.mark.timed(anywhere=True)
def test_a_source_has_three_seconds_to_find_a_new_leader(bed):
    restart_the_controller(bed, lateness=1.8)


@pytest.mark.timed(anywhere=True)
def test_control_a_source_that_finds_the_new_leader_at_once_is_not_filled(bed):
    restart_the_controller(bed, lateness=0)
