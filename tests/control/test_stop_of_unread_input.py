"""A plain `stop` refuses while finished output is unread, and "output counts as finished once its input is stored"."""

import time

import pytest

import retune
from testbed import Call, noise
from two_leaders import SlowLink


def stop_after_input(bed, *, is_cut):
    cluster = bed.start(3)
    cluster.submit(bed.copying(frame=1024, lanes=4), fixed_tables=True)
    link = SlowLink(bed.port)
    bed.write_cluster_file(bed.folder / "remote.toml", link.port)
    source = retune.Cluster(bed.folder / "remote.toml").source("x")
    if is_cut:
        link.flowing.clear()
    source.send(noise(100 * 1024, 4))
    source.wait(100 * 1024, timeout=10)
    time.sleep(5)
    stop = Call(cluster.stop)
    stop.ends_within(20)
    assert cluster.status()["run"], f"`stop` discarded {source.acknowledged} tokens that had been acknowledged 5 s before, and that nobody had read"


def test_stop_spares_input_from_a_source_that_cannot_reach_the_controller(bed):
    stop_after_input(bed, is_cut=True)


def test_control_stop_spares_input_from_a_source_that_can(bed):
    stop_after_input(bed, is_cut=False)
