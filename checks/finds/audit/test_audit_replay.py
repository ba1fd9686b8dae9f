"""While one reader is away no snapshot is taken. If a node with state then dies, the other reader waits for a replay of it all."""

import time

import numpy as np
import pytest
from audit_kit import load
from durability_kit import kill
from testbed import Reader, eventually, require

FRAME, FRAMES_A_SECOND, LOAD, AWAY_SECONDS = 1024, 10, 0.5, 40
STAGE = """from retune.language import *

@stage(budget=2**30)
def chain(x: Read(u32), y: Write(u32), total: State(u32), rounds: int = 0):
    value = total + x[0]
    for r in range(rounds):
        value = (value ^ (value >> 7)) * 747796405
    total = value
    y[0] = value
"""
TOKENS = np.arange(FRAME, dtype=np.uint32)


def program(bed):
    """One chain of state, which takes half a core."""
    (bed.folder / "chain.py").write_text(STAGE)
    text = f'frame = {FRAME}\ninputs.x = "u32"\nstages.chain = {{ kind = "chain.py", from = "x", rounds = %d }}\noutputs.out = "chain"\n'
    trial, began = load(bed, text % 20_000), time.process_time()
    trial.run(threads=1, x=np.tile(TOKENS, 10))
    return load(bed, text % (20_000 * LOAD / FRAMES_A_SECOND * 10 / (time.process_time() - began)))


def judge(bed, is_away):
    cluster = bed.start(4)
    cluster.submit(program(bed), subscriptions=["punctual", "other"])
    bed.keep_feeding(TOKENS, FRAMES_A_SECOND)
    reader = Reader(cluster, subscription="punctual")
    if not is_away:
        Reader(cluster, subscription="other")
    time.sleep(AWAY_SECONDS)
    require(reader.tokens > (AWAY_SECONDS - 2) * FRAMES_A_SECOND * FRAME, "the first reader to be punctual")

    def ticks(name):
        with open(f"/proc/{bed.processes[name].pid}/stat") as stat:
            return int(stat.read().split()[13])

    kill(bed, max(bed.names, key=ticks))
    killed, before = time.monotonic(), reader.tokens
    eventually(lambda: reader.tokens > before + 5 * FRAME, 90)
    took = time.monotonic() - killed
    print(took)
    assert took < 8, f"the punctual reader got nothing for {took:.0f} s"


@pytest.mark.open_bug("C86")
def test_a_crash_does_not_stop_the_punctual_reader_while_another_is_away(bed):
    judge(bed, is_away=True)


def test_control_both_readers_are_there(bed):
    judge(bed, is_away=False)
