"""A feed of VDIF or GUPPI RAW files is two sources: one of samples, and one of flags."""

import pytest
from files_kit import RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages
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
