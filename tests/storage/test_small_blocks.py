"""Small blocks take whole pages of disk, so there is room for far fewer bytes of them."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.language import Read, Write, i32, stage


@stage
def negate(x: Read(i32[...]), y: Write(i32[...])):
    y[0] = -x[0]


@pytest.fixture
def cluster(tmp_path):
    with retune.LocalCluster(2, tmp_path / "cluster", cores=1, memory="256MiB", disk="4MiB") as cluster:
        yield cluster


def submit(cluster, channels):
    program = retune.Program(frame=16)
    program.output("y", negate(program.input("x", f"i32[channel={channels}]")))
    cluster.submit(program)


def test_a_source_of_tiny_blocks_that_runs_ahead_leaves_room_for_the_other(cluster):
    # The first source alone writes 1,000 blocks of 64 bytes, whose pages would more than fill each disk.
    x = np.arange(32_000, dtype=np.int32).reshape(-1, 2)
    submit(cluster, channels=2)

    def feed(channel):
        with cluster.source("x", range(channel, channel + 1)) as source:
            source.send(np.ascontiguousarray(x[:, channel : channel + 1]))
            source.close()

    def is_held():
        run = cluster.status()["run"]
        return any(source["acknowledged"] >= run["limit"] > 0 for source in run["sources"])

    with ThreadPoolExecutor() as pool:
        first, deadline = pool.submit(feed, 0), time.monotonic() + 60
        while not (was_held := is_held()) and time.monotonic() < deadline:
            time.sleep(0.1)
        if not was_held:
            cluster.stop(discard_unread=True)
            pytest.fail("the first source never reached the limit")
        second = pool.submit(feed, 1)
        np.testing.assert_array_equal(cluster.read("y").all(), -x)
        first.result(), second.result()


def test_a_source_whose_blocks_could_never_fit_is_refused(cluster):
    submit(cluster, channels=512)
    sources = []
    with pytest.raises(retune.Error, match="fewer and wider sources"):
        for channel in range(512):
            sources.append(cluster.source("x", range(channel, channel + 1)))
    assert len(sources) > 1
