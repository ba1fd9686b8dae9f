"""The limit outlasts the nodes that it was set for. Input that then fills the disks must leave room for the floor to rise."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.cluster import COMMAND
from retune.language import Read, State, Write, i64, stage

LANES = 4096
TIMEOUT = 60
FULL = 0.893 * 2**24
"""The journal and the headroom leave 90.1% of a disk to input far from the floor, and a block takes 0.8%."""


@stage(independent="lane")
def accumulate(x: Read(i64["lane"]), y: Write(i64["lane"]), total: State(i64["lane"])):
    total += x[0]
    y[0] = total


@stage
def negate(x: Read(i64[...]), y: Write(i64[...])):
    y[0] = -x[0]


@pytest.fixture
def cluster(tmp_path):
    with retune.LocalCluster(6, tmp_path / "cluster", cores=1, memory="256MiB", disk="16MiB") as cluster:
        yield cluster


@pytest.fixture
def pool(cluster):
    """Stopping the run frees any thread that is stuck in it."""
    with ThreadPoolExecutor() as pool:
        yield pool
        cluster.stop(discard_unread=True)


def submit(cluster, operation):
    """Starts a program of one stage, and returns more input for it than the disks hold."""
    program = retune.Program(frame=4)
    program.output("y", operation(program.input("x", f"i64[lane={LANES}]")))
    cluster.submit(program, tune=False)
    return np.random.default_rng(0).integers(-(2**60), 2**60, (2000, LANES))


def wait_until(what, condition):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.1)


def shrink_to_two_nodes(cluster):
    """Returns the limit that six nodes had."""
    wait_until("the limit to count on six nodes", lambda: cluster.status()["run"]["limit"] > 700)
    limit = cluster.status()["run"]["limit"]
    nodes = [f"node{index}" for index in range(4)]
    subprocess.run([*COMMAND, "-c", cluster.file, "drain", *nodes], check=True, timeout=TIMEOUT)
    return limit


def wait_until_full(cluster, limit):
    def stored():
        return [node["stored_bytes"] for node in cluster.status()["nodes"] if node["state"] == "up"]

    def are_full():
        """Whether both have stopped taking blocks, for longer than a sender shuns a node that refused one."""
        before = stored()
        if len(before) != 2 or min(before) < FULL:
            return False
        time.sleep(4)
        return stored() == before

    wait_until("the last two nodes to fill up", are_full)
    run = cluster.status()["run"]
    assert all(source["acknowledged"] < limit for source in run["sources"]), "there was room for all"


def test_there_is_still_room_for_a_snapshot(cluster, pool):
    x = submit(cluster, accumulate)
    source = cluster.source("x")
    limit = shrink_to_two_nodes(cluster)
    pool.submit(lambda: (source.send(x), source.close()))
    wait_until_full(cluster, limit)
    output = pool.submit(cluster.read("y").all)
    np.testing.assert_array_equal(output.result(TIMEOUT), x.cumsum(axis=0))


def test_there_is_still_room_for_a_source_that_lags(cluster, pool):
    def feed(source, lanes):
        with source:
            source.send(np.ascontiguousarray(x[:, lanes]))
            source.close()

    x = submit(cluster, negate)
    wide, narrow = range(3072), range(3072, LANES)
    early, late = cluster.source("x", wide), cluster.source("x", narrow)
    limit = shrink_to_two_nodes(cluster)
    pool.submit(feed, early, wide)
    wait_until_full(cluster, limit)
    pool.submit(feed, late, narrow)
    output = pool.submit(cluster.read("y").all)
    np.testing.assert_array_equal(output.result(TIMEOUT), -x)


def test_the_smallest_disks_that_are_accepted_are_enough(tmp_path):
    program = retune.Program(frame=32)
    program.output("y", accumulate(program.input("x", f"i64[lane={LANES}]")))
    x = np.random.default_rng(0).integers(-(2**60), 2**60, (32 * 100, LANES))
    # A frame takes 1 MiB, and the floor moves by 16 frames.
    for mebibytes in range(14, 32, 2):
        disk = f"{mebibytes}MiB"
        with retune.LocalCluster(3, tmp_path / disk, cores=1, memory="256MiB", disk=disk) as cluster:
            try:
                cluster.submit(program)
            except retune.ClusterError as error:
                assert "disks are too small" in str(error)
                continue
            with ThreadPoolExecutor() as pool:
                pool.submit(cluster.feed, "x", x, close=True)
                try:
                    y = pool.submit(cluster.read("y").all).result(TIMEOUT)
                finally:
                    cluster.stop(discard_unread=True)
            return np.testing.assert_array_equal(y, x.cumsum(axis=0))
    pytest.fail("no size was accepted")
