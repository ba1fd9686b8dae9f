"""One flipped bit in the control store, which has no checksums of its own."""

import signal
import time

import numpy as np
import pytest
from etcd_kit import Members
from guards_kit import find_in_etcd, flip, gain_program, output_for_ones, run, start, stop
from rogue_caller import encode
from testbed import RETUNE, eventually, require

import retune

AT, TOKENS = 50_000, 100_000
# How a table's version stores `from: Some(AT), expired: false`.
POSITION = encode(1, AT, 0)


def judge(output):
    assert output is not None, "there is no output"
    wrong = np.flatnonzero(output != np.where(np.arange(TOKENS) < AT, 1, 2))
    assert not len(wrong), f"{len(wrong)} tokens are wrong, from {wrong[0]} to {wrong[-1]}"


def flip_in_member(folder):
    database = folder / "member/snap/db"
    places = find_in_etcd(database, POSITION)
    require(len(places) == 1, f"one live copy of the update, and not {len(places)}")
    flip(database, places[0] + 3, 0)


def down_and_up(bed, is_flipped):
    folder = bed.folder / "local"
    up = [
        RETUNE,
        "up",
        "--etcd",
        "--nodes",
        3,
        "--dir",
        folder,
        "--cores",
        1,
        "--memory",
        "128MiB",
        "--disk",
        "64MiB",
    ]
    try:
        require(run(*up).returncode == 0, "a cluster")
        cluster = retune.Cluster(folder / "cluster.toml")
        cluster.submit(gain_program(bed.folder))
        cluster.set_table("gains", np.full(4, 2.0), at=AT)
        time.sleep(1)
        require(run(RETUNE, "down", "--dir", folder).returncode == 0, "it to stop")
        if is_flipped:
            flip_in_member(folder / "etcd0")
        again = run(*up, seconds=120)
        assert again.returncode == 0, again.stderr
        judge(output_for_ones(retune.Cluster(folder / "cluster.toml"), TOKENS))
    finally:
        run(RETUNE, "down", "--dir", folder)


@pytest.mark.open_bug("A73", timing=True, only=AssertionError)
def test_a_flipped_bit_in_one_member_of_etcd_changes_no_output_after_down_and_up(bed):
    down_and_up(bed, True)


def test_control_down_and_up_with_no_flipped_bit(bed):
    down_and_up(bed, False)


def rolling_restart(bed, is_flipped):
    with Members(bed) as members:
        members.cluster.set_table("gains", np.full(4, 2.0), at=AT)
        time.sleep(1)
        members.signal(0, signal.SIGSTOP)
        if is_flipped:
            flip_in_member(members.data / "etcd0")
        members.signal(0, signal.SIGCONT)
        for name in ["controller", *bed.names]:
            stop(bed, name)
            start(bed, name)
            time.sleep(1)
            require(eventually(lambda: bed.nodes_that_are("up") == bed.names, 20), "all nodes to be up")
        judge(output_for_ones(members.cluster, TOKENS))


@pytest.mark.open_bug("A73", timing=True, only=AssertionError)
def test_a_flipped_bit_in_one_member_of_etcd_changes_no_output_after_a_rolling_restart(bed):
    rolling_restart(bed, True)


def test_control_a_rolling_restart_with_no_flipped_bit(bed):
    rolling_restart(bed, False)
