"""Without `--discard-unread`, `remove` and `stop` lose no output whose input is acknowledged, though another input lags."""

import numpy as np
import pytest

import retune
from testbed import Call, eventually, require

FRAME = 256
TOKENS = 40 * FRAME
PROGRAM = f"""
frame = {FRAME}
[inputs]
x = "i32"
flags = "i32"
[stages.copy]
from = "x"
[stages.multiply]
from = ["x", "flags"]
overflow = "wrap"
[outputs]
raw = "copy"
flagged = "multiply"
"""


def feed(bed, *, flags):
    """All of `x` is acknowledged, and another subscription shows that all of `raw` can be read."""
    cluster = bed.start(3)
    (bed.folder / "program.toml").write_text(PROGRAM)
    # Fused with `multiply`, `copy` would wait for the flags, and the proof could not be had.
    program = retune.Program.load(bed.folder / "program.toml")
    cluster.submit(program, subscriptions=["default", "proof=raw"], layout="unfused", tune=False)
    cluster.feed("x", np.ones(TOKENS, np.int32))
    cluster.feed("flags", np.ones(flags, np.int32))
    proof = Call(read_and_confirm, cluster, "raw", TOKENS, subscription="proof")
    require(proof.ends_within(15) and not proof.error, "all of `raw` to be readable")
    require(eventually(lambda: cluster.status()["run"]["ingested"] == flags, 5), "the marks to move")
    return cluster


def read_and_confirm(cluster, output, count, **options):
    consumer = cluster.read(output, **options)
    while consumer.position < count:
        next(consumer)
    consumer.commit()


def remove_and_read(bed, *, flags):
    cluster = feed(bed, flags=flags)
    cluster.remove("raw")
    for name in ["x", "flags"]:
        cluster.feed(name, np.ones(0, np.int32), close=True)
    tokens = len(cluster.read("raw").all())
    assert tokens == TOKENS, f"`raw` ended after {tokens} tokens, though {TOKENS} were there to be read"


def test_a_plain_remove_keeps_the_output_of_an_input_that_is_ahead_of_another(bed):
    remove_and_read(bed, flags=FRAME)


def test_control_a_plain_remove_keeps_the_output_of_inputs_that_are_level(bed):
    remove_and_read(bed, flags=TOKENS)


def stop_with_raw_unread(bed, *, flags):
    cluster = feed(bed, flags=flags)
    read_and_confirm(cluster, "flagged", flags)
    # A reader that starts further on confirms all before that.
    cluster.read("raw", start=FRAME).commit()
    require(eventually(lambda: not is_read(cluster), 10), "the readers to have gone")
    stop = Call(cluster.stop)
    require(stop.ends_within(15), "an answer")
    assert stop.refused, f"`stop` discarded {TOKENS - FRAME} tokens of `raw` that were there to be read"


def is_read(cluster):
    return any(each["connected"] for each in cluster.status()["run"]["subscriptions"])


def test_a_plain_stop_keeps_the_output_of_an_input_that_is_ahead_of_another(bed):
    stop_with_raw_unread(bed, flags=FRAME)


def test_control_a_plain_stop_keeps_the_output_of_inputs_that_are_level(bed):
    stop_with_raw_unread(bed, flags=TOKENS)
