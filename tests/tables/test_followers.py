"""The nodes keep each version of a table until `retune tables --save DIR --follow` has saved it."""

import signal
import tempfile
import time

import numpy as np
import pytest

import retune
from edge_tools import launch, mark
from testbed import Call, Reader, eventually, require
from witness import assert_in_time

GAIN = 'frame = {frame}\n[inputs]\nx = "f32[lane={lanes}]"\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'
LARGE = """
from retune.language import *
@stage(independent="lane")
def large(x: Read(f32["lane"]), y: Write(f32["lane"]), t: Table(f32["k=10485760"])):
    y[0] = x[0] * t[0]
"""
GUEST = '[inputs]\nx = "f32[lane=4]"\n[stages.s]\nkind = "large.py:large"\nfrom = "x"\nt = {value}.0\n[outputs]\nout = "s"\n'
SAMPLES = np.ones((4096, 4), np.float32)


def start_a_follower(bed, frame, lanes, **options):
    (bed.folder / "gain.toml").write_text(GAIN.format(frame=frame, lanes=lanes))
    bed.cluster.submit(retune.Program.load(bed.folder / "gain.toml"), **options)
    return follow(bed)


def follow(bed, folder="history"):
    follower = launch(bed, folder, "tables", "--save", bed.folder / folder, "--follow")
    require(eventually((bed.folder / folder / "history.toml").exists, 30), "a first save")
    return follower


def subscription(bed):
    return (bed.folder / "history/subscription").read_text().strip()


def pause_a_follower(bed, frame, lanes, **options):
    follower = start_a_follower(bed, frame, lanes, **options)
    follower.send_signal(signal.SIGSTOP)
    return follower


def change_the_leader(bed):
    bed.processes["controller"].kill()
    bed.processes["controller"].wait()
    bed.spawn("controller", bed.processes["controller"].args)


def set_three_versions(bed):
    for step in (2, 1, 3):
        bed.cluster.set_table("gain.gains", np.full(4, step + 1, np.float32), at=step * 512)


def pass_all_versions(bed):
    bed.cluster.feed("x", SAMPLES, close=True)
    output = bed.cluster.read("out").all()
    require(eventually(lambda: mark(bed, "floor") > 2048, 30), "output to pass all versions")
    return output


def assert_the_history_replays(bed, follower, output):
    assert follower.wait(60) == 0, follower.stderr.read()
    np.save(bed.folder / "in.npy", SAMPLES)
    files = ["--input", f"x={bed.folder}/in.npy", "--output", f"out={bed.folder}/again.npy"]
    replay = bed.run("reference", bed.folder / "gain.toml", "--history", bed.folder / "history", *files)
    assert replay.returncode == 0 and np.array_equal(np.load(bed.folder / "again.npy"), output), replay.stderr


@pytest.mark.parametrize("then", ["nothing", "a_new_leader", "another_follower"])
def test_a_follower_gets_the_versions_that_output_passed_while_it_was_not_looking(bed, then):
    bed.start(2)
    follower = pause_a_follower(bed, frame=64, lanes=4)
    set_three_versions(bed)
    if then == "a_new_leader":
        change_the_leader(bed)
    output = pass_all_versions(bed)
    if then == "another_follower":
        require(follow(bed, "other").wait(60) == 0, "the other follower to finish")

    follower.send_signal(signal.SIGCONT)

    assert_the_history_replays(bed, follower, output)


@pytest.mark.parametrize("end", ["SIGINT", "SIGTERM", "SIGKILL"])
def test_a_follower_that_is_started_again_gets_the_versions_that_it_missed(bed, end):
    cluster = bed.start(2)
    follower = start_a_follower(bed, frame=64, lanes=4)
    follower.send_signal(signal.Signals[end])
    assert follower.wait(30) == -signal.Signals[end]
    set_three_versions(bed)
    output = pass_all_versions(bed)
    change_the_leader(bed)
    assert subscription(bed) in bed.run("status").stdout

    assert_the_history_replays(bed, follow(bed), output)
    assert mark(bed, "history_subscriptions") == []
    cluster.stop()


