"""A cluster, driven from Python."""

import _thread
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.language import Read, State, Table, Write, f32, i32, i64, stage


@stage
def weigh(x: Read(f32[...]), weights: Table(f32[...]), y: Write(f32[...])):
    y[0] = x[0] * weights


@stage
def share(x: Read(i32[...]), y: Write(i32[...])):
    y[0] = 1000 // x[0]


@stage
def count(x: Read(i32[...]), y: Write(i64[...]), total: State(i64[...])):
    total += x[0]
    y[0] = total


def alone(kind, token, **arguments):
    program = retune.Program(frame=256)
    program.output("y", kind(program.input("x", token), **arguments))
    return program


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.status()["nodes"] if node["state"] == "up"}


def test_a_fault_halts_the_program_keeps_its_input_and_takes_no_node_down(cluster):
    x, before = np.ones((10_000, 8), np.int32), pids(cluster)
    x[9_990, 5] = 0
    cluster.submit(alone(share, "i32[channel=8]"))
    cluster.feed("x", x)
    stored = cluster.status()["run"]["ingested"]
    with pytest.raises(retune.StageFault, match="line 22: division by zero") as caught:
        cluster.source("x").close()
        for block in cluster.read("y"):
            assert (block == 1000).all()
    assert (caught.value.stage, caught.value.position) == ("share", 9_990)

    status = cluster.status()
    assert status["state"] == "halted"
    assert status["run"]["floor"] <= 9_990 and status["run"]["ingested"] >= stored
    assert sum(node["stored_bytes"] for node in status["nodes"]) >= 2 * x[status["run"]["floor"] :].nbytes
    assert pids(cluster) == before and len(before) == 4

    # The same processes then take a stage that they have never seen.
    cluster.stop(discard_unread=True)
    cluster.submit(alone(count, "i32[channel=8]"))
    cluster.feed("x", x, close=True)
    np.testing.assert_array_equal(cluster.read("y").all(), x.cumsum(axis=0))
    assert pids(cluster) == before


def test_a_table_changes_at_its_position(cluster):
    cluster.submit(alone(weigh, "f32[channel=4]", weights=np.ones(4)), lead=0.2)
    at = cluster.set_table("weigh.weights", [1, 2, 3, 4])
    cluster.feed("x", np.ones((at + 1000, 4)), close=True)
    y = cluster.read("y").all()
    assert (y[:at] == 1).all() and (y[at:] == [1, 2, 3, 4]).all() and len(y) == at + 1000
    with pytest.raises(ValueError, match="shape"):
        cluster.set_table("weigh.weights", [1, 2])


def test_parts_subscriptions_and_a_second_connection(cluster):
    x = np.random.default_rng(0).integers(-99, 99, (50_000, 6), np.int32)
    cluster.submit(alone(count, "i32[channel=6]"), subscriptions=["default", "edge"])
    left, right = cluster.source("x", range(0, 2)), cluster.source("x", range(2, 6))
    for piece in np.array_split(x.copy(), 7):
        left.send(piece[:, :2])
        right.send(piece[:, 2:])
        piece[:] = 0
    left.close()
    right.close()
    assert left.acknowledged == left.position == len(x)

    first = cluster.read("y")
    head = next(first)
    first.commit()
    rest = retune.Cluster(cluster.file).read("y").all()
    np.testing.assert_array_equal(np.concatenate([head, rest]), x.cumsum(axis=0))
    edge = cluster.read("y", subscription="edge", channel=range(4, 6)).all()
    np.testing.assert_array_equal(edge, x.cumsum(axis=0)[:, 4:])
    assert cluster.why()


def test_a_wait_obeys_ctrl_c_and_loses_nothing(cluster):
    cluster.submit(alone(count, "i32"))
    consumer = cluster.read("y")
    threading.Timer(0.3, _thread.interrupt_main).start()
    with pytest.raises(KeyboardInterrupt):
        next(consumer)
    cluster.feed("x", [1, 2, 3], close=True)
    assert consumer.all().tolist() == [1, 3, 6]


def test_a_send_that_ctrl_c_cuts_short_goes_on_from_its_position(tmp_path):
    # Just more than the nodes and the client hold. They do not pack, which would make room for all.
    x = np.random.default_rng(0).integers(1, 2**31, (1_500_001, 64), np.int32)
    program = retune.Program(frame=4096)
    program.output("y", program.stage("decimate", program.input("x", "i32[channel=64]"), by=7))
    # With nobody reading, this fills the nodes and then the client.
    with retune.LocalCluster(2, tmp_path, disk="128MiB") as cluster, ThreadPoolExecutor() as pool:
        cluster.submit(program)
        source = cluster.source("x")
        source.send(x[:10])
        assert (source.position, source.acknowledged) == (10, 0)
        source.flush()
        assert source.acknowledged == 10
        threading.Timer(2, _thread.interrupt_main).start()
        with pytest.raises(KeyboardInterrupt):
            source.send(x[10:])
        reading = pool.submit(cluster.read("y").all)
        source.send(x[source.position :])
        source.close()
        np.testing.assert_array_equal(reading.result(), x[:-6:7])


def test_errors_and_the_end_of_a_block(tmp_path):
    with retune.LocalCluster(2, disk="1GiB") as cluster:
        with pytest.raises(retune.ClusterError, match="no program is running"):
            cluster.read("y")
        cluster.submit(alone(count, "i32"))
        with pytest.raises(ValueError, match="no input `z`"):
            cluster.feed("z", [1])
        processes = pids(cluster)
    assert not cluster.directory.exists()
    assert not any(os.path.exists(f"/proc/{pid}/exe") for pid in processes.values())
    with pytest.raises(OSError, match="nowhere.toml"):
        retune.Cluster(tmp_path / "nowhere.toml")


def test_a_transposed_array_of_several_pieces_is_sent_whole(cluster):
    x = np.random.default_rng(0).integers(1, 1000, (40, 10_000), np.int32).T
    cluster.submit(alone(share, "i32[channel=40]"))
    cluster.feed("x", x, close=True)
    np.testing.assert_array_equal(cluster.read("y").all(), 1000 // x)
