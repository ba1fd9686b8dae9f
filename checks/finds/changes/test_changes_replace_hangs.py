"""The controller's link is slow: every message to or from a node takes 150 ms. The stream flows, and all nodes stay up."""

import time

import numpy as np
import pytest
from changes_kit import FRAME, program
from control_plane import Proxy
from testbed import Call, Reader, eventually, require


def change(bed, verb, delay):
    proxy, spawn = Proxy(bed, bed.port), bed.spawn
    detour = ["--controller", f"127.0.0.1:{proxy.port}"]
    bed.spawn = lambda name, command, shim=None: spawn(name, command + detour * ("node" in command), shim)
    cluster, gain = bed.start(3), program(bed, "gain", 'kind = "gain"', "f32[lane=4]")
    cluster.submit(gain)
    bed.keep_feeding(np.ones((FRAME, 4), np.float32), times_a_second=10)
    reader = Reader(cluster)
    require(eventually(lambda: reader.tokens > 10 * FRAME, 15), "output to flow")
    proxy.delay = delay
    time.sleep(2)

    before, call = reader.tokens, Call(getattr(cluster, verb), gain, "scan2", at=10**9)
    assert call.ends_within(45), (
        f"{verb} is neither carried out nor refused after 45 s; "
        f"{bed.nodes_that_are('up')} are up, and {reader.tokens - before} tokens came meanwhile"
    )
    assert call.error is None or call.refused, call.error


@pytest.mark.open_bug("C81")
def test_replace_returns_although_the_leader_has_a_slow_link(bed):
    change(bed, "replace", delay=0.15)


def test_control_add_returns_although_the_leader_has_a_slow_link(bed):
    change(bed, "add", delay=0.15)


def test_control_replace_returns_with_no_slow_link(bed):
    change(bed, "replace", delay=0)
