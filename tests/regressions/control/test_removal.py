"""Removing one output changes no bit of any other."""

import numpy as np
import pytest

import retune
from testbed import Call, eventually, require

FRAME = 256
HALF = 64 * FRAME
PROGRAM = f"""
frame = {FRAME}
[inputs]
x = "i32[lane=4]"
short = "i32[lane=4]"
[stages.first]
kind = "accumulate"
from = "x"
overflow = "wrap"
[stages.pairs]
kind = "stack"
from = "first"
axis = "time=2"
step = 1
[stages.negated]
kind = "scale"
from = "x"
by = -1
overflow = "wrap"
[stages.second]
kind = "accumulate"
from = "negated"
overflow = "wrap"
[stages.copy]
from = "short"
[outputs]
unwanted = "pairs"
kept = "second"
other = "copy"
"""


def read_and_confirm(cluster, output, count):
    consumer = cluster.read(output)
    while consumer.position < count:
        next(consumer)
    consumer.commit()


def remove_an_output_at_the_floor(bed, *, short_tokens):
    """Half of `x` is fed, and all outputs are read. `unwanted` is then discarded, and the other half is fed."""
    cluster, x = bed.start(3), np.ones((2 * HALF, 4), np.int32)
    (bed.folder / "program.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "program.toml"))
    cluster.feed("short", x[:short_tokens], close=True)
    cluster.feed("x", x[:HALF])
    for output, count in [("unwanted", HALF - 1), ("kept", HALF), ("other", min(short_tokens, HALF))]:
        read_and_confirm(cluster, output, count)
    require(eventually(lambda: cluster.status()["run"]["floor"] == HALF, 10), "the floor to rise")

    require(cluster.remove("unwanted", discard_unread=True) == HALF, "the output to end at the floor")
    cluster.feed("x", x[HALF:], close=True)
    rest = Call(cluster.read("kept").all)
    assert rest.ends_within(15), f"`kept` has stopped: {bed.waiting_for()}"
    np.testing.assert_array_equal(rest.result(), -x.cumsum(axis=0)[HALF:])


@pytest.mark.open_bug("A6")
def test_a_removal_leaves_the_other_outputs_exact_after_one_input_has_ended(bed):
    remove_an_output_at_the_floor(bed, short_tokens=1000)


def test_control_a_removal_leaves_the_other_outputs_exact_while_all_inputs_last(bed):
    remove_an_output_at_the_floor(bed, short_tokens=2 * HALF)
