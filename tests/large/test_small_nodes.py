"""Nodes with the least memory run a loop at full speed."""

import time

import numpy as np

import retune
from testbed import Reader

MEMORY_MIB = 48
PROGRAM = """frame = 64
[inputs]
x = "f64[a=17, c=16]"
[stages.mix]
kind = "subtract"
from = ["x", { stream = "again", delay = 10 }]
[stages.fir]
from = "mix"
coefficients = [0.25, 0.25, 0.25]
[stages.half]
kind = "scale"
from = "fir"
by = 0.5
[stages.again]
kind = "scale"
from = "half"
by = 0.5
[outputs]
early = "fir"
late = "again"
"""


def test_a_loop_that_is_fed_at_full_speed_stays_within_memory(tmp_path):
    (tmp_path / "loop.toml").write_text(PROGRAM)
    tokens = np.random.default_rng(0).random((4096, 17, 16))
    with retune.LocalCluster(nodes=3, memory=f"{MEMORY_MIB}MiB", disk="300MiB", cores=1) as cluster:
        cluster.submit(retune.Program.load(tmp_path / "loop.toml"))
        readers = [Reader(cluster, output) for output in ["early", "late"]]
        source, end = cluster.source("x"), time.monotonic() + 20
        while time.monotonic() < end:
            source.send(tokens)
        lines = [line for node in cluster.status()["nodes"] for line in open(f"/proc/{node['pid']}/status")]
        assert all(it.tokens and not it.call.error for it in readers)
        cluster.stop(discard_unread=True)
    peaks = [int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM")]
    assert max(peaks) <= MEMORY_MIB, f"the nodes peaked at {peaks} MiB"
