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


def assert_a_mend_gets_all(bed, at):
    with pytest.raises(retune.StageFault):
        bed.cluster.read("scan2.out").all()
    time.sleep(2)
    assert f"from position {at}" in str(bed.cluster.status()["waiting_for"])
    bed.cluster.add(program(bed), "mended", at=at)
    bed.cluster.source("x").close()
    assert np.array_equal(bed.cluster.read("mended.out").all(), DATA[at:])


@pytest.mark.parametrize("best_effort", [True, False])
def test_a_guest_that_starts_with_a_scan_which_fails_at_once_is_no_heir(bed, best_effort):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.replace(program(bed, "fragile.py:fragile"), "scan2", at=FAILS_AT)
    cluster.add(program(bed), "look", at=FAILS_AT, best_effort=best_effort)
    Reader(cluster, "look.out", best_effort=best_effort)
    cluster.feed("x", DATA)
    cluster.read("out").all()
    assert_a_mend_gets_all(bed, FAILS_AT)


def test_an_older_best_effort_guest_does_not_stand_in_for_a_failed_heir(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.add(program(bed), "look", at=0, best_effort=True)
    cluster.add(program(bed, "fragile.py:fragile"), "scan2", at=FRAME)
    cluster.remove("out", at=FRAME)
    cluster.feed("x", DATA)
    cluster.read("out").all()
    assert_a_mend_gets_all(bed, FAILS_AT)


def start_wide_scan(bed, at):
    """Its firings take 2,048 tokens each, and the one that begins at 2,048 fails."""
    cluster = bed.start(3)
    cluster.submit(program(bed), keep=0)
    text = FRAGILE.replace('Read(i32["lane"])', 'Read(i32["lane"], pop=2048)')
    (bed.folder / "wide.py").write_text(text.replace("assert x[0,", f"assert x[{FAILS_AT - 2048},"))
    cluster.replace(program(bed, "wide.py:fragile"), "scan2", at=at)
    return cluster


def test_a_mend_can_start_where_the_failed_firing_did(bed):
    cluster = start_wide_scan(bed, at=0)
    cluster.feed("x", DATA)
    with pytest.raises(retune.StageFault):
        cluster.read("scan2.out", subscription="early").all()
    assert_a_mend_gets_all(bed, 2048)


def test_a_dump_gets_the_failed_firing_although_the_floor_had_entered_it(bed):
    cluster, pause_at = start_wide_scan(bed, at=0), 3000
    reader, source = Reader(cluster, "scan2.out"), cluster.source("x")
    source.send(DATA[:pause_at])
    source.flush()
    time.sleep(2)
    source.send(DATA[pause_at:])
    source.flush()
    assert reader.call.ends_within(30)
    time.sleep(2)
    assert np.array_equal(np.load(cluster.dump(bed.folder / "step.npy", 2048, 4096)), DATA[2048:4096])
    assert floor(bed) < 4096
    assert_a_mend_gets_all(bed, floor(bed))


def test_a_best_effort_guest_that_fails_beside_a_younger_main_program_holds_nothing(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.add(program(bed, "fragile.py:fragile"), "look", at=0, best_effort=True)
    cluster.add(program(bed), "scan2", at=FRAME)
    cluster.remove("out", at=FRAME)
    cluster.feed("x", DATA, close=True)
    with pytest.raises(retune.StageFault):
        cluster.read("look.out", best_effort=True).all()
    for output in "out", "scan2.out":
        cluster.read(output).all()
    assert eventually(lambda: floor(bed) == len(DATA), 20)


def test_a_best_effort_guest_that_failed_long_ago_does_not_hold_a_pause_between_scans(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.add(program(bed, "fragile.py:fragile"), "look", at=0, best_effort=True)
    look, _ = Reader(cluster, "look.out", best_effort=True), Reader(cluster)
    cluster.feed("x", DATA[: 12 * FRAME])
    require(look.call.ends_within(20) and isinstance(look.call.error, retune.StageFault), "the fault")
    require(eventually(lambda: "is left out" in bed.run("why").stdout, 30), "the guest to be retired")
    cluster.add(program(bed), "next", at=30 * FRAME)
    require(
        eventually(lambda: not bed.run("remove", "out", "--at", str(25 * FRAME)).returncode, 20),
        "the removal",
    )
    Reader(cluster, "next.out")
    cluster.feed("x", DATA[12 * FRAME :])
    assert eventually(lambda: floor(bed) == len(DATA), 20)


def test_a_run_does_not_forget_the_scan_for_which_input_is_kept(bed):
    cluster, path = bed.start(3), bed.folder / "stepping.toml"
    stage = 'from = "x"\nkind = "scramble"\npop = [4096]\npush = [1]\nwrites = ["u8"]'
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "i32[lane=4]"\n[stages.y]\n{stage}\n[outputs]\nout = "y"\n'
    )
    cluster.submit(retune.Program.load(path))
    cluster.replace(program(bed, "fragile.py:fragile"), "scan2", at=10 * FRAME)
    for index in range(8):
        cluster.add(program(bed), f"g{index}", at=index * FRAME, best_effort=True)
        cluster.remove(f"g{index}", at=(index + 1) * FRAME, discard_unread=True)
    cluster.replace(program(bed), "scan3", at=10**9)
    scan, _ = Reader(cluster, "scan2.out"), Reader(cluster)
    cluster.feed("x", DATA)
    require(scan.call.ends_within(30) and isinstance(scan.call.error, retune.StageFault), "the fault")
    require(eventually(lambda: "is left out" in bed.run("why").stdout, 40), "guests to be retired")
    assert not eventually(lambda: floor(bed) > 4096, 30)


def test_a_best_effort_look_at_the_fault_frees_nothing(bed):
    cluster = fail_a_replacement(bed)
    cluster.add(program(bed), "look", at=FAILS_AT, best_effort=True)
    time.sleep(4)
    assert_a_mend_gets_all(bed, FAILS_AT)


def long_firing(bed, first):
    """A program whose second firing begins at this token, and fails."""
    stage = FRAGILE.replace('Read(i32["lane"]', f'Read(i32["lane"], pop={first}')
    (bed.folder / "long.py").write_text(stage.replace(str(DATA[FAILS_AT, 0]), str(DATA[first, 0])))
    return program(bed, "long.py:fragile")


@pytest.mark.parametrize("how", ["joined", "joined_at_its_start", "next_scan"])
def test_a_program_that_starts_inside_a_failed_firing_frees_none_of_it(bed, how):
    cluster, first = bed.start(3), 16 * FRAME
    cluster.submit(program(bed))
    cluster.replace(long_firing(bed, first), "scan2", at=0)
    if how == "next_scan":
        cluster.replace(program(bed), "other", at=2 * first - FRAME)
    else:
        at = first + 8 * FRAME * (how == "joined")
        cluster.add(program(bed, 'accumulate"\noverflow = "wrap'), "other", at=at)
    scan = Reader(cluster, "scan2.out")
    Reader(cluster, "other.out")
    cluster.feed("x", DATA)
    require(scan.call.ends_within(30) and isinstance(scan.call.error, retune.StageFault), "the fault")
    assert not eventually(lambda: floor(bed) >= 2 * first, 6)
    kept = np.load(cluster.dump(bed.folder / "kept.npy", first, 2 * first))
    assert np.array_equal(kept, DATA[first : 2 * first])
    cluster.remove("scan2", discard_unread=True)
    assert eventually(lambda: floor(bed) >= 2 * first, 30)


def test_a_sound_output_of_the_failed_scan_frees_nothing_when_the_mend_fails_too(bed):
    cluster = fail_a_replacement(bed, has_second=True)
    (bed.folder / "later.py").write_text(FRAGILE.replace(str(DATA[FAILS_AT, 0]), str(DATA[FAILS_AT + 10, 0])))
    cluster.add(program(bed, "later.py:fragile"), "mended", at=FAILS_AT)
    with pytest.raises(retune.StageFault):
        cluster.read("mended.out").all()
    assert not eventually(lambda: floor(bed) > FAILS_AT + 10, 6)


@pytest.mark.parametrize("at", [7936, 6000])
def test_a_side_guest_that_fails_across_a_handover_keeps_nothing(bed, at):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.add(long_firing(bed, 4096), "side", at=0)
    cluster.replace(program(bed), "scan2", at=at)
    side, *_ = (Reader(cluster, name) for name in ("side.out", "out", "scan2.out"))
    cluster.feed("x", DATA)
    require(side.call.ends_within(40) and isinstance(side.call.error, retune.StageFault), "the fault")
    assert eventually(lambda: floor(bed) > 8192, 30), bed.waiting_for()


# Where a program with a step of 16 has its first turn after the fault.
NEXT_TURN = 2576


def stepping(bed):
    text = FRAGILE.replace('Read(i32["lane"]', 'Read(i32["lane"], pop=16').replace("!= ", "!= -")
    (bed.folder / "step.py").write_text(text)
    return program(bed, "step.py:fragile")


@pytest.mark.parametrize("is_replacement", [True, False])
def test_a_viewer_of_a_failed_scan_frees_nothing(bed, is_replacement):
    cluster = bed.start(3)
    cluster.submit(stepping(bed))
    if is_replacement:
        cluster.replace(program(bed, "fragile.py:fragile"), "scan2", at=FAILS_AT)
    else:
        cluster.add(program(bed, "fragile.py:fragile"), "scan2", at=FRAME)
        cluster.remove("out", at=NEXT_TURN)
    cluster.replace(program(bed), "scan3", at=10**9)
    Reader(cluster, "scan2.out", subscription="look", best_effort=True)
    require(eventually(lambda: "look" in str(cluster.status()["run"]["subscriptions"]), 20), "the viewer")
    scan, _ = Reader(cluster, "scan2.out"), Reader(cluster)
    cluster.feed("x", DATA)
    require(scan.call.ends_within(30) and isinstance(scan.call.error, retune.StageFault), "the fault")
    # A replacement holds the floor at its fault, and so cannot be retired.
    if not is_replacement:
        require(eventually(lambda: "is left out" in bed.run("why").stdout, 40), "the scan to be retired")
    kept = FAILS_AT if is_replacement else NEXT_TURN
    assert not eventually(lambda: floor(bed) > kept, 3)
    cluster.add(program(bed), "mended", at=kept)
    cluster.source("x").close()
    assert np.array_equal(cluster.read("mended.out").all(), DATA[kept:])
    assert eventually(lambda: floor(bed) == len(DATA), 20)


def test_a_monitor_is_no_heir_of_a_scan_that_fails_within_the_last_step_of_the_old_one(bed):
    cluster = bed.start(3)
    cluster.submit(stepping(bed))
    cluster.replace(program(bed, "fragile.py:fragile"), "scan2", at=FAILS_AT - 4)
    cluster.add(stepping(bed), "monitor", at=FRAME)
    scan, *_ = (Reader(cluster, name) for name in ("scan2.out", "out", "monitor.out"))
    cluster.feed("x", DATA)
    require(scan.call.ends_within(30) and isinstance(scan.call.error, retune.StageFault), "the fault")
    assert not eventually(lambda: floor(bed) > NEXT_TURN, 5)
    cluster.remove("scan2", discard_unread=True)
    assert eventually(lambda: floor(bed) == len(DATA), 30)


def test_a_side_guest_that_failed_long_ago_does_not_hold_a_scan_that_is_only_viewed(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.add(program(bed, "fragile.py:fragile"), "side", at=0)
    side, _ = Reader(cluster, "side.out"), Reader(cluster)
    cluster.feed("x", DATA)
    require(side.call.ends_within(30) and isinstance(side.call.error, retune.StageFault), "the fault")
    require(eventually(lambda: floor(bed) == len(DATA), 20), "the floor to pass the fault")
    cluster.replace(program(bed), "scan2", at=len(DATA) + FRAME, subscriptions=[])
    Reader(cluster, "scan2.out", best_effort=True)
    cluster.feed("x", DATA + DATA.size)
    assert eventually(lambda: floor(bed) == 2 * len(DATA), 20), bed.waiting_for()


RING = """
from retune.language import *

@stage(independent="lane")
def ring(x: Read(i32["lane"]), y: Write(i32["lane"]), past: State(i32["lane", "n=100000"]), i: State(i32["lane"])):
    assert x[0] != {bad}
    past[i] = x[0]
    y[0] = past[i]
    i = (i + 1) % 100000
"""


def test_a_scan_with_state_is_mended_although_its_kept_input_has_filled_the_disks(bed):
    def scan(name, bad):
        (bed.folder / f"{name}.py").write_text(RING.format(bad=bad))
        return program(bed, f"{name}.py:ring", "i32[lane=16]", 4096)

    cluster, at = bed.start(2, disk="64MiB"), 100_000
    tokens = np.random.default_rng(0).integers(0, 2**31, (1_200_000, 16), np.int32)
    tokens[at, 0] = -1
    cluster.submit(program(bed, token="i32[lane=16]", frame=4096))
    cluster.replace(scan("failing", bad=-1), "scan2", at=0)
    reader = Reader(cluster, "scan2.out")
    Call(cluster.feed, "x", tokens, close=True)
    require(reader.call.ends_within(40) and isinstance(reader.call.error, retune.StageFault), "the fault")
    require(eventually(lambda: "disks are full" in str(cluster.status()), 30), "the disks to fill")
    time.sleep(1)
    cluster.add(scan("sound", bad=-2), "mended", at=at, force=True)
    assert np.array_equal(cluster.read("mended.out").all(), tokens[at:])


def test_mends_that_fail_beside_a_monitor_free_nothing(bed):
    cluster = bed.start(3)
    cluster.submit(program(bed))
    cluster.replace(program(bed, "fragile.py:fragile"), "scan2", at=0)
    cluster.add(program(bed), "monitor", at=0)
    scan, _ = Reader(cluster, "scan2.out"), Reader(cluster, "monitor.out")
    cluster.feed("x", DATA)
    require(scan.call.ends_within(30) and isinstance(scan.call.error, retune.StageFault), "the fault")
    for at in FAILS_AT, FAILS_AT + 10:
        (bed.folder / "later.py").write_text(FRAGILE.replace(str(DATA[FAILS_AT, 0]), str(DATA[at + 10, 0])))
        cluster.add(program(bed, "later.py:fragile"), f"mend{at}", at=at)
        with pytest.raises(retune.StageFault):
            cluster.read(f"mend{at}.out").all()
        assert not eventually(lambda end=at + 10: floor(bed) > end, 3)
