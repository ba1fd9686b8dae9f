"""A program that `submit` has accepted never stops for want of disk while its output is being read."""

import re
import shutil
import signal
import time

import numpy as np
import pytest

import retune
from durability_kit import allow, await_all_clear, await_state, blocks, disk_fault, kill, restart, start
from retune.language import Read, State, Table, Write, f32, stage
from testbed import Call, Reader, eventually, noise, require
from witness import assert_in_time

LANES = 4096


def submit_to_the_smallest_disks(bed, program, nodes, *, from_mebibytes, **options):
    """Tries disks that grow by 3%, so a fix may either do with these or ask for larger ones."""
    for step in range(60):
        cluster = start(bed, nodes, disk=f"{int(from_mebibytes * 1024 * 1.03**step)}KiB", **options)
        try:
            cluster.submit(program, tune=False)
            return cluster
        except retune.ClusterError as error:
            require("disks are too small" in str(error), f"a refusal for the disks, not {error}")
        kill(bed, "controller", *bed.names)
        shutil.rmtree(bed._data)
    require(False, "some size of disk to be accepted")


def assert_all_comes(bed, reader, expected):
    """Gives up once output has stood still for 15 s."""
    while reader.tokens < len(expected):
        before = reader.tokens
        if not eventually(lambda: reader.tokens > before, 15):
            run = bed.cluster.status()["run"]
            frames = {mark: run[mark] // run["frame"] for mark in ["floor", "ingested", "limit"]}
            raise AssertionError(f"stuck at output {before} of {len(expected)}, frames {frames}: {bed.waiting_for()}")
    assert reader.is_exact


# Snapshots that grow.


@stage(independent="lane")
def spread(x: Read(f32["lane"], pop="count"), y: Write(f32["lane"]), count: int):
    first = x[0]
    most = f32(0)
    for value in x:
        most = max(most, value - first)
    y[0] = most


def long_firing(count):
    """As in `bandpass`, a stage pops many tokens of a thin stream. They are held in the snapshots until it fires."""
    program = retune.Program(frame=16)
    thin = program.stage("decimate", program.input("x", f"f32[lane={LANES}]"), by=16)
    program.output("out", thin)
    program.output("spread", spread(thin, count=count))
    return program


def run_a_long_firing(bed, *, count):
    allow(120)
    cluster = submit_to_the_smallest_disks(bed, long_firing(count), 3, from_mebibytes=48)
    tokens = np.tile(noise(1600, LANES), (14, 1))
    reader, _ = Reader(cluster, expected=tokens[::16]), Reader(cluster, "spread")
    Call(cluster.feed, "x", tokens, close=True)
    assert_all_comes(bed, reader, tokens[::16])


def test_there_is_room_for_a_snapshot_of_held_tokens(bed):
    """No fault at all. The snapshot grows to 19 MB, and the disks have 48 MiB or whatever `submit` asks for."""
    run_a_long_firing(bed, count=1200)


def test_control_there_is_room_for_a_small_snapshot(bed):
    run_a_long_firing(bed, count=40)


def feed_steadily_across_snapshots(bed, *, from_mebibytes):
    allow(120)
    cluster = submit_to_the_smallest_disks(bed, long_firing(100), 3, from_mebibytes=from_mebibytes)
    readers = Reader(cluster), Reader(cluster, "spread")
    bed.keep_feeding(noise(16, LANES), times_a_second=50)
    require(eventually(lambda: readers[0].tokens > 50, 10), "output to flow")
    waits = {}
    while readers[0].tokens < 700:
        time.sleep(0.01)
        since = readers[0].last_arrival
        waits[since] = time.monotonic()
    stalls = [(since, until) for since, until in waits.items() if until - since >= 0.25]
    assert_in_time(not stalls, f"output stood still for {[round(until - since, 2) for since, until in stalls]} s", *stalls)


@pytest.mark.timed
def test_a_snapshot_does_not_hold_up_a_steady_stream(bed):
    """Snapshots this large would be 128 frames apart, which is more than these disks hold. Ingress must not stop
    at each until it is saved, reported and committed. That takes half of what a switch may stall, or more."""
    feed_steadily_across_snapshots(bed, from_mebibytes=30)


@pytest.mark.timed(anywhere=True)
def test_control_a_snapshot_does_not_hold_it_up_on_large_disks(bed):
    feed_steadily_across_snapshots(bed, from_mebibytes=256)


# Refusals, and what they advise.


def echo(delay):
    program = retune.Program(frame=16)
    x = program.input("x", f"f32[lane={LANES}]")
    program.output("out", program.stage("add", x, x.delayed(delay)))
    return program


def test_the_size_that_a_refusal_names_will_do_with_one_node_lost(bed):
    allow(120)
    with pytest.raises(retune.ClusterError, match="disks are too small") as refusal:
        start(bed, 5, disk="8MiB").submit(echo(1000), tune=False)
    kill(bed, "controller", *bed.names)
    shutil.rmtree(bed._data)
    cluster = start(bed, 5, disk=re.search(r"--disk (\w+)", str(refusal.value))[1])
    cluster.submit(echo(1000), tune=False)
    kill(bed, "n0", wipe=True)
    tokens = noise(3000, LANES)
    expected = echo(1000).run(x=tokens)["out"]
    reader = Reader(cluster, expected=expected)
    Call(cluster.feed, "x", tokens, close=True)
    assert_all_comes(bed, reader, expected)


def test_a_guest_is_refused_within_a_backlog_that_leaves_no_room_for_its_snapshots(bed):
    cluster = start(bed, 3, disk="32MiB")
    cluster.submit(bed.copying(frame=16, lanes=LANES), tune=False)
    source = cluster.source("x")
    source.send(noise(1500, LANES))
    source.flush()
    require(eventually(lambda: any(it["stored_bytes"] > 14e6 for it in bed.nodes().values()), 20), "a backlog")
    with pytest.raises(retune.ClusterError, match="no room on the disks for this guest's snapshots"):
        cluster.add(long_firing(600), "guest", at=0)


# A second version of a table.


@stage
def peak(x: Read(f32["lane"]), y: Write(f32["lane"]), most: State(f32), floors: Table(f32["entry=2097152"])):
    most = max(most, x[0, 0], floors[0])
    for lane in range(len(y[0])):
        y[0, lane] = most


def update_a_large_table(bed, *, disk):
    allow(90)
    cluster, program = start(bed, 3, disk=disk), retune.Program(frame=16)
    program.output("out", peak(program.input("x", f"f32[lane={LANES}]"), floors=np.zeros(2**21, np.float32)))
    cluster.submit(program, tune=False)
    tokens = np.ones((1600, LANES), np.float32)
    Call(cluster.set_table, "peak.floors", np.full(2**21, -1, np.float32), at=800).ends_within(15)
    reader = Reader(cluster, expected=tokens)
    Call(cluster.feed, "x", tokens, close=True)
    assert_all_comes(bed, reader, tokens)


def test_a_table_update_leaves_room_for_input(bed):
    """A table of 8 MiB is updated on disks of 19 MiB, which are enough for the program. Whether the update is
    taken or refused, the stream must go on."""
    update_a_large_table(bed, disk="19MiB")


def test_control_a_table_update_on_larger_disks(bed):
    update_a_large_table(bed, disk="32MiB")


# Disks that `submit` only just accepts.


def accumulate_on_the_smallest_disks(bed, nodes, *, lost=None, hung_seconds=0, from_mebibytes):
    allow(120)
    program = retune.Program(frame=128)
    program.output("out", program.stage("accumulate", program.input("x", f"i32[lane={LANES}]"), overflow="wrap"))
    cluster = submit_to_the_smallest_disks(bed, program, nodes, from_mebibytes=from_mebibytes, faulty_disks=True)
    tokens = np.random.default_rng(0).integers(-(2**31), 2**31, (128 * 60, LANES), np.int32)
    expected = tokens.cumsum(axis=0, dtype=np.int32)
    if lost:
        kill(bed, lost, wipe=True)
        await_state(bed, "down", lost)
    faults = [disk_fault(bed, name, "hung") for name in bed.names if hung_seconds]
    for fault in faults:
        fault.touch()
    reader = Reader(cluster, expected=expected)
    source = cluster.source("x")
    source.send(tokens[: 128 * 12])
    time.sleep(hung_seconds)
    for fault in faults:
        fault.unlink()
    time.sleep(1)
    Call(source.send, tokens[128 * 12 :])
    assert_all_comes(bed, reader, expected)


def test_ingress_goes_on_after_one_node_is_lost(bed):
    """Nine nodes have the smallest disks that are accepted, and one dies before any input comes."""
    accumulate_on_the_smallest_disks(bed, 9, lost="n0", from_mebibytes=10.12)


def test_ingress_goes_on_after_a_spell_of_slow_syncs(bed):
    """No node is lost. Syncs take 4 s once, so blocks are also sent to spares, which keep them.
    These disks are an eighth larger than the smallest that are accepted."""
    accumulate_on_the_smallest_disks(bed, 9, hung_seconds=4, from_mebibytes=11.5)


def test_control_ingress_goes_on_with_larger_disks(bed):
    accumulate_on_the_smallest_disks(bed, 9, lost="n0", hung_seconds=4, from_mebibytes=40)


# Units that do not line up.


def switch_to_a_chain_of_pieces(bed, frames_in_units, *, disk):
    """Each piece copies. It can finish a unit only once the one before has finished the unit in which that ends."""
    allow(120)
    program, plan = retune.Program(frame=16), bed.folder / "plan.toml"
    stream, pieces = program.input("x", f"f32[lane={LANES}]"), []
    for index, frames in enumerate(frames_in_units):
        stream = program.stage("copy", stream, name=f"copy{index}")
        teams = "[{ share = 1, shards = [{ nodes = [0, 1] }] }]"
        pieces.append(f'[[pieces]]\nstages = ["copy{index}"]\nspan = {16 * frames}\nteams = {teams}\n')
    program.output("out", stream)
    plan.write_text("\n".join(pieces))
    start(bed, 3, disk=disk).submit(program, tune=False)
    return bed.run("switch", "--plan", plan, "--force", seconds=60)


def assert_the_chain_runs(bed, switch):
    assert switch.returncode == 0, switch.stderr
    tokens = noise(16 * 400, LANES)
    reader = Reader(bed.cluster, expected=tokens)
    Call(bed.cluster.feed, "x", tokens, close=True)
    assert_all_comes(bed, reader, tokens)


def test_there_is_room_for_a_chain_of_units_that_do_not_line_up(bed):
    """The first output waits for 66 frames, which is more than three of the longest units."""
    frames = [11, 12, 13, 14, 15, 16]
    switch = switch_to_a_chain_of_pieces(bed, frames, disk="15MiB")
    if advice := re.search(r"--disk\W+(\w+)", switch.stderr):
        kill(bed, "controller", *bed.names)
        shutil.rmtree(bed._data)
        switch = switch_to_a_chain_of_pieces(bed, frames, disk=advice[1])
    assert_the_chain_runs(bed, switch)


def test_control_there_is_room_for_a_chain_of_equal_units(bed):
    assert_the_chain_runs(bed, switch_to_a_chain_of_pieces(bed, [16] * 6, disk="15MiB"))


# Copies beyond the second, on disks that are ample for the program.


def hold_a_backlog(bed, percent):
    """No reader comes. Sends so much of what the cluster has offered room for, and returns the rest."""
    allow(150)
    cluster = start(bed, 10, disk="16MiB")
    cluster.submit(bed.copying(frame=1024, lanes=16), tune=False)
    source = cluster.source("x")
    time.sleep(1)
    frames = cluster.status()["run"]["limit"] // 1024
    early, rest = np.split(noise(frames * 1024, 16), [frames * percent // 100 * 1024])
    source.send(early)
    source.flush()
    return source, rest


def usage(bed):
    percentages = [node["stored_bytes"] * 100 >> 24 for node in bed.nodes().values()]
    frames = bed.cluster.status()["run"]["ingested"] // 1024
    return f"{sum(blocks(bed).values())} copies of {frames} blocks fill the disks to {sorted(percentages)} %"


def test_a_rolling_restart_gets_through_behind_a_backlog(bed):
    """Each of ten nodes is drained and restarted in turn, as the manual says. Two copies of the backlog would fill
    two thirds of the disks. Needs up to 150 s."""
    _source, _ = hold_a_backlog(bed, 95)
    for name in bed.names:
        drain = Call(bed.run, "drain", name, seconds=60)
        assert drain.ends_within(30), f"the drain of {name} does not return: {usage(bed)}"
        kill(bed, name)
        restart(bed, name)
        time.sleep(1)
        await_state(bed, "up", name)
        await_all_clear(bed)


def lose_a_node_behind_a_full_backlog(bed, *, paused):
    source, rest = hold_a_backlog(bed, 75)
    for name in paused:
        bed.signal([name], signal.SIGSTOP)
        await_state(bed, "down", name)
        await_all_clear(bed)
        bed.signal([name], signal.SIGCONT)
        await_state(bed, "up", name)
    Call(source.send, rest)
    held_at = None
    while held_at != (held_at := source.acknowledged):
        time.sleep(2)

    before = usage(bed)
    kill(bed, "n9", wipe=True)
    await_state(bed, "down", "n9")
    time.sleep(2)
    is_repaired = eventually(lambda: bed.cluster.status()["single_copies"] == 0, 30)
    assert is_repaired, f"{bed.cluster.status()['single_copies']} blocks stay single; before the loss, {before}"


def test_lost_copies_are_restored_after_other_nodes_have_paused(bed):
    """Five nodes pause in turn and come back, and the backlog then grows as far as it is let. Then ONE node is
    lost. Its copies must be restored. Needs up to 150 s."""
    lose_a_node_behind_a_full_backlog(bed, paused=["n0", "n1", "n2", "n3", "n4"])


def test_control_lost_copies_are_restored_behind_a_full_backlog(bed):
    lose_a_node_behind_a_full_backlog(bed, paused=[])


# Room that packing has saved.


def refill_after_a_backlog_is_dropped(bed, *, amplitude):
    allow(120)
    cluster, program = start(bed, 8, disk="16MiB"), retune.Program(frame=1024)
    program.output("out", program.stage("copy", program.input("x", "ci8[antenna=32]")))
    cluster.submit(program, tune=False, subscriptions=["old"])
    random, source = np.random.default_rng(0), cluster.source("x")
    source.send(random.integers(-amplitude, amplitude, (600 * 1024, 32, 2), np.int8))
    source.flush()
    time.sleep(1)
    Call(next, cluster.read("out", subscription="new", start=source.position)).ends_within(1)
    cluster.unsubscribe("old")
    require(eventually(lambda: not any(blocks(bed).values()), 10), "the backlog to be freed")
    Call(source.send, random.integers(-128, 128, (1500 * 1024, 32, 2), np.int8))
    held_at = None
    while held_at != (held_at := source.acknowledged):
        time.sleep(2)

    kill(bed, "n0", wipe=True)
    await_state(bed, "down", "n0")
    time.sleep(2)
    is_repaired = eventually(lambda: cluster.status()["single_copies"] == 0, 30)
    run = cluster.status()["run"]
    assert is_repaired, (
        f"{cluster.status()['single_copies']} blocks stay single, under a limit "
        f"{(run['limit'] - run['floor']) // 1024} frames above the floor"
    )


def test_room_that_freed_input_had_saved_is_not_offered_again(bed):
    """A backlog that packs well is dropped at once, and one that does not pack takes its place. ONE node is lost."""
    refill_after_a_backlog_is_dropped(bed, amplitude=2)


def test_control_room_after_a_backlog_that_did_not_pack(bed):
    refill_after_a_backlog_is_dropped(bed, amplitude=128)
