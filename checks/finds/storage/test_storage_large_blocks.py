"""The only node of a second host joins a run, and has less memory than two blocks of its input."""

import re
from pathlib import Path

import pytest
from durability_kit import allow, await_state, copying_i32, start, unpackable
from testbed import Call, Reader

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
