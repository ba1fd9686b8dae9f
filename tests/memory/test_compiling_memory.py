"""Compiling stays within a node's memory."""

import signal

import numpy as np
import pytest

from allowances import load, peak_mib
from testbed import Call, Reader, require

# The lanes are too few to fill a vector, so a period of the loop has each of their numbers written out.
PROGRAM = """
frame = 4096
inputs.x = "u32[lane=15]"
outputs.out = "total"
stages.scaled = { kind = "scale", from = "x", by = 3, overflow = "wrap" }
stages.total = { kind = "sum", from = "scaled", over = 100, overflow = "wrap" }
"""


def test_a_long_sum_over_few_lanes_is_compiled_within_the_memory(bed):
    program, x = load(bed, PROGRAM), np.arange(20_000 * 15, dtype=np.uint32).reshape(-1, 15)
    bed.start(2, memory="56MiB").submit(program, tune=False)
    expected = program.reference(x=x)["out"]
    reader = Reader(bed.cluster, expected=expected)
    Call(bed.cluster.feed, "x", x, close=True)
    require(reader.call.ends_within(120), "output to reach its end")
    assert reader.tokens == len(expected) and reader.is_exact
    assert peak_mib(bed) <= 56


# Its compiling gives way to all other work, which on crowded cores would use up the time allowed.
@pytest.mark.timed
def test_a_node_that_starts_with_many_slices_to_compile_stays_within_its_memory(bed):
    """Each slice takes about 30 MiB to compile, and a task of each is ready for a worker."""
    slices, lanes = 8, 5
    lines = "".join(f"    v += x[{at}]\n" for at in range(1, 1000))
    head = "@stage\ndef total(x: Read(u32[...], pop=1000), y: Write(u32[...])):\n    v = x[0]\n"
    (bed.folder / "own.py").write_text(f"{head}{lines}    y[0] = v\n")
    stage = 'stages.total = { kind = "own.py", from = "x" }'
    program = load(bed, f'frame = 4000\ninputs.x = "u32[lane={slices * lanes}]"\noutputs.out = "total"\n{stage}')
    shards = (f"{{ nodes = [0, 1], slice.lane = [{at * lanes}, {(at + 1) * lanes}] }}" for at in range(slices))
    plan = bed.folder / "plan.toml"
    plan.write_text(f'[[pieces]]\nstages = ["total"]\nteams = [{{ share = 1, shards = [{", ".join(shards)}] }}]')
    bed.start(2, memory="160MiB", cores=slices).submit(program, tune=False)
    switch = bed.run("switch", "--plan", plan, "--force", seconds=120)
    require(switch.returncode == 0, f"the switch, not {switch.stderr}")
    x = np.arange(40_000 * slices * lanes, dtype=np.uint32).reshape(-1, slices * lanes)
    bed.cluster.feed("x", x, close=True)

    bed.signal(bed.names, signal.SIGKILL)
    for name in bed.names:
        bed.processes[name].wait()
    bed.supervise()
    expected = program.reference(x=x)["out"]
    reader = Reader(bed.cluster, expected=expected)
    require(reader.call.ends_within(120), "output to reach its end")
    assert reader.tokens == len(expected) and reader.is_exact
    assert peak_mib(bed) <= 160
