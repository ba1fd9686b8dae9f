"""The limit of ingress, repair and drains all count on two copies of each block, on two hosts."""

import time

import numpy as np
from durability_kit import allow, await_all_clear, await_state, is_all_clear, kill, restart, start
from testbed import Call, Reader, eventually, require

import retune

FRAME, LANES = 64, 1024


def submit(bed, hosts):
    """A frame takes 256 KiB. Nobody reads yet."""
    allow(120)
    cluster, program = start(bed, list(hosts), disk="32MiB"), retune.Program(frame=FRAME)
    program.output("out", program.stage("copy", program.input("x", f"i32[lane={LANES}]")))
    cluster.submit(program, tune=False)
    return cluster


def unpackable(frames):
    return np.random.default_rng(0).integers(-(2**31), 2**31, (frames * FRAME, LANES), np.int32)


def await_rest(source):
    held_at = None
    while held_at != (held_at := source.acknowledged) or not held_at:
        time.sleep(3)
    return held_at


def test_a_full_store_survives_the_loss_of_its_largest_host(bed):
    cluster, tokens = submit(bed, "aaaaaabc"), unpackable(400)
    source = cluster.source("x")
    Call(source.send, tokens)
    acknowledged = await_rest(source)
    assert acknowledged >= cluster.status()["run"]["limit"] - FRAME, "the limit admits more than fits"
    kill(bed, *bed.names[:6], wipe=True)
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens >= acknowledged, 40), bed.waiting_for()
    assert reader.is_exact


def test_two_hosts_restore_the_copies_of_a_node_that_is_lost_behind_a_full_backlog(bed):
    source = submit(bed, "aaabbb").source("x")
    Call(source.send, unpackable(400))
    require(await_rest(source) < 400 * FRAME, "the store to fill")
    kill(bed, "n0", wipe=True)
    await_state(bed, "down", "n0")
    assert eventually(lambda: is_all_clear(bed), 25), bed.waiting_for()


def test_what_packing_saves_on_third_copies_does_not_raise_the_limit(bed):
    cluster = submit(bed, "abc")
    source = cluster.source("x")
    # Each byte has four bits, so the blocks pack into half.
    tokens = np.random.default_rng(0).integers(-8, 8, (400 * FRAME, 4 * LANES), np.int8).view(np.int32)
    Call(source.send, tokens)
    await_rest(source)
    limit = cluster.status()["run"]["limit"]
    require(limit > 150 * FRAME, "packing to make room")
    kill(bed, "n0")
    await_state(bed, "down", "n0")
    await_all_clear(bed)
    restart(bed, "n0")
    await_state(bed, "up", "n0")
    await_all_clear(bed)
    assert cluster.status()["run"]["limit"] <= limit + FRAME


def assert_drain_is_refused(bed, *selection, why):
    drain = bed.run("drain", *selection)
    assert drain.returncode != 0 and why in drain.stderr, drain
    assert bed.nodes_that_are("draining") == bed.nodes_that_are("drained") == []


def test_a_drain_is_refused_if_the_backlog_would_fit_only_on_one_host(bed):
    submit(bed, "aaabbbbc").feed("x", unpackable(160))
    assert_drain_is_refused(bed, "--host", "a", why="the backlog takes")
    assert bed.run("drain", "--host", "c").returncode == 0


def test_a_drain_is_refused_if_the_other_disks_could_not_carry_the_program(bed):
    path = bed.folder / "delay.toml"
    path.write_text(
        'frame = 4096\n[inputs]\nx = "f32[lane=16]"\n[stages.y]\nkind = "add"\n'
        'from = ["x", { stream = "x", delay = 600000 }]\n[outputs]\nout = "y"\n'
    )
    start(bed, 6, disk="32MiB").submit(retune.Program.load(path), tune=False)
    assert_drain_is_refused(bed, "n0", "n1", "n2", "n3", why="too small for this program")


def test_a_full_store_is_shown_after_the_cluster_has_shrunk(bed):
    cluster = submit(bed, "abcdef")
    source = cluster.source("x")
    require(eventually(lambda: cluster.status()["run"]["limit"] > 200 * FRAME, 10), "a limit for six nodes")
    require(bed.run("drain", "n0", "n1", "n2", "n3").returncode == 0, "the drain to succeed")
    Call(source.send, unpackable(200))
    await_rest(source)
    run = cluster.status()["run"]
    assert run["ingested"] > 0.95 * run["limit"] and "the disks are full" in str(bed.waiting_for())
