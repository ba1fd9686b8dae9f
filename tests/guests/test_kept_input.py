"""Input is freed only once its outputs are confirmed, or the operator has discarded it."""

import time

import numpy as np
import pytest
from testbed import Call, Reader, eventually, require

import retune

FRAME, FAILS_AT = 256, 2567
DATA = np.arange(4 * 40 * FRAME, dtype=np.int32).reshape(-1, 4)
FRAGILE = f"""
from retune.language import *

@stage
def fragile(x: Read(i32["lane"]), y: Write(i32["lane"])):
    for lane in range(len(x[0])):
        assert x[0, lane] != {DATA[FAILS_AT, 0]}
        y[0, lane] = x[0, lane]
"""


def program(bed, kind="copy", token="i32[lane=4]", frame=FRAME, has_second=False):
    (bed.folder / "fragile.py").write_text(FRAGILE)
    text = f'frame = {frame}\n[inputs]\nx = "{token}"\n[stages.y]\nfrom = "x"\nkind = "{kind}"\n'
    text += '[stages.z]\nfrom = "x"\nkind = "copy"\n' * has_second
    (bed.folder / "scan.toml").write_text(text + '[outputs]\nout = "y"\n' + 'second = "z"\n' * has_second)
    return retune.Program.load(bed.folder / "scan.toml")


def floor(bed):
    return bed.cluster.status()["run"]["floor"]


def fail_a_replacement(bed, has_second=False, is_queued=False):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.replace(program(bed, "fragile.py:fragile", has_second=has_second), "scan2", at=FRAME)
    if is_queued:
        cluster.replace(program(bed), "scan3", at=10**9)
    cluster.feed("x", DATA)
    require(np.array_equal(cluster.read("out").all(), DATA[:FRAME]), "the first program's output")
    with pytest.raises(retune.StageFault):
        cluster.read("scan2.out").all()
    if has_second:
        reader = Reader(cluster, "scan2.second")
        require(eventually(lambda: reader.tokens == len(DATA) - FRAME, 30), "the other output to go on")
    time.sleep(2)
    assert floor(bed) <= FAILS_AT
    assert "kept for" in str(cluster.status()["waiting_for"])
    assert "kept for a guest" in bed.run("stop").stderr
    return cluster


def test_a_queued_replacement_does_not_free_what_a_failed_one_has_left(bed):
    cluster = fail_a_replacement(bed, is_queued=True)
    cluster.add(program(bed), "mended", at=FAILS_AT)
    cluster.source("x").close()
    assert np.array_equal(cluster.read("mended.out").all(), DATA[FAILS_AT:])
    assert eventually(lambda: floor(bed) == len(DATA), 20)


@pytest.mark.parametrize("has_second", [False, True])
def test_the_next_scan_starts_only_once_the_kept_input_is_discarded(bed, has_second):
    cluster = fail_a_replacement(bed, has_second)
    failed = "scan2.out" if has_second else "scan2"
    with pytest.raises(retune.ClusterError, match=f"retune remove {failed} --discard-unread"):
        cluster.replace(program(bed), "scan3")
    assert floor(bed) <= FAILS_AT
    cluster.remove(failed, discard_unread=True)
    cluster.replace(program(bed), "scan3")
    assert eventually(lambda: floor(bed) == len(DATA), 20)


def test_a_halt_does_not_let_a_plain_stop_discard_the_next_scan(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed, "fragile.py:fragile"), subscriptions=["first"])
    cluster.replace(program(bed), "scan2", at=20 * FRAME)
    source = cluster.source("x")
    source.send(DATA[: 15 * FRAME])
    with pytest.raises(retune.StageFault):
        cluster.read("out", subscription="first").all()
    require(cluster.status()["state"] == "halted", "the run to halt")
    source.send(DATA[15 * FRAME :])
    source.close()
    assert bed.run("unsubscribe", "first").returncode == 0
    assert "of `scan2.out` have not been read" in bed.run("stop").stderr


def test_a_fault_that_a_late_reader_meets_in_the_last_scan_does_not_halt_the_next(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed, "fragile.py:fragile"))
    cluster.replace(program(bed), "scan2", at=11 * FRAME)
    cluster.feed("x", DATA)
    live = Call(cluster.read("scan2.out").all)
    with pytest.raises(retune.StageFault):
        cluster.read("out").all()
    time.sleep(3)
    cluster.source("x").close()
    assert live.ends_within(30) and np.array_equal(live.result(), DATA[11 * FRAME :])
    assert floor(bed) <= FAILS_AT


def test_an_output_that_was_never_subscribed_to_is_held_for_its_own_first_reader(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed, has_second=True), subscriptions=[])
    cluster.feed("x", DATA)
    cluster.add(program(bed), "look", best_effort=True)
    cluster.source("x").close()
    for output in "second", "out":
        time.sleep(1)
        assert np.array_equal(cluster.read(output, subscription="archive").all(), DATA)
    assert eventually(lambda: floor(bed) == len(DATA), 20)


def test_ending_the_only_subscription_lets_the_stream_go_on(bed):
    cluster = bed.start(3, disk="32MiB")
    cluster.submit(program(bed, token="u8[lane=64]", frame=4096))
    feed = Call(cluster.feed, "x", np.random.default_rng(0).integers(0, 256, (400 * 4096, 64), np.uint8))
    require(
        eventually(lambda: "disks are full" in str(cluster.status()["waiting_for"]), 30), "the disks to fill"
    )
    assert bed.run("unsubscribe", "default").returncode == 0
    assert feed.ends_within(60) and not feed.error


def test_mends_that_fail_too_free_nothing(bed):
    cluster = fail_a_replacement(bed, is_queued=True)
    for name in "try1", "try2":
        cluster.add(program(bed, "fragile.py:fragile"), name, at=FAILS_AT)
        with pytest.raises(retune.StageFault):
            cluster.read(f"{name}.out").all()
    time.sleep(2)
    assert floor(bed) <= FAILS_AT


def test_input_that_the_last_scan_only_peeked_at_is_kept(bed):
    cluster, path = bed.start(3), bed.folder / "peeking.toml"
    stage = 'from = "x"\nkind = "scramble"\npop = [1]\npeek = [1024]\npush = [1]\nwrites = ["u8"]'
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "i32[lane=4]"\n[stages.y]\n{stage}\n[outputs]\nout = "y"\n'
    )
    cluster.submit(retune.Program.load(path))
    cluster.replace(program(bed, "fragile.py:fragile"), "scan2", at=10 * FRAME)
    cluster.add(program(bed), "look", at=10 * FRAME, best_effort=True)
    cluster.feed("x", DATA)
    assert len(cluster.read("out").all()) == 10 * FRAME
    with pytest.raises(retune.StageFault):
        cluster.read("scan2.out").all()
    time.sleep(2)
    assert floor(bed) <= FAILS_AT


def test_a_guest_with_no_subscription_is_held_for_its_first_reader(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed), subscriptions=[])
    cluster.add(program(bed), "heir", at=0, subscriptions=[])
    cluster.remove("out", at=0)
    cluster.feed("x", DATA, close=True)
    time.sleep(2)
    assert np.array_equal(cluster.read("heir.out").all(), DATA)
