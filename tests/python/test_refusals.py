"""No argument is accepted and then ignored, and no call destroys a file unasked."""

import subprocess
import time

import numpy as np
import pytest

import retune
from retune.cluster import COMMAND
from retune.language import Read, State, Write, i64, stage

START = [100, 200]


@stage(independent="channel")
def count(x: Read(i64["channel"]), y: Write(i64["channel"]), sums: State(i64["pair=2", "channel"]) = START):
    sums[0] += x[0]
    y[0] = sums[0] + sums[1]


def counting():
    program = retune.Program()
    program.output("y", count(program.input("x", "i64[channel=6]")))
    return program


def test_a_state_starts_at_its_default_everywhere_and_only_once():
    x = np.random.default_rng(0).integers(-9, 9, (300_000, 6))
    wanted, program = x.cumsum(axis=0) + sum(START), counting()
    np.testing.assert_array_equal(program.reference(x=x[:100])["y"], wanted[:100])
    np.testing.assert_array_equal(program.run(x=x)["y"], wanted)
    with retune.LocalCluster(3) as cluster:
        with pytest.raises(ValueError, match="no lead"):
            cluster.submit(program, fixed_tables=True, lead=1)
        cluster.submit(program)
        cluster.feed("x", x[:200_000])
        consumer = cluster.read("y")
        first = next(consumer)
        # Leaving out each node in turn makes the state move, wherever it began.
        for node, part in enumerate(np.array_split(x[200_000:], 3)):
            cluster.switch(without=f"node{node}")
            cluster.feed("x", part, close=node == 2)
        np.testing.assert_array_equal(np.concatenate([first, consumer.all()]), wanted)

        with pytest.raises(retune.ClusterError, match="allow_empty"):
            cluster.read("y").all()
        assert len(cluster.read("y").all(allow_empty=True)) == 0


def test_a_later_call_does_not_silently_cancel_an_earlier_one():
    program = counting()
    x = program.stream("x")
    with pytest.raises(retune.ProgramError, match="delayed already"):
        x.delayed(1).delayed(2)
    with pytest.raises(retune.ProgramError, match="another input"):
        program.input("x", "f32")
    again = count(program.stream("count"))
    with pytest.raises(retune.ProgramError, match="overwrite=True"):
        program.output("y", again)
    program.output("y", again, overwrite=True)
    assert program.run(x=np.zeros((1, 6), int))["y"].tolist() == [[600] * 6]


def test_arguments_that_would_be_dropped_are_refused():
    x = np.eye(6, dtype=int)
    with pytest.raises(ValueError, match="masked"):
        counting().run(x=np.ma.masked_equal(x, 1))
    with pytest.raises(ValueError, match="threads"):
        counting().run(x=x, threads=0)


def test_save_writes_nothing_if_a_file_holds_something_else(tmp_path):
    path = tmp_path / "mine.toml"
    path.write_text("# Precious.")
    with pytest.raises(FileExistsError, match="overwrite=True"):
        counting().save(path)
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "# Precious."
    counting().save(path, overwrite=True)
    counting().save(path)
    assert list(retune.Program.load(path).outputs) == ["y"]


def test_an_interrupted_file_does_not_resume_after_other_tokens(tmp_path):
    np.save(tmp_path / "x.npy", np.ones((1_000_000, 6), np.int64))
    with retune.LocalCluster(2) as cluster:
        cluster.submit(counting())
        feed = [*COMMAND, "-c", cluster.file, "feed", "x", "--from", tmp_path / "x.npy"]
        with subprocess.Popen([*feed, "--rate", "1MB/s"]) as first:
            while not any(source["acknowledged"] for source in cluster.status()["run"]["sources"]):
                assert first.poll() is None
                time.sleep(0.05)
            first.kill()
        with cluster.source("x") as source:
            assert 0 < source.position < 1_000_000, "the feed was not interrupted"
            source.send(np.zeros((10, 6), np.int64))
        second = subprocess.run(feed, capture_output=True, text=True)
        assert second.returncode and "--again" in second.stderr
