"""A stage that has been left out of the plan stays out, whatever is removed later."""

import numpy as np
import pytest

import retune
from testbed import Call, Reader, eventually, require

FRAME = 256
PROGRAM = """
frame = 256
[inputs]
x = "f32[lane=4]"
[stages.first]
from = "x"
{first}
[stages.second]
kind = "scale"
from = "first"
by = 3.0
[stages.third]
kind = "scale"
from = "x"
by = 4.0
[stages.main]
kind = "scale"
from = "x"
by = 1.0
[outputs]
first = "first"
second = "second"
third = "third"
out = "main"
"""


def remove_three_outputs_and_switch(bed, *, apart, first='kind = "scale"\nby = 2.0'):
    """`second` is made from `first`, and ends so many frames after it. Once both have left the plan, `third` is
    removed too, and the plan is changed."""
    cluster = bed.start(3)
    bed.supervise()
    (bed.folder / "program.toml").write_text(PROGRAM.format(first=first))
    cluster.submit(retune.Program.load(bed.folder / "program.toml"), subscriptions="default=out")
    cluster.remove("first", at=10 * FRAME)
    cluster.remove("second", at=(10 + apart) * FRAME)
    bed.keep_feeding(np.ones((4 * FRAME, 4), np.float32), times_a_second=10)
    reader = Reader(cluster)
    is_left_out = lambda: "first" not in cluster.status()["run"]["plans"][-1]["summary"]
    require(eventually(is_left_out, 20), "the removed stages to be left out of the plan")

    cluster.remove("third", at=10**9)
    switch, before = Call(cluster.switch, force=True), reader.tokens
    goes_on = eventually(lambda: switch.ends_within(0) and reader.tokens > before + 200 * FRAME, 25)
    panics = {name: (bed.folder / f"{name}.log").read_text().count("panicked") for name in bed.processes}
    assert goes_on and not any(panics.values()), f"output goes on: {goes_on}; panics: {panics}"


@pytest.mark.open_bug("C1")
def test_the_nodes_survive_a_switch_after_outputs_were_removed_one_by_one(bed):
    remove_three_outputs_and_switch(bed, apart=1)


def test_control_the_nodes_survive_a_switch_after_outputs_were_removed_together(bed):
    remove_three_outputs_and_switch(bed, apart=0)
