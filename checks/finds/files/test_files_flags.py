"""A feed of VDIF or GUPPI RAW files is two sources: one of samples, and one of flags."""

import subprocess
import time

import pytest
from files_kit import RATE, SAMPLES, Shell, copying, flags, make_nodes_distant, vdif_frames, voltages
from testbed import require


def feed_two_inputs(bed, order):
    """Two inputs share `arrived`. Only the file of `y` lacks a frame."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", y="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    shell.write("x.vdif", vdif_frames(voltages(20 * SAMPLES, 2)).values())
    frames = vdif_frames(voltages(20 * SAMPLES, 2))
    del frames[7, 1]
    shell.write("y.vdif", frames.values())
    shell.does(f"feed {order[0]} --from {order[0]}.vdif")
    if not shell.tries(f"feed {order[1]} --from {order[1]}.vdif")[0]:
        return
    for name in ["x", "y", "arrived"]:
        shell.does(f"feed {name} --close")
    require(not shell.output("out_y")[7 * SAMPLES : 8 * SAMPLES, 1].any(), "zeros for the missing frame")
    assert shell.output("out_arrived")[7, 1] == 0, (
        "the feed succeeded, and the zeros of a missing frame are flagged as real"
    )


@pytest.mark.open_bug("A69")
def test_a_missing_frame_is_not_flagged_as_real_because_another_inputs_feed_came_first(bed):
    feed_two_inputs(bed, "xy")


def test_control_a_missing_frame_is_flagged_if_its_feed_comes_first(bed):
    feed_two_inputs(bed, "yx")


def close_and_read(bed, lines):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    shell.write("x.vdif", vdif_frames(voltages(23 * SAMPLES, 2)).values())
    for line in lines:
        shell.does(line)
    stuck = []
    for name in ["out_x", "out_arrived"]:
        try:
            shell.tries(f"read {name} --to {name}.npy", seconds=10)
        except subprocess.TimeoutExpired:
            stuck.append((name, len(shell.load(f"{name}.npy"))))
    assert not stuck, f"these readers never end: {stuck}; the cluster waits for {bed.waiting_for()}"


@pytest.mark.open_bug("B60")
def test_a_bare_close_ends_a_stream_whose_flags_feed_has_made(bed):
    close_and_read(bed, ["feed x --from x.vdif", "feed x --close"])


def test_control_a_close_with_the_file_ends_the_flags_too(bed):
    close_and_read(bed, ["feed x --from x.vdif --close"])


def kill_between_samples_and_flags(bed, options):
    """The nodes answer 50 ms late. That only lengthens the time for which the flags trail the samples."""
    make_nodes_distant(bed, 0.05)
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.write("x.vdif", vdif_frames(voltages(203 * SAMPLES, 2)).values())
    line, staged = f"feed x --from x.vdif {options}", 0

    def acknowledged():
        return {it["input"]: it["acknowledged"] for it in bed.cluster.status()["run"]["sources"]}

    for _ in range(12):
        shell.does("submit p.toml")
        feed, deadline = shell.start(line), time.monotonic() + 30
        while (
            feed.poll() is None and acknowledged().get("x") != 203 * SAMPLES and time.monotonic() < deadline
        ):
            time.sleep(0.002)
        feed.kill()
        if feed.wait() < 0 and acknowledged().get("arrived", 0) < 203:
            staged += 1
            said = shell.tries(line)[1]
            rows = bed.cluster.source("arrived").position
            assert rows == 203, (
                f"the stream has {rows} of 203 rows of flags after the feed was repeated: {said}"
            )
        shell.does("stop --discard-unread")
    require(staged, "a kill while the flags trailed")


@pytest.mark.open_bug("B60")
def test_a_feed_that_is_killed_before_its_last_flags_goes_on(bed):
    kill_between_samples_and_flags(bed, "")


def test_control_a_closing_feed_that_is_killed_there_goes_on(bed):
    kill_between_samples_and_flags(bed, "--close")
