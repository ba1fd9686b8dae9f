"""A second host has room for the program only with both of its nodes, and one of them is dead."""

import signal
import time

import pytest
from durability_kit import await_all_clear, await_state, join, kill, restart, start
from small_host_kit import FRAME, LANES, PROGRAM
from testbed import Call, Reader, noise

import retune

RETURNS = pytest.param(True, marks=pytest.mark.open_bug("C93", shows="stuck at"))


@pytest.mark.parametrize("has_served", [False, RETURNS])
def test_a_small_node_that_is_alone_on_its_host_does_not_stop_the_stream(bed, has_served):
    cluster, tokens = start(bed, ["a"] * 3, disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=program.reference(x=tokens)["out"])
    source.send(tokens[: 20 * FRAME])
    source.flush()
    join(bed, "b0", "b", disk="16MiB", state="drained")
    if has_served:
        join(bed, "b1", "b", disk="64MiB")
        await_state(bed, "up", "b0")
        await_all_clear(bed, 40)
        kill(bed, "b0", "b1")
        await_state(bed, "down", "b0", "b1")
    else:
        kill(bed, "b0")
        join(bed, "b1", "b", disk="16MiB", state="drained")
    source.send(tokens[20 * FRAME : 40 * FRAME])
    source.flush()
    if has_served:
        restart(bed, "b0")
        time.sleep(4)
    Call(lambda: (source.send(tokens[40 * FRAME :]), source.close()))
    bed.assert_gets(reader, len(tokens), 45)


def test_a_pause_of_the_large_host_does_not_let_the_small_one_in(bed):
    cluster, tokens = start(bed, ["a"] * 3, disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=program.reference(x=tokens)["out"])
    source.send(tokens[: 100 * FRAME])
    source.flush()
    join(bed, "small", "b", disk="16MiB", state="drained")
    bed.signal(["n0", "n1"], signal.SIGSTOP)
    await_state(bed, "down", "n0", "n1")
    bed.signal(["n0", "n1"], signal.SIGCONT)
    await_state(bed, "up", "n0", "n1")
    assert bed.nodes_that_are("drained") == ["small"]
    Call(lambda: (source.send(tokens[100 * FRAME :]), source.close()))
    bed.assert_gets(reader, len(tokens), 45)
