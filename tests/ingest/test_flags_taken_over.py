"""A user's 1 never stands for a loss that a feed stores later, or in a stretch that it only began."""

import signal
from contextlib import suppress

import numpy as np
import pytest
from edge_tools import mark, stored
from files_kit import RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages
from gateway_kit import acknowledged
from testbed import eventually, require

import retune


def submit(bed, stretch):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2, stretch)), f"sample_rate = {RATE}")
    shell.does("submit p.toml --keep 600")
    return shell


def offer(source, rows):
    with suppress(retune.ClusterError):
        source.send(rows[source.position :])
        source.flush()


def false_flags(bed, values, stretch):
    """How many missing samples are called real."""
    end = min(bed.cluster.source("x").position // stretch, bed.cluster.source("arrived").position) * stretch
    is_real = stored(bed, "arrived", 0, end).repeat(stretch, 0) == 1
    return ((stored(bed, "x", 0, end) != values[:end]) & is_real).sum()


def take_over(bed, ending):
    """The feed is paused while the user's source opens. The user's flags are true for all that was stored by then."""
    shell, values, rows = submit(bed, SAMPLES), voltages(800 * SAMPLES, 2), np.ones((800, 2), np.uint8)
    rows[1:-1, 1] = 0
    shell.write("x.vdif", (frame for place, frame in vdif_frames(values).items() if rows[place]))
    feed = bed.processes["feed"] = shell.start("feed x --from x.vdif --rate 8kB/s")
    require(eventually(lambda: mark(bed, "ingested") > 20 * SAMPLES, 30), "input")
    feed.send_signal(signal.SIGSTOP)
    require(eventually(lambda: not any(it["connected"] for it in mark(bed, "sources")), 30), "silence")
    source = bed.cluster.source("arrived")
    rows[acknowledged(bed, "x") // SAMPLES + 10 :] = 1
    offer(source, rows)
    feed.send_signal(ending)
    feed.wait(60)
    return false_flags(bed, values, SAMPLES)


def complete_a_stretch(bed, fed):
    """A feed of so many frames lacks one in the second stretch. The user sends the other samples, and then ones."""
    shell, values = submit(bed, stretch := 4 * SAMPLES), voltages(16 * SAMPLES, 2)
    frames = vdif_frames(values[: fed * SAMPLES])
    shell.write("x.vdif", (frame for place, frame in frames.items() if place != (5, 1)))
    shell.does("feed x --from x.vdif")
    offer(bed.cluster.source("x"), values)
    offer(bed.cluster.source("arrived"), np.ones((4, 2), np.uint8))
    return false_flags(bed, values, stretch)


def test_a_feed_stores_no_loss_under_the_ones_of_a_user_who_has_taken_its_flags(bed):
    assert not take_over(bed, signal.SIGCONT), "missing, and flagged as real"


def test_control_the_feed_never_wakes(bed):
    assert not take_over(bed, signal.SIGKILL)


def test_a_one_is_refused_for_a_stretch_that_a_feed_has_begun_with_a_loss(bed):
    assert not complete_a_stretch(bed, 7), "missing, and flagged as real"


def test_control_the_feed_has_completed_the_stretch(bed):
    assert not complete_a_stretch(bed, 8)


@pytest.mark.parametrize("is_opened_early", [False, True])
@pytest.mark.parametrize("stretch", [4 * SAMPLES, 100 * SAMPLES])
def test_only_the_stretch_that_a_feed_has_begun_needs_a_zero(bed, stretch, is_opened_early):
    shell, values = submit(bed, stretch), voltages(4 * stretch, 2)
    frames = vdif_frames(values[: stretch + 3 * SAMPLES])
    shell.write("x.vdif", (it for place, it in frames.items() if place != (stretch // SAMPLES + 1, 1)))
    shell.does("feed x --from x.vdif")
    source = bed.cluster.source("arrived") if is_opened_early else None
    offer(bed.cluster.source("x"), values)
    source, rows = source or bed.cluster.source("arrived"), np.ones((4, 2), np.uint8)
    with pytest.raises(retune.ClusterError, match=f"at sample {stretch} real, but its samples were stored"):
        source.send(rows[1:])
    rows[1] = 0
    offer(bed.cluster.source("arrived"), rows)
    assert np.array_equal(stored(bed, "arrived", 0, 4 * stretch), rows)


def test_after_a_killed_feed_a_one_is_taken_once_its_samples_are_stored(bed):
    shell, values = submit(bed, SAMPLES), voltages(800 * SAMPLES, 2)
    shell.write("x.vdif", vdif_frames(values).values())
    feed = bed.processes["feed"] = shell.start("feed x --from x.vdif --rate 8kB/s")
    require(eventually(lambda: mark(bed, "ingested") > 20 * SAMPLES, 30), "input")
    feed.kill()
    feed.wait(60)
    source, rows = bed.cluster.source("arrived"), np.ones((800, 2), np.uint8)
    with pytest.raises(retune.ClusterError, match="is not stored yet"):
        source.send(rows[source.position :])
    offer(bed.cluster.source("x"), values)
    offer(source, rows)
    assert np.array_equal(stored(bed, "arrived", 0, len(values)), rows)
