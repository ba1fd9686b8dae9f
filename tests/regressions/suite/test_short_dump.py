"""A dump without `--to` reaches to the newest sample, also right after the feed has returned."""

import time

import numpy as np
import pytest
from testbed import noise, require

import retune

TOKENS, TRIES = 1000, 30


def short_dumps(bed, pause):
    cluster, program = bed.start(2), retune.Program(frame=4096)
    program.output("out", program.stage("decimate", program.input("x", "f32[lane=4]"), by=1))
    cluster.submit(program)
    samples, short = noise(TOKENS * TRIES, 4), []
    for end in range(TOKENS, len(samples) + 1, TOKENS):
        np.save(bed.folder / f"{end}.npy", samples[end - TOKENS : end])
        require(bed.run("feed", "x", "--from", bed.folder / f"{end}.npy").returncode == 0, "the feed to end")
        time.sleep(pause)
        dump = bed.run("dump", "x", "--from", "0", "--output", bed.folder / "dump.npy", "--force")
        count = len(np.load(bed.folder / "dump.npy")) if dump.returncode == 0 else dump.stderr.strip()
        short += [(end, count)] * (count != end)
    return short


@pytest.mark.open_bug("A17")
def test_a_dump_right_after_a_feed_has_all_that_was_fed(bed):
    short = short_dumps(bed, pause=0)
    assert not short, f"{len(short)} of {TRIES} dumps were short; (fed, dumped): {short}"


def test_control_a_dump_a_moment_later_has_all_that_was_fed(bed):
    assert not short_dumps(bed, pause=0.5)
