"""A host that is too small for the program leaves service, or stays out, whatever is lost or comes back."""

import signal
import time

import pytest
from durability_kit import await_all_clear, await_state, join, kill, restart, start
from small_host_kit import FRAME, LANES, PROGRAM
from testbed import Call, Reader, eventually, noise, require

import retune


def feed_some(bed, hosts, frames=40):
    """Returns the source, the tokens that it has yet to send, and a reader."""
    cluster, tokens = start(bed, hosts, disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=program.reference(x=tokens)["out"])
    source.send(tokens[: frames * FRAME])
    source.flush()
    return source, tokens[frames * FRAME :], reader


@pytest.mark.parametrize("has_served", [False, True])
def test_a_small_node_that_is_alone_on_its_host_does_not_stop_the_stream(bed, has_served):
    source, rest, reader = feed_some(bed, "aaa", frames=20)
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
    source.send(rest[: 20 * FRAME])
    source.flush()
    if has_served:
        restart(bed, "b0")
        time.sleep(4)
    Call(lambda: (source.send(rest[20 * FRAME :]), source.close()))
    bed.assert_gets(reader, 300 * FRAME, 45)


def test_a_pause_of_the_large_host_does_not_let_the_small_one_in(bed):
    source, rest, reader = feed_some(bed, "aaa", frames=100)
    join(bed, "small", "b", disk="16MiB", state="drained")
    bed.signal(["n0", "n1"], signal.SIGSTOP)
    await_state(bed, "down", "n0", "n1")
    bed.signal(["n0", "n1"], signal.SIGCONT)
    await_state(bed, "up", "n0", "n1")
    assert bed.nodes_that_are("drained") == ["small"]
    Call(lambda: (source.send(rest), source.close()))
    bed.assert_gets(reader, 300 * FRAME, 45)


@pytest.mark.parametrize("joins", ["before", "meanwhile"])
def test_a_reboot_of_the_whole_large_host_does_not_leave_the_small_one_in_service(bed, joins):
    source, rest, reader = feed_some(bed, "aaa")
    for name in "small0", "small1":  # A leader that hears only one node marks none down.
        join(bed, name, "b", disk="8MiB", state="drained")
    kill(bed, "n0", "n1", "n2")
    await_state(bed, "down", "n0", "n1", "n2")
    if joins == "meanwhile":
        kill(bed, "small0", "small1")
        restart(bed, "small0", "small1")
        await_state(bed, "up", "small0", "small1")
    restart(bed, "n0", "n1", "n2")
    await_state(bed, "up", "n0", "n1", "n2")
    Call(lambda: (source.send(rest), source.close()))
    bed.assert_gets(reader, 300 * FRAME, 45)


@pytest.mark.parametrize("hosts", ["aaab", "aaabb"])
def test_a_small_third_host_serves_only_while_the_second_does(bed, hosts):
    source, rest, reader = feed_some(bed, hosts)
    second = bed.names[3:]
    join(bed, "third", "c", disk="16MiB")
    while not bed.nodes()["third"]["blocks"]:
        require(len(rest) > 100 * FRAME, "the small host to get input early")
        source.send(rest[: 2 * FRAME])
        source.flush()
        rest = rest[2 * FRAME :]
        time.sleep(0.2)
    await_all_clear(bed, 40)
    kill(bed, *second)
    await_state(bed, "down", *second)
    Call(source.send, rest)
    bed.assert_gets(reader, 300 * FRAME, 45)
    await_state(bed, "drained", "third")
    assert "room on host `c`" in str(bed.cluster.status()["waiting_for"])
    restart(bed, *second)
    await_state(bed, "up", "third", *second)


def test_copies_that_are_left_on_one_host_count_as_single_and_the_small_host_keeps_its_own(bed):
    cluster = start(bed, "aaabb", disk="64MiB")
    (bed.folder / "delay.toml").write_text(PROGRAM)
    join(bed, "third", "c", disk="16MiB")
    cluster.submit(retune.Program.load(bed.folder / "delay.toml"), tune=False)
    for _ in range(4):
        cluster.feed("x", noise(30 * FRAME, LANES))
        await_all_clear(bed)
        if eventually(lambda: bed.nodes()["third"]["blocks"], 3):
            break
    had = bed.nodes()["third"]["blocks"]
    require(had, "the small host to get input")
    kill(bed, "n3", "n4")
    await_state(bed, "drained", "third")
    assert all(bed.run("forget", name).returncode == 0 for name in ("n3", "n4"))
    assert not eventually(
        lambda: bed.nodes()["third"]["blocks"] < had or cluster.status()["single_copies"] < 30, 6
    )


def test_a_small_third_host_that_was_there_at_the_submit_outlives_the_second(bed):
    cluster, tokens = start(bed, "aaabb", disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    join(bed, "third", "c", disk="16MiB")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=program.reference(x=tokens)["out"])
    kill(bed, "n3", "n4")
    await_state(bed, "down", "n3", "n4")
    Call(lambda: (source.send(tokens), source.close()))
    bed.assert_gets(reader, 300 * FRAME, 45)


def test_a_node_that_was_paused_while_it_awaited_room_serves_once_there_is_room(bed):
    feed_some(bed, "aaa")
    join(bed, "small", "b", disk="16MiB", state="drained")
    bed.signal(["small"], signal.SIGSTOP)
    await_state(bed, "down", "small")
    bed.signal(["small"], signal.SIGCONT)
    await_state(bed, "drained", "small")
    join(bed, "second", "b", disk="20MiB")
    await_state(bed, "up", "small")
