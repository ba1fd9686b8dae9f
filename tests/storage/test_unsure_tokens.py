"""A source goes together with the proof of two disks, so no scan can show how far it had been read."""

import gc
import shutil
import subprocess

import numpy as np
import pytest
from durability_kit import await_state, kill, reboot, restart, start
from testbed import eventually, noise, require

import retune

FRAME, LANES = 1024, 4
REAL = noise(8 * FRAME, LANES)
OTHER = noise(2 * FRAME, LANES) + 1


def of_run(bed, name):
    return bed.cluster.status()["run"][name]


def submit(bed, **options):
    cluster = start(bed, 3)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, **options)
    # It holds the input, and reads it only in the end.
    cluster.read("out", subscription="late")
    return cluster


def take(consumer, count):
    tokens = [next(consumer)]
    while consumer.position < count:
        tokens.append(next(consumer))
    return np.concatenate(tokens)


def cut_the_power(bed):
    kill(bed, "controller", *bed.names)
    restart(bed, "controller")
    reboot(bed, *bed.names)


def read_unheard_and_lose_it(bed, disks):
    """One reader has had tokens of which no controller has heard. Every disk then comes back without them."""
    early, source = bed.cluster.read("out", subscription="early"), bed.cluster.source("x")
    source.send(REAL[:100])
    source.flush()
    require(eventually(lambda: of_run(bed, "ingested") == 100, 20), "the leader to hear of the first tokens")
    for name in bed.names:
        shutil.copytree(bed._data / name, bed._data / f"{name}.old")
    kill(bed, "controller")
    source.send(REAL[100:])
    source.flush()
    np.testing.assert_array_equal(take(early, len(REAL)), REAL)
    del source
    gc.collect()
    kill(bed, *bed.names, wipe=True)
    for name in bed.names * (disks == "old"):
        shutil.copytree(bed._data / f"{name}.old", bed._data / name)
    restart(bed, "controller", *bed.names)
    await_state(bed, "up", *bed.names)


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_a_successor_with_other_samples_is_refused_and_after_a_give_up_goes_on_beyond_all_that_was_read(bed, disks):
    cluster = submit(bed)
    read_unheard_and_lose_it(bed, disks)
    with pytest.raises(retune.ClusterError, match="give-up"):
        cluster.source("x")
    assert eventually(lambda: of_run(bed, "missing"), 20)
    cluster.give_up()

    with cluster.source("x") as source:
        first = source.position
        source.send(OTHER)
        source.close()
    late = cluster.read("out", subscription="late")
    with pytest.warns(UserWarning):
        tokens = late.all()
    kept = 100 if disks == "old" else 0
    assert first >= len(REAL) and [it for some in late.withheld for it in some] == list(range(kept, first))
    np.testing.assert_array_equal(tokens, np.concatenate([REAL[:kept], np.zeros((first - kept, LANES)), OTHER]))


def test_a_successor_that_repeats_loses_nothing_and_needs_no_person(bed):
    cluster = submit(bed)
    read_unheard_and_lose_it(bed, "old")
    with cluster.source("x", repeats=True) as source:
        source.send(REAL[source.position :])
        source.close()
    np.testing.assert_array_equal(cluster.read("out", subscription="late").all(), REAL)
    assert not of_run(bed, "losses")


def test_a_feed_goes_on_with_its_file_after_a_power_cut_and_the_next_file_follows(bed):
    cluster, tokens = submit(bed), noise(60 * FRAME, LANES)
    for name, part in ("first", tokens), ("next", OTHER):
        np.save(bed.folder / f"{name}.npy", part)
    feed = ["feed", "x", "--from", bed.folder / "first.npy"]
    bed.processes["feed"] = subprocess.Popen(bed.command(*feed, "--rate", "20kB/s"))
    require(eventually(lambda: of_run(bed, "ingested") > 0, 20), "the feed to begin")
    kill(bed, "feed")
    cut_the_power(bed)
    assert bed.run(*feed).returncode == 0
    cut_the_power(bed)
    assert bed.run("feed", "x", "--from", bed.folder / "next.npy", "--close").returncode == 0
    np.testing.assert_array_equal(cluster.read("out", subscription="late").all(), np.concatenate([tokens, OTHER]))


def test_a_source_that_has_ended_in_order_leaves_nothing_unsure(bed):
    cluster = submit(bed)
    cluster.feed("x", REAL)
    cut_the_power(bed)
    cluster.feed("x", OTHER, close=True)
    np.testing.assert_array_equal(cluster.read("out", subscription="late").all(), np.concatenate([REAL, OTHER]))