@pytest.mark.timed(anywhere=True)
def test_a_stop_waits_for_a_follower_that_is_a_moment_behind(bed):
    cluster = bed.start(2)
    follower = pause_a_follower(bed, frame=64, lanes=4)
    set_three_versions(bed)
    output = pass_all_versions(bed)
    began, stop = time.monotonic(), Call(cluster.stop)
    assert not stop.ends_within(0.5)

    follower.send_signal(signal.SIGCONT)

    assert_the_history_replays(bed, follower, output)
    assert stop.ends_within(60)
    assert_in_time(not stop.error, f"{stop.error}", (began, time.monotonic()))


def test_a_follower_that_is_paused_throughout_a_stop_gets_all_versions(bed):
    cluster = bed.start(2)
    follower = pause_a_follower(bed, frame=64, lanes=4)
    set_three_versions(bed)
    output = pass_all_versions(bed)
    with pytest.raises(retune.ClusterError, match=subscription(bed)):
        cluster.stop()

    follower.send_signal(signal.SIGCONT)

    assert_the_history_replays(bed, follower, output)


def test_a_stop_is_refused_while_a_history_has_all_versions_but_does_not_reach_far_enough(bed):
    cluster = bed.start(2)
    follower = start_a_follower(bed, frame=64, lanes=4)
    require(eventually(lambda: mark(bed, "history_subscriptions")[0]["unsaved_versions"] == 0, 30), "a confirmation")
    follower.kill()
    pass_all_versions(bed)

    with pytest.raises(retune.ClusterError, match=subscription(bed)):
        cluster.stop()
    cluster.stop(discard_unread=True)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"))
    assert mark(bed, "history_subscriptions") == []


def test_an_update_that_needs_the_room_names_the_subscription_which_can_then_be_ended(bed):
    """Versions of 4 MiB are set until the nodes have no more room. Then output passes them all."""
    cluster, lanes = bed.start(2), 1 << 20
    follower = pause_a_follower(bed, frame=1, lanes=lanes)
    with pytest.raises(retune.ClusterError, match="once output has passed"):
        for step in range(1, 64):
            cluster.set_table("gain.gains", np.full(lanes, step + 1, np.float32), at=step)
    consumer = Call(lambda: sum(map(len, cluster.read("out"))))
    cluster.feed("x", np.ones((step + 2, lanes), np.float32), close=True)
    require(consumer.ends_within(60) and eventually(lambda: mark(bed, "floor") > step, 30), "output to pass them")

    assert mark(bed, "history_subscriptions")[0]["unsaved_versions"] >= step - 1
    # The follower may have confirmed the program's own version before it was paused, which frees the room for one.
    with pytest.raises(retune.ClusterError, match=f"unsubscribe {subscription(bed)}"):
        for at in (1 << 40, 1 << 41):
            cluster.set_table("gain.gains", np.zeros(lanes, np.float32), at=at)
    assert bed.run("unsubscribe", subscription(bed)).stderr == ""
    cluster.set_table("gain.gains", np.zeros(lanes, np.float32))
    follower.send_signal(signal.SIGCONT)
    assert follower.wait(60) == 1
    cluster.stop()


@pytest.mark.parametrize("event", ["a_new_leader", "a_wrong_folder", "unsubscribing"])
def test_versions_are_not_kept_for_a_follower_that_has_them_or_has_no_subscription(bed, event):
    """They would take the room of updates and guests. The stream stays open, so that no follower leaves."""
    cluster = bed.start(2)
    follower = start_a_follower(bed, frame=64, lanes=4)
    if event == "a_new_leader":
        change_the_leader(bed)
    elif event == "a_wrong_folder":
        (bed.folder / "other").mkdir()
        (bed.folder / "other/history.toml").write_text("rubbish")
        require(bed.run("tables", "--save", bed.folder / "other", "--follow").returncode == 1, "a second follower to fail")
    else:
        cluster.unsubscribe(subscription(bed))
        assert follower.wait(30) == 1 and subscription(bed) in follower.stderr.read()
    set_three_versions(bed)
    cluster.feed("x", SAMPLES)
    Reader(cluster)

    def are_gone():
        return "gone" in bed.run("tables", "--save", tempfile.mkdtemp(dir=bed.folder)).stderr

    assert eventually(are_gone, 30)


