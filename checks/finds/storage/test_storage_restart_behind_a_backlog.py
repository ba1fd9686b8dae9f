"""Every process is killed behind a backlog that is larger than the nodes' memory, and the sources start again.

The nodes write 2 GB.
"""

import subprocess
import sys
import time
from pathlib import Path

import pytest
from durability_kit import copying_i32, kill, restart, start
from testbed import Call, eventually, require

FRAME, BACKLOG, SLICES = 8192, 4000, [range(4), range(4, 8)]
SOURCE = """import sys, time, numpy, retune
file, index, frames, frame = sys.argv[1], *map(int, sys.argv[2:])
source = retune.Cluster(file).source("x", range(4 * index, 4 * index + 4), host=f"host{index}")
block = numpy.random.default_rng(index).integers(-(2**31), 2**31, (8 * frame, 4), numpy.int32)
for _ in range(frames // 8):
    source.send(block)
    source.wait(max(0, source.position - 256 * frame))
time.sleep(600)
"""


def open_again(bed, monkeypatch, backlog, missing=()):
    shim = bed.folder / "slow_reads.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("slow_reads.c")], check=True
    )
    monkeypatch.setenv("LD_PRELOAD", str(shim))
    cluster = start(bed, 4, memory="256MiB", disk="2GiB")
    cluster.submit(copying_i32(FRAME, 8), tune=False)
    for index in range(len(SLICES)):
        bed.spawn(f"s{index}", [sys.executable, "-c", SOURCE, bed.file, *map(str, (index, backlog, FRAME))])
    require(eventually(lambda: cluster.status()["run"]["ingested"] == backlog * FRAME, 200), "the backlog")
    time.sleep(2)
    kill(bed, "controller", *bed.names, "s0", "s1")
    nodes = [it for it in bed.names if it not in missing]
    restart(bed, "controller", *nodes)
    require(eventually(lambda: bed.nodes_that_are("up") == nodes, 60), "the nodes to come up")

    began = time.monotonic()
    openings = [Call(cluster.source, "x", it, host=f"host{index}") for index, it in enumerate(SLICES)]
    require(all(it.ends_within(200) for it in openings), "the sources to open")
    took = time.monotonic() - began
    assert [it.result().position for it in openings] == [backlog * FRAME] * 2
    assert took < 4, f"a source took {took:.1f} s to open"


@pytest.mark.open_bug("C523", shows="a source took")
def test_a_source_opens_without_writing_its_backlog_again(bed, monkeypatch):
    open_again(bed, monkeypatch, BACKLOG, missing=["n3"])


def test_control_all_nodes_come_back(bed, monkeypatch):
    open_again(bed, monkeypatch, BACKLOG)


def test_control_a_tenth_of_the_backlog(bed, monkeypatch):
    open_again(bed, monkeypatch, BACKLOG // 10, missing=["n3"])
