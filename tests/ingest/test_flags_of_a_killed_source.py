"""Acknowledged samples that a fill flags as missing, because their source died before it had sent their flags."""

import time

import numpy as np
import pytest
from edge_tools import mark, stored
from files_kit import RATE, SAMPLES, Shell, copying, flags, make_nodes_distant, vdif_frames, voltages
from gateway_kit import Array, Plain, await_flags, start
from testbed import Reader, eventually, require

ROWS = 200


def acknowledged(bed, input):
    """Of the slice that does not begin at antenna 0."""
    return sum(it["acknowledged"] for it in mark(bed, "sources") if it["input"] == input and it["range"][0])


def kill_before_the_last_flags(bed, feed):
    deadline = time.monotonic() + 30
    while feed.poll() is None and acknowledged(bed, "x") < ROWS * SAMPLES and time.monotonic() < deadline:
        time.sleep(0.002)
    feed.kill()
    feed.wait()
    time.sleep(1)
    return acknowledged(bed, "arrived") * SAMPLES < acknowledged(bed, "x")


def feed_and_fill(bed, kills):
    """The nodes answer 50 ms late. That only lengthens the time for which the flags trail the samples."""
    make_nodes_distant(bed, 0.05)
    shell, line = Shell.of_cluster(bed), "feed x --slice antenna=1 --from 1.vdif"
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    for antenna, rows in enumerate([2 * ROWS, ROWS + 3]):
        shell.write(f"{antenna}.vdif", vdif_frames(voltages(rows * SAMPLES, 1), threads=[antenna]).values())
    for _ in range(8):
        shell.does("submit p.toml")
        shell.does("feed x --slice antenna=0 --from 0.vdif")
        if not kills:
            shell.does(line)
        if not kills or kill_before_the_last_flags(bed, shell.start(line)):
            shell.does("fill x arrived --slice antenna=1")
            require(eventually(lambda: mark(bed, "ingested") >= 2 * ROWS * SAMPLES, 20), "zeros")
            assert_flags_are_true(bed, "x", 2 * ROWS * SAMPLES)
        if not kills:
            return
        shell.does("stop --discard-unread")


def assert_flags_are_true(bed, input, end):
    samples, arrived = (stored(bed, name, 0, end)[:, -1] for name in [input, "arrived"])
    is_real = samples.reshape(len(arrived), -1).all(axis=1)
    wrong = (is_real != arrived).sum()
    assert not wrong, (
        f"{wrong} flags are wrong: {is_real.sum()} stretches are real, and {arrived.sum()} say so"
    )


def test_a_feed_that_is_killed_and_filled_keeps_the_flags_of_its_samples(bed):
    feed_and_fill(bed, kills=True)


def test_control_with_a_feed_that_ends(bed):
    feed_and_fill(bed, kills=False)


def test_a_gateway_that_is_killed_and_filled_keeps_the_flags_of_its_samples(bed):
    make_nodes_distant(bed, 0.05)
    telescope = Plain().submit(bed)
    gateways = [start(bed, f"gateway{n}", telescope, f"--slice=antenna={n}..{n + 2}") for n in (0, 2)]
    array = Array(bed, telescope, lambda _, lane: [gateways[lane // 2]])
    await_flags(bed, telescope, telescope.rate)
    gateways[1].process.kill()
    end = (array.sent // telescope.frame + 10) * telescope.frame
    Shell(bed.folder, bed).does("fill antennas arrived --slice antenna=2..4")
    require(eventually(lambda: mark(bed, "ingested") >= end, 20), "zeros")
    assert_flags_are_true(bed, "antennas", end)


@pytest.mark.parametrize("line", ["feed x --close", "feed x --from x.vdif --close"])
def test_a_killed_feed_keeps_the_flags_of_a_very_lossy_file(bed, line):
    make_nodes_distant(bed, 0.02)
    shell, is_kept = Shell.of_cluster(bed), np.random.default_rng(0).random((3000, 2)) < 0.5
    is_kept[[0, -1]] = True
    copying(
        bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}", frame=50 * SAMPLES
    )
    frames = vdif_frames(values := voltages(len(is_kept) * SAMPLES, 2))
    shell.write("x.vdif", (frame for place, frame in frames.items() if is_kept[place]))
    shell.does("submit p.toml")
    feed = shell.start("feed x --from x.vdif --rate 64kB/s")
    require(eventually(lambda: mark(bed, "ingested") > 1200 * SAMPLES, 60), "two batches")
    feed.kill()
    require(feed.wait() < 0, "a kill")
    shell.does(line)
    samples, arrived = shell.output("out_x"), shell.output("out_arrived")
    assert np.array_equal(arrived, is_kept[: len(samples) // SAMPLES] if "--from" not in line else is_kept)
    assert np.array_equal(samples, (values * is_kept.repeat(SAMPLES, 0))[: len(samples)])


def test_a_lossy_feed_needs_no_controller_and_keeps_its_flags_through_a_fill(bed):
    make_nodes_distant(bed, 0.1)
    shell, is_kept = Shell.of_cluster(bed), np.random.default_rng(0).random((4000, 2)) < 0.5
    is_kept[[0, -1]] = True
    copying(
        bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}", frame=20 * SAMPLES
    )
    frames = vdif_frames(voltages(len(is_kept) * SAMPLES, 2))
    shell.write("x.vdif", (frame for place, frame in frames.items() if is_kept[place]))
    shell.does("submit p.toml --keep 600")
    reader, feed = Reader(bed.cluster, "out_x"), shell.start("feed x --from x.vdif --rate 64kB/s")
    bed.processes["feed"] = feed
    require(eventually(lambda: reader.tokens, 60), "output")
    bed.processes["controller"].kill()
    assert eventually(lambda: reader.tokens > 2200 * SAMPLES, 60)
    feed.kill()
    bed.spawn("controller", bed.processes["controller"].args)
    shell.does("fill x arrived")
    time.sleep(2)
    shell.does("feed x --from x.vdif --close")
    assert_flags_are_true(bed, "x", len(is_kept) * SAMPLES)
