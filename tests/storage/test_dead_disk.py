"""ONE disk dies, hangs or fills up under a node whose process lives on. No person should have to act."""

import subprocess
import time

import numpy as np
import pytest

import retune
from durability_kit import allow, await_all_clear, await_state, blocks, disk_fault, is_all_clear, kill, start
from retune.language import Read, State, Table, Write, i32, stage
from testbed import Reader, eventually, noise, require

FRAME, FRAMES, LATER, LANES = 8192, 420, 120, 16


def backlog(bed):
    """Acknowledges more input than the nodes can keep in memory. Nobody reads it yet."""
    cluster, tokens = start(bed, 4, memory="64MiB", faulty_disks=True), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens[: -LATER * FRAME])
    await_all_clear(bed)
    return cluster, tokens


def lose_a_second_node_once_status_allows(bed, *, process_dies):
    allow(120)
    cluster, tokens = backlog(bed)
    # The emptiest node is dealt the next frames.
    victim, *others = sorted(bed.names, key=blocks(bed).get)
    disk_fault(bed, victim, "dead").touch()
    if process_dies:
        kill(bed, victim)
        await_state(bed, "down", victim)
    with cluster.source("x") as source:
        for frame in range(FRAMES - LATER, FRAMES):
            source.send(tokens[frame * FRAME :][:FRAME])
            time.sleep(0.05)
        source.close()
    require(process_dies or bed.disk_shim.hits(), "the node to see its writes fail")
    time.sleep(20)

    assert eventually(lambda: is_all_clear(bed), 20), "the copies on the dead disk were not restored"
    copies = sum(blocks(bed)[name] for name in others)
    kill(bed, others[-1], wipe=True)
    reader = Reader(cluster, expected=tokens)
    is_complete = eventually(lambda: reader.tokens == len(tokens), 25)
    assert is_complete, (
        f"status counted no single copy while sound disks had only {copies} copies of {FRAMES} blocks; "
        f"output stopped at token {reader.tokens} of {len(tokens)}: {bed.waiting_for()}"
    )
    assert reader.is_exact


def test_the_copies_on_a_dead_disk_are_restored(bed):
    """A disk dies, and its node sees its writes fail. Twenty seconds later, and once status counts no single copy,
    another node is lost. All the acknowledged input must still be there. Needs up to 120 s."""
    lose_a_second_node_once_status_allows(bed, process_dies=False)


def test_control_the_copies_of_a_dead_node_are_restored(bed):
    """The same, but the process dies with its disk."""
    lose_a_second_node_once_status_allows(bed, process_dies=True)


@pytest.mark.parametrize("fault", ["hung", "garbled"])
def test_status_is_not_all_clear_while_it_knows_that_a_disk_cannot_be_read(bed, fault):
    """The node has not been marked down yet. Its blocks are also in memory, so none stays in quarantine."""
    cluster = start(bed, 3, faulty_disks=True)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", noise(12 * FRAME, LANES))
    await_all_clear(bed)
    victim = max(bed.names, key=blocks(bed).get)
    disk_fault(bed, victim, fault).touch()

    def is_down():
        status = cluster.status()
        (node,) = (node for node in status["nodes"] if node["name"] == victim)
        signs = ["no read has ended", "does not return what was written"]
        is_known = any(sign in line for line in status["waiting_for"] for sign in signs)
        assert node["state"] != "up" or not is_known or status["single_copies"] > 0, status["waiting_for"]
        return node["state"] == "down"

    assert eventually(is_down, 30) and eventually(lambda: is_all_clear(bed), 20)


def drain(bed, name, *, has_dead_disk):
    allow(90)
    backlog(bed)
    if has_dead_disk:
        disk_fault(bed, "n0", "dead").touch()
    try:
        done = bed.run("drain", name, seconds=40)
    except subprocess.TimeoutExpired:
        status = bed.cluster.status()
        raise AssertionError(f"drain did not return, with {status['single_copies']} single copies") from None
    assert done.returncode == 0 or "is down" in done.stderr, done.stderr


def test_a_node_can_be_drained_beside_a_dead_disk(bed):
    """One disk is dead, and a sound node is drained. Every block has a sound copy, and there is room."""
    drain(bed, "n1", has_dead_disk=True)


def test_control_the_node_with_the_dead_disk_can_be_drained(bed):
    drain(bed, "n0", has_dead_disk=True)


def test_control_a_node_can_be_drained_beside_sound_disks(bed):
    drain(bed, "n1", has_dead_disk=False)


@stage(independent="lane")
def capped_peak(x: Read(i32["lane"]), y: Write(i32["lane"]), peak: State(i32["lane"]), cap: Table(i32["lane"])):
    peak = max(peak, min(x[0], cap))
    y[0] = peak


def update_a_table(bed, *, is_full):
    cluster, program = start(bed, 4, faulty_disks=True), retune.Program(frame=FRAME)
    program.output("out", capped_peak(program.input("x", f"i32[lane={LANES}]"), cap=np.ones(LANES, np.int32)))
    cluster.submit(program, lead=1)
    bed.keep_feeding(np.ones((FRAME, LANES), np.int32), times_a_second=10)
    reader = Reader(cluster)
    require(eventually(lambda: reader.tokens > 20 * FRAME, 10), "output to flow")
    if is_full:
        disk_fault(bed, "n0", "full").touch()
    position = cluster.set_table("capped_peak.cap", np.full(LANES, 2, np.int32))
    has_passed = eventually(lambda: reader.tokens > position + 10 * FRAME, 30)
    assert has_passed, f"output stopped at token {reader.tokens}, where the table changes: {bed.waiting_for()}"


def test_a_table_update_does_not_stop_output_beside_a_full_disk(bed):
    """The file system of one node of four is full, and a table of a stage with state is updated."""
    update_a_table(bed, is_full=True)


def test_control_a_table_update_with_sound_disks(bed):
    update_a_table(bed, is_full=False)


def work_off_a_backlog_with_state(bed, fault, *, has_table):
    allow(90)
    cluster, program = start(bed, 3, memory="64MiB", faulty_disks=True), retune.Program(frame=FRAME)
    x = program.input("x", f"i32[lane={LANES}]")
    x = program.stage("gain", x, overflow="wrap") if has_table else x
    program.output("out", program.stage("accumulate", x, overflow="wrap"))
    cluster.submit(program)
    tokens = np.random.default_rng(0).integers(-(2**31), 2**31, (250 * FRAME, LANES), np.int32)
    cluster.feed("x", tokens, close=True)
    if fault:
        disk_fault(bed, "n0", fault).touch()
    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32))
    is_complete = eventually(lambda: reader.tokens == len(tokens), 45)
    assert is_complete, f"after 45 s, {reader.tokens // FRAME} of 250 frames have come: {bed.waiting_for()}"
    assert reader.is_exact


def test_state_moves_on_from_a_node_whose_disk_hangs(bed):
    """No output ever comes: the node's worker hangs as it reads a table, and nobody takes over its shard."""
    work_off_a_backlog_with_state(bed, "hung", has_table=True)


def test_state_moves_on_from_a_node_whose_disk_is_dead(bed):
    """Output crawls at one frame in two seconds, where sound disks give all 250 in a few."""
    work_off_a_backlog_with_state(bed, "dead", has_table=False)


def test_control_a_backlog_with_state_on_sound_disks(bed):
    work_off_a_backlog_with_state(bed, None, has_table=True)
