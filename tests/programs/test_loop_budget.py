"""A written stage is refused for its loops only if they exceed the budget."""

from pathlib import Path

import numpy as np
import pytest

import retune
from retune.language import Read, Write, i32, stage


@stage
def triangle(x: Read(i32["antenna"], pop=64), y: Write(i32)):
    for a in range(x.shape[1]):
        for b in range(a + 1):
            for t in range(64):
                y[0] += x[t, a] * x[t, b]


@stage
def square(x: Read(i32["antenna"], pop=64), y: Write(i32)):
    for a in range(x.shape[1]):
        for b in range(a + 1):
            y[0] += b
        for b in range(x.shape[1]):
            for t in range(64):
                y[0] += x[t, a] * x[t, b]


def run(kind, antennas):
    program = retune.Program()
    program.output("y", kind(program.input("x", f"i32[antenna={antennas}]")))
    return program.run(x=np.ones((64, antennas), np.int32))["y"].tolist()


def test_the_written_correlator_is_accepted_for_the_whole_array():
    """A firing has 8,536,832 turns. With `range(a + 1)` at its longest it would pass the budget of 2**24."""
    program = retune.Program.load(Path(__file__).parents[2] / "programs" / "correlator.toml", antennas=512)
    assert program.outputs["visibilities"].shape[0] == 512 * 513 // 2


@pytest.mark.parametrize("antennas", [500, 512, 700])
def test_a_triangular_loop_is_not_counted_as_a_square(antennas):
    assert run(triangle, antennas) == [64 * antennas * (antennas + 1) // 2]


def test_loops_that_do_exceed_the_budget_are_still_stopped():
    with pytest.raises(retune.StageFault, match="took the firing past 16777216 turns"):
        run(triangle, 730)
    with pytest.raises(retune.ProgramError, match="takes a firing past 16777216 turns"):
        run(square, 512)
