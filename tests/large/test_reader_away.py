"""At 90% load, one of two readers is away for a minute. It catches up, and neither the source nor the other reader waits."""

import shutil
import time

import numpy as np
from testbed import HERE, Call, Reader, eventually, require

import retune

FRAME, LANES, EVERY, LOAD, AWAY_SECONDS = 1024, 256, 4, 0.9, 60
PROGRAM = f"""frame = {FRAME}
[inputs]
x = "u32[lane={LANES}]"
[stages]
grind = {{ kind = "grind.py", from = "x", every = {EVERY}, rounds = %d }}
[outputs]
out = "grind"
"""
TOKENS = np.random.default_rng(0).integers(0, 2**32, (FRAME, LANES), np.uint32)


def program_of_a_tenth_of_a_second(bed):
    shutil.copy(HERE / "grind.py", bed.folder)

    def load(rounds):
        (bed.folder / "grind.toml").write_text(PROGRAM % rounds)
        return retune.Program.load(bed.folder / "grind.toml")

    trial, start = load(4000), time.process_time()
    trial.run(threads=1, x=TOKENS)
    return load(4000 * 0.1 / (time.process_time() - start))


def most_frames_a_second(cluster, program):
    cluster.submit(program, fixed_tables=True)
    cluster.feed("x", np.tile(TOKENS, (300, 1)), close=True)
    start, reader = time.monotonic(), Reader(cluster)
    require(reader.call.ends_within(60), "the trial to end")
    cluster.stop()
    return 300 / (reader.last_arrival - start)


def test_a_reader_that_was_away_for_a_minute_catches_up(bed):
    cluster, program = bed.start(3, memory="128MiB", disk="3GiB"), program_of_a_tenth_of_a_second(bed)
    rate = LOAD * most_frames_a_second(cluster, program)
    cluster.submit(program, fixed_tables=True, subscriptions=["punctual", "away"])
    source, delays = cluster.source("x"), []
    began = time.monotonic()
    bed.keep_feeding(TOKENS, rate, source=source)

    def delay(tokens):
        return time.monotonic() - began - (tokens * EVERY / FRAME - 1) / rate

    def read_punctually():
        tokens = 0
        for array in cluster.read("out", subscription="punctual"):
            tokens += len(array)
            delays.append(delay(tokens))

    Call(read_punctually)
    time.sleep(AWAY_SECONDS)
    reader = Reader(cluster, subscription="away")
    has_caught_up = eventually(lambda: delay(reader.tokens) < 2, AWAY_SECONDS / 2)
    took, behind = time.monotonic() - began - AWAY_SECONDS, delay(reader.tokens)
    time.sleep(3)
    print(f"{rate:.1f} frames/s: {behind:.1f} s behind after {took:.1f} s")
    print(f"the other reader's delay: p99 {np.percentile(delays, 99):.2f} s, at most {max(delays):.2f} s")
    assert has_caught_up
    # Input is acknowledged before its output is made, so this also shows that none was refused.
    assert max(delays) < 2 and len(delays) > rate * (AWAY_SECONDS + took)
