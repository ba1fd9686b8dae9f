"""`retune dump` with no `--to` must reach the newest acknowledged sample. No fault is needed."""

import time

import numpy as np
import pytest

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


@pytest.mark.open_bug("A17")
def test_a_dump_reaches_the_newest_acknowledged_sample(bed):
    assert shortfalls(bed, rest=0) == [0] * ROUNDS


def test_control_a_dump_two_seconds_later_does(bed):
    assert shortfalls(bed, rest=2) == [0] * ROUNDS
