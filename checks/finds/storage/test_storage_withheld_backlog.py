"""One frame rots on both holders. Nothing has been read, and nothing computed."""

import numpy as np
import pytest
from durability_kit import await_all_clear, kill, restart, start
from testbed import eventually, noise, require

import retune

FRAME, LANES = 1024, 4


def lose_the_third_frame(bed, frames_behind):
    cluster, program = start(bed, 4), retune.Program(frame=FRAME)
    program.output("out", program.stage("accumulate", program.input("x", f"f32[lane={LANES}]")))
    cluster.submit(program, tune=False)
    tokens = noise((3 + frames_behind) * FRAME, LANES)
    cluster.feed("x", tokens, close=True)
    await_all_clear(bed)
    rotten = tokens[2 * FRAME : 3 * FRAME].tobytes()
    holders = [it for it in bed.names if rotten in (bed._data / it / "blocks").read_bytes()]
    kill(bed, *holders)
    for name in holders:
        with open(bed._data / name / "blocks", "r+b") as file:
            file.seek(file.read().index(rotten))
            file.write(b"\xff" * 4)
    restart(bed, *holders)
    require(eventually(lambda: cluster.status()["run"]["missing"], 30), "status to name the missing input")
    cluster.give_up()
    [lost] = cluster.status()["run"]["losses"][0]["input"]
    require(lost["tokens"] == [[2 * FRAME, 3 * FRAME]], "one frame to be given up")

    consumer = cluster.read("out")
    assert len(np.concatenate(list(consumer))) == len(tokens)
    frames = sum(map(len, consumer.withheld)) // FRAME
    assert frames <= 40, f"one lost frame has cost the output of {frames}"


@pytest.mark.open_bug("B420", shows="one lost frame has cost")
def test_one_lost_frame_does_not_cost_the_whole_backlog(bed):
    lose_the_third_frame(bed, frames_behind=400)


def test_control_with_no_backlog(bed):
    lose_the_third_frame(bed, frames_behind=3)
