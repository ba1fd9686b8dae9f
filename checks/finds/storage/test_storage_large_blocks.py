"""Nodes have less memory than two blocks of their input."""

import re
from pathlib import Path

import numpy as np
import pytest
from allowances import peak_mib
from durability_kit import allow, await_state, copying_i32, start, unpackable
from testbed import Call, Reader

import retune

LANES, MEMORY_MIB = 16, 64


def join_with_little_memory(bed, block_mib):
    allow(150)
    cluster, tokens = start(bed, "aa", memory="1GiB", disk="1GiB"), unpackable(3 * 48 << 14, LANES)
    cluster.submit(copying_i32(block_mib << 14, LANES), tune=False)
    identity = ["--name", "small", "--host", "b", "--dir", bed._data / "small"]
    limits = ["--cores", "1", "--memory", f"{MEMORY_MIB}MiB", "--disk", "1GiB"]
    bed.spawn("small", bed.command("node", *identity, *limits))
    await_state(bed, "up", "small")
    Call(cluster.feed, "x", tokens, close=True)
    bed.assert_gets(Reader(cluster, expected=tokens), len(tokens), 60)
    status = Path(f"/proc/{bed.processes['small'].pid}/status").read_text()
    peak = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10
    assert peak <= MEMORY_MIB, f"it reached {peak} MiB"


@pytest.mark.open_bug("C122", shows="it reached")
def test_blocks_of_most_of_its_memory(bed):
    join_with_little_memory(bed, block_mib=48)


def test_control_small_blocks(bed):
    join_with_little_memory(bed, block_mib=1)


def hold_blocks_on_small_nodes(bed, block_mib):
    allow(150)
    cluster, tokens = bed.start(3, memory=f"{MEMORY_MIB}MiB", disk="512MiB"), unpackable(6 * 48 << 8, 1024)
    program = retune.Program(frame=block_mib << 8)
    program.output("out", program.stage("max", program.input("x", "i32[lane=1024]"), over=16))
    try:
        cluster.submit(program)
        source = cluster.source("x")
    except retune.ClusterError as refusal:
        assert "memory" in str(refusal) and block_mib > 1
        return
    Call(lambda: (source.send(tokens), source.close()))
    expected = np.max(tokens.reshape(-1, 16, 1024), axis=1)
    bed.assert_gets(Reader(cluster, expected=expected), len(expected), 90)
    assert peak_mib(bed) <= MEMORY_MIB, f"one reached {peak_mib(bed)} MiB"


@pytest.mark.open_bug("C605", shows="one reached")
def test_blocks_that_no_node_has_the_memory_for_are_refused(bed):
    hold_blocks_on_small_nodes(bed, block_mib=48)


def test_control_small_blocks_on_small_nodes(bed):
    hold_blocks_on_small_nodes(bed, block_mib=1)
