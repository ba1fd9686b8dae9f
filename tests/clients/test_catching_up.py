"""Commands tell the truth while a reader is still working through a backlog."""

import threading
import time

import numpy as np
import pytest

import retune
from retune.language import Read, State, Write, f32, sin, stage

FRAME = 256
# Minutes of work, of which the tests wait only for the first outputs.
SAMPLES = np.zeros((4000 * FRAME, 8), np.float32)


@stage(independent="lane")
def slow(x: Read(f32["lane"]), y: Write(f32["lane"]), total: State(f32["lane"])):
    value = x[0]
    for _ in range(5000):
        value = sin(value) + 1
    total += value
    y[0] = total


def read_in_background(consumer):
    """Returns an event that is set by the first output."""
    has_output = threading.Event()

    def read():
        with pytest.raises(retune.Error):
            for _ in consumer:
                has_output.set()

    threading.Thread(target=read, daemon=True).start()
    return has_output


@pytest.fixture
def unread_backlog(cluster):
    program = retune.Program(frame=FRAME)
    program.output("y", slow(program.input("x", "f32[lane=8]")))
    cluster.submit(program, tune=False)
    cluster.feed("x", SAMPLES, close=True)
    yield cluster
    cluster.stop(discard_unread=True)


@pytest.fixture
def backlog(unread_backlog):
    assert read_in_background(unread_backlog.read("y")).wait(60)
    return unread_backlog


def test_stop_spares_an_ended_stream_whose_reader_keeps_up(backlog):
    for _ in range(10):
        with pytest.raises(retune.ClusterError, match="discard_unread"):
            backlog.stop()


def test_a_reader_that_waits_at_the_end_of_the_backlog_does_not_put_a_switch_off(backlog):
    read_in_background(backlog.read("y", subscription="last", start=len(SAMPLES) - 1))
    time.sleep(1)
    backlog.switch("unfused")
    run = backlog.status()["run"]
    assert run["floor"] < len(SAMPLES) / 4, "there was no backlog"
    assert run["plans"][-1]["cut"] < len(SAMPLES) / 2


def test_nor_does_one_that_was_there_before_any_output_hide_the_backlog(unread_backlog):
    cluster = unread_backlog
    first = cluster.read("y")
    read_in_background(cluster.read("y", subscription="last", start=len(SAMPLES) - 1))
    assert read_in_background(first).wait(60)
    cluster.switch("unfused")
    run = cluster.status()["run"]
    assert run["backlog_bytes"] > SAMPLES.nbytes / 2
    assert run["plans"][-1]["cut"] < len(SAMPLES) / 2
