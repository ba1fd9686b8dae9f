"""Guests of a running program: what they get, and that their mistakes cost the program nothing."""

import time

import numpy as np
import pytest

import retune
from retune.language import Read, State, Table, Write, f32, i32, i64, stage

TOKEN = "i32[channel=8]"


@stage
def count(x: Read(i32[...]), y: Write(i64[...]), total: State(i64[...])):
    total += x[0]
    y[0] = total


@stage
def share(x: Read(i32[...]), y: Write(i32[...]), seen: State(i32[...])):
    seen += 1
    y[0] = seen // x[0]


@stage(budget=1 << 30)
def spin(x: Read(i32[...]), y: Write(f32[...])):
    value = f32(x[0])
    while value > 0:
        value = (value * 1.5) % 1000 + 1
    y[0] = value


@stage
def weigh(x: Read(i64[...]), weights: Table(i64[...]), y: Write(i64[...])):
    y[0] = x[0] * weights


def alone(kind, token=TOKEN, **arguments):
    program = retune.Program(frame=256)
    program.output("y", kind(program.input("x", token), **arguments))
    return program


def samples(length):
    return np.random.default_rng(0).integers(1, 9, (length, 8), np.int32)


def test_a_guest_starts_afresh_and_can_itself_be_read_by_a_guest(cluster):
    x = samples(20_000)
    cluster.submit(alone(count))
    first = cluster.add(alone(count), "again", at=5_001)
    second = cluster.add(
        alone(weigh, "i64[channel=8]", weights=np.arange(8)), "weighed", inputs={"x": "again.y"}, at=6_000
    )
    assert first == retune.Guest(5_001, {"x": 5_001}, ["again.y"]) and second.first_tokens == {"x": 999}
    assert cluster.remove("again", at=9_000) == 9_000
    cluster.feed("x", x, close=True)

    again = x[5_001:].cumsum(axis=0)
    np.testing.assert_array_equal(cluster.read("again.y").all(), again[: 9_000 - 5_001])
    np.testing.assert_array_equal(cluster.read("weighed.y").all(), again[999:] * np.arange(8))
    np.testing.assert_array_equal(cluster.read("y").all(), x.cumsum(axis=0))
    with pytest.raises(retune.ClusterError, match="no output or guest `other`"):
        cluster.remove("other")


def test_a_guest_that_fails_ends_just_before_its_fault_and_the_program_goes_on(cluster):
    x = samples(40_000)
    x[9_990] = 0
    cluster.submit(alone(count))
    cluster.add(alone(share), "fragile", at=1_000)
    cluster.feed("x", x)

    got = []
    with pytest.raises(retune.StageFault, match="division by zero") as caught:
        got.extend(cluster.read("fragile.y"))
    assert (caught.value.stage, caught.value.position) == ("fragile.share", 9_990)
    np.testing.assert_array_equal(np.concatenate(got), np.arange(1, 8_991)[:, None] // x[1_000:9_990])

    assert cluster.status()["state"] == "running"
    cluster.source("x").close()
    np.testing.assert_array_equal(cluster.read("y").all(), x.cumsum(axis=0))
    cluster.stop()


def wait_until_status_names(cluster, stage_name):
    deadline = time.monotonic() + 120
    while not any(stage_name in what for what in cluster.status()["waiting_for"]):
        assert time.monotonic() < deadline, "the guest's task was never named"
        time.sleep(0.1)


def test_a_guest_that_hangs_is_given_up_when_it_is_discarded(cluster):
    x = samples(5_000)
    cluster.submit(alone(count))
    cluster.add(alone(spin), "stuck", at=0)
    cluster.feed("x", x, close=True)
    stuck = cluster.read("stuck.y")
    wait_until_status_names(cluster, "stuck.spin")

    assert cluster.remove("stuck", discard_unread=True) == 0
    assert len(stuck.all()) == 0
    np.testing.assert_array_equal(cluster.read("y").all(), x.cumsum(axis=0))


def test_a_guest_that_hangs_can_be_discarded_as_the_last_reader_of_an_input(cluster):
    x = samples(5_000)
    cluster.submit(alone(count))
    cluster.add(alone(spin), "stuck", at=0)
    cluster.remove("y", at=4_000)
    cluster.feed("x", x)
    stuck = cluster.read("stuck.y")
    wait_until_status_names(cluster, "stuck.spin")

    assert cluster.remove("stuck", discard_unread=True) == 0
    assert len(stuck.all()) == 0
    np.testing.assert_array_equal(cluster.read("y").all(), x[:4_000].cumsum(axis=0))
    cluster.add(alone(count), "mended", at=4_000)
    cluster.source("x").close()
    np.testing.assert_array_equal(cluster.read("mended.y").all(), x[4_000:].cumsum(axis=0))


def test_a_guest_takes_over_from_a_stage_that_peeks_without_a_gap(cluster, tmp_path):
    (tmp_path / "windows.toml").write_text(
        'frame = 256\n[inputs]\nx = "i32[channel=8]"\n'
        '[stages.stack]\nfrom = "x"\naxis = "time=8"\nstep = 1\n[outputs]\ny = "stack"\n'
    )
    x, program = samples(5_000), retune.Program.load(tmp_path / "windows.toml")
    cluster.submit(program)
    cluster.add(program, "new", at=3_000)
    end = cluster.remove("y", at=3_000)
    cluster.feed("x", x, close=True)

    joined = np.concatenate([cluster.read("y").all(), cluster.read("new.y").all()])
    np.testing.assert_array_equal(joined, np.stack([x[first : first + 8] for first in range(len(x) - 7)]))
    assert end == 3_007
