"""A source that cannot go on says so, and can be watched meanwhile."""

import logging
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.language import Read, Write, i32, stage


@stage
def negate(x: Read(i32[...]), y: Write(i32[...])):
    y[0] = -x[0]


def program():
    built = retune.Program(frame=256)
    built.output("y", negate(built.input("x", "i32[channel=1024]")))
    return built


def tokens(first, count):
    return np.broadcast_to(np.arange(first, first + count, dtype=np.int32)[:, None], (count, 1024))


def test_a_blocked_send_times_out_says_why_and_can_go_on(tmp_path, caplog):
    with retune.LocalCluster(2, tmp_path, cores=1, memory="1GiB", disk="32MiB") as cluster:
        cluster.submit(program())
        source, total = cluster.source("x"), 80_000
        with pytest.raises(retune.Blocked, match="needs room"):
            source.send(tokens(0, total), timeout=1)
        assert source.acknowledged < source.position < total

        with ThreadPoolExecutor() as pool, caplog.at_level(logging.WARNING, "retune"):
            sending = pool.submit(source.send, tokens(source.position, total - source.position))
            sending.add_done_callback(lambda _: source.close())
            while "the subscription `default` to confirm" not in caplog.text:
                assert source.acknowledged <= source.position and not sending.done()
                time.sleep(0.05)
            with pytest.raises(TimeoutError):
                source.wait(total, timeout=0.1)
            waiting = pool.submit(source.wait, total)
            first = 0
            for block in cluster.read("y"):
                np.testing.assert_array_equal(block, -tokens(first, len(block)))
                first += len(block)
            assert first == waiting.result() == total


def test_part_of_a_frame_is_acknowledged_without_a_flush(cluster):
    cluster.submit(program())
    source = cluster.source("x")
    for count in [10, 20]:
        source.send(tokens(source.position, 10))
        assert source.wait(count, timeout=60) == count


def test_the_tuner_can_be_paused_and_released(cluster):
    cluster.submit(program())
    cluster.pause_tuner()
    assert not cluster.status()["run"]["tuning"]
    cluster.release_tuner()
    assert cluster.status()["run"]["tuning"]


def test_a_best_effort_reader_lists_what_it_missed(cluster):
    cluster.submit(program())
    cluster.read("y", subscription="guest", best_effort=True)
    cluster.feed("x", tokens(0, 1024), close=True)
    assert len(cluster.read("y").all()) == 1024
    while cluster.status()["run"]["floor"] < 1024:
        time.sleep(0.05)
    guest = cluster.read("y", subscription="guest", best_effort=True)
    assert list(guest) == [] and guest.missed == [range(1024)]
