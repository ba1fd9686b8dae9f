"""Every token of a best-effort subscription is delivered or named as missed, however its output ends."""

import re
import subprocess

import numpy as np
import pytest

import retune
from testbed import Reader, eventually, require

CHECK = """
from retune.language import *
@stage(independent="lane")
def check(x: Read(f32["lane"]), y: Write(f32["lane"])):
    assert x[0] >= 0
    y[0] = x[0]
"""
GUEST = '[inputs]\nx = "f32[lane=4]"\n[stages.c]\nkind = "check.py:check"\nfrom = "x"\n[outputs]\nout = "c"\n'
BAD = 50_000


def test_a_late_reader_of_a_guest_that_has_failed_is_told_what_it_missed(bed):
    cluster = bed.start(2)
    cluster.submit(bed.copying(frame=1024, lanes=4))
    (bed.folder / "check.py").write_text(CHECK)
    (bed.folder / "g.toml").write_text(GUEST)
    cluster.add(retune.Program.load(bed.folder / "g.toml"), "g", at=0, subscriptions=["cli", "py"], best_effort=True)
    data = np.ones((400_000, 4), np.float32)
    data[BAD] = -1
    with cluster.source("x") as source:
        source.send(data[:60_000])
        source.flush()
        with pytest.raises(retune.StageFault):
            cluster.read("g.out", subscription="other", best_effort=True, start=BAD - 10).all()
        # Until now the host's subscription has held the floor, so that `other` could not miss the bad token.
        Reader(cluster)
        source.send(data[60_000:])
    require(eventually(lambda: cluster.status()["run"]["floor"] > 2 * BAD, 60), "the floor to pass the guest's end")

    words = ["read", "g.out", "--to", "-", "--subscription", "cli", "--best-effort"]
    done = subprocess.run(bed.command(*words), capture_output=True, timeout=60)
    consumer = cluster.read("g.out", subscription="py", best_effort=True)
    for _ in range(2):
        with pytest.raises(retune.StageFault):
            next(consumer)

    assert done.returncode and not done.stdout
    assert (re.findall(rb"missed tokens (\S+)", done.stderr), consumer.missed) == ([b"0..50000"], [range(BAD)])
