"""A stage with 4 MiB of state fires only once in many frames. No node may go beyond its memory."""

import time

import numpy as np
import pytest

import retune
from testbed import Reader, noise

pytestmark = pytest.mark.timed(anywhere=True)

MEMORY_MIB, FRAME = 192, 64
STAGE = """
from retune.language import *


@stage(independent="lane")
def history(x: Read(f32["lane"]), y: Write(f32["lane"]), past: State(f32["age=16384", "lane"])):
    past[firing() % 16384] = x[0]
    y[0] = x[0] + past[(firing() + 16383) % 16384]
"""
PROGRAM = """
frame = %d
[inputs]
x = "f32[lane=64]"
[stages]
rare = { kind = "decimate", from = "x", by = %d }
history = { kind = "history.py", from = "rare" }
[outputs]
out = "history"
"""
PLAN = """
[[pieces]]
stages = ["rare:partial"]
[[pieces]]
stages = ["rare:total", "rare", "history"]
[[pieces.teams]]
share = 1
shards = [%s]
"""
WHOLE = "{ nodes = [0, 1] }"
MOVED = "{ nodes = [2, 1] }"
SPLIT = "{ nodes = [0, 1], slice = { lane = [0, 32] } }, { nodes = [1, 0], slice = { lane = [32, 64] } }"


def peak_mib(bed):
    lines = [line for name in bed.names for line in open(f"/proc/{bed.processes[name].pid}/status")]
    return max(int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM"))


def switch(bed, shards):
    assert peak_mib(bed) < MEMORY_MIB, f"a node has had {peak_mib(bed)} MiB resident before a switch"
    (bed.folder / "plan.toml").write_text(PLAN % shards)
    done = bed.run("switch", "--plan", bed.folder / "plan.toml", "--force")
    assert done.returncode == 0, done.stderr


def stream(bed, frames, frames_a_firing, switches):
    """Sends 100 frames a second. `switches` gives the shards to switch to before some frames."""
    bed.start(3, memory=f"{MEMORY_MIB}MiB")
    (bed.folder / "history.py").write_text(STAGE)
    (bed.folder / "program.toml").write_text(PROGRAM % (FRAME, FRAME * frames_a_firing))
    program, tokens = retune.Program.load(bed.folder / "program.toml"), noise(frames * FRAME, 64)
    expected = program.reference(x=tokens)["out"]
    bed.cluster.submit(program, tune=False)
    reader, source = Reader(bed.cluster, expected=expected), bed.cluster.source("x")
    for index, frame in enumerate(np.split(tokens, frames)):
        if index in switches:
            switch(bed, switches[index])
        source.send(frame)
        time.sleep(0.01)
    source.close()
    bed.wait(lambda: reader.tokens == len(expected), 15, "the rest of the output")
    assert reader.is_exact
    assert peak_mib(bed) <= 1.25 * MEMORY_MIB, f"a node with --memory {MEMORY_MIB}MiB has had {peak_mib(bed)} MiB resident"
    bed.assert_no_wait_was_long()


def test_a_state_that_seldom_changes_stays_within_memory(bed):
    stream(bed, 800, frames_a_firing=800, switches={0: WHOLE})


def test_control_a_state_that_often_changes_does(bed):
    stream(bed, 800, frames_a_firing=4, switches={})


def test_a_switch_that_splits_a_state_stays_within_memory(bed):
    stream(bed, 400, frames_a_firing=200, switches={0: WHOLE, 205: SPLIT})


def test_control_a_switch_that_moves_it_whole_does(bed):
    stream(bed, 400, frames_a_firing=200, switches={0: WHOLE, 205: MOVED})
