"""A backlog may fill the disks as far as leaves room to restore the copies of a lost node."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.language import Read, Write, i8, stage

NODES, DISK, WIDTH = 12, 24 << 20, 64


@stage
def same(x: Read(i8[...]), y: Write(i8[...])):
    y[0] = x[0]


def wait_for(cluster, what, holds):
    deadline = time.monotonic() + 120
    while not holds(status := cluster.status()):
        if time.monotonic() > deadline:
            cluster.stop(discard_unread=True)
            pytest.fail(f"{what}: {status}")
        time.sleep(0.1)
    return status


# The blocks are small here, so the journal takes two of the 38.7 points that the window has.
@pytest.mark.parametrize("loudness, least", [(128, 0.364), (32, 0.455)])
def test_a_withheld_source_catches_up_and_a_node_is_restored_on_full_disks(tmp_path, loudness, least):
    tokens = int(0.62 * NODES * DISK / WIDTH)
    x = np.random.default_rng().integers(-loudness, loudness, (tokens, WIDTH), dtype=np.int8)
    with retune.LocalCluster(
        NODES, tmp_path / "cluster", cores=1, memory="256MiB", disk=str(DISK)
    ) as cluster:
        program = retune.Program(frame=4096)
        program.output("y", same(program.input("x", f"i8[channel={WIDTH}]")))
        cluster.submit(program)
        early, late = (cluster.source("x", range(*ends)) for ends in [(0, 48), (48, WIDTH)])

        def feed(source, channels):
            with source:
                source.send(np.ascontiguousarray(x[:, channels]))
                source.close()

        def held(count):
            def holds(status):
                run = status["run"]
                at_limit = sum(source["acknowledged"] >= run["limit"] for source in run["sources"])
                return (
                    at_limit == count
                    and run["limit"] * WIDTH >= (least if count == 2 else 0.364) * NODES * DISK
                )

            return holds

        with ThreadPoolExecutor() as pool:
            feeds = [pool.submit(feed, early, slice(0, 48))]
            status = wait_for(cluster, "the first source never filled the disks", held(1))
            print(f"with one source withheld: {status['run']['limit'] * WIDTH / (NODES * DISK):.1%}")
            feeds.append(pool.submit(feed, late, slice(48, WIDTH)))
            status = wait_for(cluster, "the withheld source never caught up", held(2))
            print(f"with both: {status['run']['limit'] * WIDTH / (NODES * DISK):.1%}")

            os.kill(status["nodes"][0]["pid"], signal.SIGKILL)
            wait_for(cluster, "the lost copies were never missed", lambda it: it["single_copies"] > 0)
            wait_for(cluster, "the lost copies were never restored", lambda it: it["single_copies"] == 0)
            np.testing.assert_array_equal(cluster.read("y").all(), x)
            for done in feeds:
                done.result()
