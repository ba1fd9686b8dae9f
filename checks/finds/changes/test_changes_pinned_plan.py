"""The operator pins a plan that gives all work to one node. One of two outputs is then removed."""

import time

import pytest
from changes_kit import FRAME, TOKEN, numbered, run_status
from testbed import Reader, eventually, require

import retune


def pin(bed, removes):
    cluster, file, plan = bed.start(3), bed.folder / "two.toml", bed.folder / "plan.toml"
    stages = "".join(f'[stages.{name}]\nkind = "copy"\nfrom = "x"\n' for name in ("main", "extra"))
    file.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "{TOKEN}"\n{stages}[outputs]\nout = "main"\nspare = "extra"\n'
    )
    team = "[[pieces.teams]]\nshare = 1\nshards = [{ nodes = [0, 1] }]\n"
    plan.write_text("".join(f'[[pieces]]\nstages = ["{name}"]\n{team}' for name in ("main", "extra")))
    cluster.submit(retune.Program.load(file))
    require(bed.run("tune", "pin", plan).returncode == 0, "the plan to be pinned")

    def pieces():
        return run_status(bed)["plans"][-1]["summary"].split("; ")

    pinned = pieces()[0]
    bed.keep_feeding(numbered(FRAME), times_a_second=10)
    Reader(cluster), Reader(cluster, "spare")
    time.sleep(2)
    if removes:
        cluster.remove("spare")
    assert not eventually(lambda: pinned not in pieces(), 10), (
        f"`{pinned}` was pinned, and has become {pieces()}"
    )


@pytest.mark.open_bug("F40", timing=True, only=AssertionError)
def test_a_pinned_plan_outlasts_the_removal_of_another_output(bed):
    pin(bed, removes=True)


def test_control_a_pinned_plan_stays(bed):
    pin(bed, removes=False)