def test_a_guest_that_needs_the_room_is_refused_until_the_follower_has_saved_retired_tables(bed):
    """The nodes have room for two tables of 40 MiB, but not for three."""
    cluster = bed.start(2)
    follower = pause_a_follower(bed, frame=4096, lanes=4, lead=1)
    bed.keep_feeding(SAMPLES, times_a_second=10)
    Reader(cluster)
    (bed.folder / "large.py").write_text(LARGE)

    refusals = []

    def has_joined(value):
        (bed.folder / "guest.toml").write_text(GUEST.format(value=value))
        try:
            cluster.add(retune.Program.load(bed.folder / "guest.toml"), f"g{value}", best_effort=True)
        except retune.ClusterError as error:
            require("room for" in str(error), f"no other refusal than for room, not {error}")
            refusals.append(str(error))
            return False
        cluster.remove(f"g{value}")
        return True

    require(has_joined(2) and has_joined(3), "two guests to join")

    # The subscription is to blame once one of those has retired.
    assert eventually(lambda: not has_joined(4) and subscription(bed) in refusals[-1], 60)
    follower.send_signal(signal.SIGCONT)
    assert eventually(lambda: has_joined(4), 60)
    assert all(any(bed.folder.glob(f"history/{guest}.*")) for guest in ("g2", "g3"))


def test_the_earliest_position_does_not_fall_back_when_a_follower_has_caught_up(bed):
    """Or of two updates at that position, the older would outlast the newer."""
    cluster = bed.start(2)
    follower = pause_a_follower(bed, frame=4096, lanes=4, lead=1)
    set_three_versions(bed)
    bed.keep_feeding(SAMPLES, times_a_second=10)
    Reader(cluster)
    require(eventually(lambda: mark(bed, "floor") > 50 * len(SAMPLES), 60), "output to flow")
    before = mark(bed, "earliest_update")
    follower.send_signal(signal.SIGCONT)
    time.sleep(2)
    assert mark(bed, "earliest_update") >= before


def test_following_needs_the_right_to_read(bed):
    cluster = bed.start(2, credentials=True)
    (bed.folder / "gain.toml").write_text(GAIN.format(frame=64, lanes=4))
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"))
    bed.file = bed.folder / "watch.toml"
    refusal = bed.run("tables", "--save", bed.folder / "other", "--follow")
    assert refusal.returncode == 1 and "read" in refusal.stderr and mark(bed, "history_subscriptions") == []

    bed.file = bed.folder / "read.toml"
    follower = follow(bed)
    set_three_versions(bed)
    assert_the_history_replays(bed, follower, pass_all_versions(bed))


def test_the_earliest_position_that_a_new_leader_names_will_do(bed):
    cluster = bed.start(2)
    start_a_follower(bed, frame=4096, lanes=4, lead=1)
    bed.keep_feeding(SAMPLES, times_a_second=10)
    Reader(cluster)
    require(eventually(lambda: mark(bed, "floor") > 30 * len(SAMPLES), 30), "output to flow")
    change_the_leader(bed)

    at = mark(bed, "earliest_update")
    time.sleep(1)
    update = Call(cluster.set_table, "gain.gains", np.zeros(4, np.float32), at=at)

    assert update.ends_within(30) and not update.error, update.error


def test_a_follower_names_its_subscription_again_if_that_file_is_moved(bed):
    bed.start(2)
    start_a_follower(bed, 64, 4)
    name = subscription(bed)
    (bed.folder / "history/subscription").unlink()
    assert eventually((bed.folder / "history/subscription").exists, 30)
    assert subscription(bed) == name
