"""The zeros that stand for lost input must not halt a run whose stage cannot take them."""

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, kill, start
from testbed import Call, eventually, require

import retune

STAGE = """from retune.language import *

@stage
def share(x: Read(i32[...]), y: Write(i32[...])):
    y[0] = 1000000 // {}
"""
PROGRAM = """frame = 1024
inputs.x = "i32[lane=4]"
stages.y = { kind = "share.py:share", from = "x" }
outputs.out = "y"
"""
TOKENS = np.arange(1, 60 * 1024 * 4 + 1, dtype=np.int32).reshape(-1, 4)


@pytest.mark.filterwarnings("ignore:input was lost")
@pytest.mark.parametrize(
    "divisor",
    ["max(x[0], 1)", pytest.param("x[0]", marks=pytest.mark.open_bug("C464", shows="the run has halted"))],
)
def test_the_run_goes_on_after_a_give_up(bed, divisor):
    (bed.folder / "share.py").write_text(STAGE.format(divisor))
    (bed.folder / "p.toml").write_text(PROGRAM)
    cluster = start(bed, 4)
    cluster.submit(retune.Program.load(bed.folder / "p.toml"), tune=False)
    cluster.feed("x", TOKENS, close=True)
    await_all_clear(bed)
    kill(bed, "n0", "n1", wipe=True)
    await_state(bed, "down", "n0", "n1")
    require(eventually(lambda: cluster.status()["run"]["missing"], 20), "input to be missing")
    cluster.give_up()
    right = 1_000_000 // TOKENS
    for loss in cluster.status()["run"]["losses"]:
        for first, end in (it for part in loss["input"] for it in part["tokens"]):
            right[first:end] = 0
    reading = Call(cluster.read("out").all)
    require(reading.ends_within(60), "the reader to end")
    assert not reading.error, f"the run has halted: {reading.error}"
    np.testing.assert_array_equal(reading.value, right)
