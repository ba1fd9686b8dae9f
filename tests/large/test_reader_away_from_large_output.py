"""A reader that was away catches up and delays no other, also where one task's output is large (P120)."""

import contextlib
import os
import time

import numpy as np
import pytest
from testbed import Call, require

import retune

LOAD, AWAY_SECONDS, LATER_SECONDS, TRIAL_FRAMES = 0.85, 60, 50, 60
PUSH = 9 * 2**18
"""Each token of input is a frame, and gives 9 MiB of output in one task."""
STAGE = f"""
from retune.language import Read, Write, stage, u32

@stage(budget=2**30)
def swell(x: Read(u32), y: Write(u32, push={PUSH})):
    total = x[0]
    for t in range({PUSH}):
        for r in range(40):
            total = (total ^ (total >> 7)) * 747796405
        y[t] = total
"""
PROGRAM = """frame = 1
[inputs]
x = "u32"
[stages]
swell = { kind = "swell.py", from = "x" }
[outputs]
out = "swell"
"""
SEEDS = np.arange(1, 4, dtype=np.uint32)
DELAYS = pytest.mark.open_bug("F50", shows="the other reader's p99 delay", timing=True)
TRAILS = pytest.mark.open_bug("F50", shows="the reader that was away is still")


def start_on_one_core(bed, memory):
    """A reader may ask for only one such frame at a time, which would leave a second core idle."""
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [first])
    cluster = bed.start(2, memory=memory, disk="3GiB")
    for thread in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), others)
    return cluster


def arrivals(cluster, subscription, expected):
    """Reads the output to its end, and returns the time at which each frame was whole."""
    times, position = [], 0
    for array in cluster.read("out", subscription=subscription):
        while len(array):
            piece, array = np.split(array, [PUSH - position % PUSH])
            assert np.array_equal(piece, expected[position % len(expected) :][: len(piece)])
            position += len(piece)
        times += [time.monotonic()] * (position // PUSH - len(times))
    return np.array(times)


def most_frames_a_second(cluster, program, expected):
    cluster.submit(program, fixed_tables=True)
    cluster.feed("x", np.resize(SEEDS, TRIAL_FRAMES), close=True)
    began = time.monotonic()
    took = arrivals(cluster, "default", expected)[-1] - began
    cluster.stop()
    return TRIAL_FRAMES / took


@pytest.mark.parametrize(
    "memory", [pytest.param("256MiB", marks=DELAYS), pytest.param("70MiB", marks=TRAILS)]
)
def test_a_reader_that_was_away_from_large_output_catches_up_and_delays_no_other(bed, memory):
    """With 256 MiB the output is kept on disk, so that case is the control for catching up."""
    (bed.folder / "swell.py").write_text(STAGE)
    (bed.folder / "swell.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "swell.toml")
    cluster, expected = start_on_one_core(bed, memory), program.run(x=SEEDS)["out"]
    rate = LOAD * most_frames_a_second(cluster, program, expected)
    cluster.submit(program, fixed_tables=True, subscriptions=["punctual", "away"])
    source, punctual = cluster.source("x"), Call(arrivals, cluster, "punctual", expected)
    away = Call(lambda: time.sleep(AWAY_SECONDS) or arrivals(cluster, "away", expected))
    due = time.monotonic() + np.arange(0, AWAY_SECONDS + LATER_SECONDS, 1 / rate)
    for then, seed in zip(due, np.resize(SEEDS, (len(due), 1)), strict=True):
        time.sleep(max(0, then - time.monotonic()))
        source.send(seed)
    source.close()

    assert punctual.ends_within(120) and away.ends_within(120), "a reader hangs"
    assert len(punctual.result()) == len(away.result()) == len(due)
    delays, is_before = punctual.value - due, punctual.value < due[0] + AWAY_SECONDS
    before, after = (np.percentile(delays[it], 99) for it in (is_before, ~is_before))
    print(
        f"{rate:.1f} frames/s: a p99 delay of {before:.2f} s during the absence, and {after:.2f} s after it"
    )
    behind = (away.value - due)[away.value < due[-1]][-1]
    print(f"the reader that was away ends {behind:.1f} s behind")
    require(before < 2, "the nodes to keep up during the absence")
    assert behind < 5, f"the reader that was away is still {behind:.0f} s behind"
    assert after < 2, f"the other reader's p99 delay is {after:.1f} s"
