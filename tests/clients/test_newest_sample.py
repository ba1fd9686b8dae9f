"""`retune dump` with no `--to` must reach the newest acknowledged sample. No fault is needed."""

import time

import numpy as np

import retune
from testbed import noise, require

FRAME, ROUNDS = 1024, 12


def shortfalls(bed, *, rest):
    """How many acknowledged samples each dump lacks, when it is made `rest` seconds after the acknowledgement."""
    cluster = bed.start(3)
    cluster.submit(bed.copying(frame=FRAME, lanes=4))
    source, path, lacking = cluster.source("x"), bed.folder / "dump.npy", []
    source.send(noise(FRAME, 4))
    source.flush()
    time.sleep(2)
    for _ in range(ROUNDS):
        source.send(noise(FRAME, 4))
        source.flush()
        acknowledged = source.acknowledged
        time.sleep(rest)
        done = bed.run("dump", "x", "--from", "0", "-o", path, "--force")
        require(done.returncode == 0, f"the dump to succeed: {done.stderr}")
        lacking.append(acknowledged - len(np.load(path)))
    return lacking


def test_a_dump_reaches_the_newest_acknowledged_sample(bed):
    assert shortfalls(bed, rest=0) == [0] * ROUNDS


def test_control_a_dump_two_seconds_later_does(bed):
    assert shortfalls(bed, rest=2) == [0] * ROUNDS


def test_a_dump_of_a_slice_reaches_all_that_its_source_had_acknowledged_before_it_went(bed):
    """The source leaves no mark, and the other half of the input has no samples yet."""
    cluster, tokens = bed.start(3), noise(3 * FRAME + 7, 2)
    cluster.submit(bed.copying(frame=FRAME, lanes=4))
    cluster.source("x", range(2, 4))
    source = retune.Cluster(bed.file).source("x", range(2))
    source.send(tokens)
    source.flush()
    del source
    done = bed.run("dump", "x", "--from", "0", "--slice", "lane=0..2", "-o", bed.folder / "dump.npy")
    assert done.returncode == 0, done.stderr
    np.testing.assert_array_equal(np.load(bed.folder / "dump.npy"), tokens)
