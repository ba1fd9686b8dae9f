"""The operator pins a plan that gives all work to one node. One of two outputs is then removed."""

import pytest
from testbed import Reader, eventually, noise, require

import retune

FRAME, LANES = 256, 8


@pytest.mark.parametrize("pieces", [[["main"], ["extra"]], [["main", "extra"]]], ids=["apart", "fused"])
def test_a_pinned_plan_outlasts_the_removal_of_another_output(bed, pieces):
    cluster, file, plan = bed.start(3), bed.folder / "two.toml", bed.folder / "plan.toml"
    file.write_text(
        f'frame = {FRAME}\ninputs.x = "f32[lane={LANES}]"\noutputs = {{ out = "main", spare = "extra" }}\n'
        '[stages]\nmain = { kind = "copy", from = "x" }\nextra = { kind = "copy", from = "main" }\n'
    )
    team = "[[pieces.teams]]\nshare = 1\nshards = [{ nodes = [0, 1] }]\n"
    plan.write_text("".join(f"[[pieces]]\nstages = {stages}\n{team}" for stages in pieces))
    cluster.submit(retune.Program.load(file))
    require(bed.run("tune", "pin", plan).returncode == 0, "the plan to be pinned")

    def summary():
        return cluster.status()["run"]["plans"][-1]["summary"]

    pinned = summary().split("; ")[0].replace(" + extra", "")
    bed.keep_feeding(noise(FRAME, LANES), times_a_second=10)
    Reader(cluster), Reader(cluster, "spare")
    cluster.remove("spare")
    assert eventually(lambda: "extra" not in summary(), 60)
    assert summary() == pinned
