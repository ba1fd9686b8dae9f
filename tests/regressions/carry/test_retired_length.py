"""An output that has ended keeps its length."""

import numpy as np
import pytest

import retune
from testbed import Call, eventually, require

FRAME = 256
REMOVED_AT = 20 * FRAME
PROGRAM = f"""
frame = {FRAME}
[inputs]
x = "i32"
short = "i32"
[stages.one]
kind = "copy"
from = "x"
[stages.two]
kind = "copy"
from = "short"
[stages.three]
kind = "copy"
from = "short"
[outputs]
long = "one"
removed = "two"
kept = "three"
"""


def ask_for_more_after_retirement(bed, *, short_tokens):
    """A reader has all of `removed`, and is still busy with the last array when that output leaves the plan."""
    cluster = bed.start(3)
    (bed.folder / "program.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "program.toml"), tune=False)
    cluster.remove("removed", at=REMOVED_AT)
    cluster.feed("short", np.ones(short_tokens, np.int32), close=True)
    cluster.feed("x", np.ones(2 * REMOVED_AT, np.int32), close=True)
    reader, length = cluster.read("removed"), min(short_tokens, REMOVED_AT)
    while reader.position < length:
        next(reader)
    reader.commit()
    epoch = cluster.status()["epoch"]
    for output in ["long", "kept"]:
        cluster.read(output).all()
    require(eventually(lambda: cluster.status()["epoch"] > epoch, 15), "a plan without the removed output")
    eventually(lambda: False, 1)

    rest = Call(list, reader)
    assert rest.ends_within(10), "the reader waits for more"
    assert rest.error is None, f"a reader that has all {length} tokens was told: {rest.error}"
    assert cluster.read("removed", subscription="late").position == length


@pytest.mark.open_bug("A19")
def test_a_removed_output_keeps_its_length_if_its_input_ended_sooner(bed):
    ask_for_more_after_retirement(bed, short_tokens=1000)


def test_control_a_removed_output_keeps_its_length_if_its_input_went_on(bed):
    ask_for_more_after_retirement(bed, short_tokens=2 * REMOVED_AT)
