"""`Cluster.feed` beside fills and running sources, and what a source says while it cannot end."""

import signal

import numpy as np
import pytest
from durability_kit import copying_i32, start, unpackable
from testbed import Call, eventually, require

import retune

PIECE = 4096


@pytest.mark.parametrize("cuts", [[2, 4], [1.5, 2, 2.5, 4], [3, 4]], ids=str)
def test_zeros_move_no_sample_of_an_array(bed, cuts):
    """Zeros stand in for the second and third piece of `y`, which is then fed in arrays that end at `cuts`."""
    cluster, program = bed.start(2), retune.Program(frame=1024)
    for name in "xy":
        program.output(f"out_{name}", program.stage("copy", program.input(name, "f32")))
    cluster.submit(program, tune=False)
    values = np.arange(1, 5 * PIECE + 1, dtype="f4")
    cluster.feed("y", values[:PIECE])
    cluster.feed("x", values[: 3 * PIECE])
    cluster.fill("y")
    require(eventually(lambda: cluster.status()["run"]["ingested"] == 3 * PIECE, 30), "`y` to be filled")

    with pytest.warns(UserWarning, match="zeros have taken the place") as said:
        for array in np.split(values, [int(it * PIECE) for it in [1, *cuts]])[1:]:
            cluster.feed("y", array)
    assert f"begins at token {PIECE} " in str(said[0].message)
    cluster.feed("y", values[:0], close=True)
    cluster.feed("x", values[3 * PIECE :], close=True)
    values[PIECE : 3 * PIECE] = 0
    assert np.array_equal(cluster.read("out_y").all(), values)


def test_a_refused_array_ends_no_source(bed):
    cluster, values = start(bed, 2), unpackable(4096, 4)
    cluster.submit(copying_i32(1024, 4), tune=False)
    source = cluster.source("x")
    source.send(values[:2048])
    source.flush()
    with pytest.raises(ValueError, match="has the shape"):
        cluster.feed("x", values[:, :3])
    source.send(values[2048:])
    source.close()
    assert np.array_equal(cluster.read("out").all(), values)


@pytest.mark.parametrize("how", ["close", "with"])
@pytest.mark.parametrize(("paused", "need"), [("n0", "an acknowledgement"), ("controller", "the controller")])
def test_a_source_that_cannot_end_says_why(bed, caplog, how, paused, need):
    cluster, values = start(bed, 2), unpackable(2048, 4)
    cluster.submit(copying_i32(1024, 4), tune=False)
    source = cluster.source("x")
    source.send(values[:1024])
    source.flush()
    bed.signal([paused], signal.SIGSTOP)
    source.send(values[1024:])
    call = Call(source.close) if how == "close" else Call(source.__exit__, None, None, None)
    assert eventually(lambda: f"needs {need}" in caplog.text, 20)
    bed.signal([paused], signal.SIGCONT)
    assert call.ends_within(60) and call.error is None
    assert source.acknowledged == len(values)
