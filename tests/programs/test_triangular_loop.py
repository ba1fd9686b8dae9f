"""A firing that keeps to its budget of 2**24 turns is not stopped, although its loops vary in length."""

import numpy as np

import retune
from retune.language import Read, Write, i32, stage


@stage
def rounds_of_a_triangle(x: Read(i32["antenna"]), y: Write(i32)):
    done = 0
    while done < x[0, 0]:
        for a in range(x.shape[1]):
            for _b in range(a + 1):
                y[0] += 1
        done += 1


def run(rounds):
    turns = rounds * (1 + 512 + 512 * 513 // 2)
    assert turns < 2**24 * 0.6
    program = retune.Program()
    program.output("y", rounds_of_a_triangle(program.input("x", "i32[antenna=512]")))
    try:
        found = program.run(x=np.full((1, 512), rounds, np.int32))["y"].tolist()
    except retune.StageFault as fault:
        raise AssertionError(f"a firing of {turns} turns was stopped: {fault}") from None
    assert found == [rounds * 512 * 513 // 2]


def test_a_firing_within_its_budget_is_not_stopped():
    run(70)


def test_control_fewer_rounds():
    run(60)
