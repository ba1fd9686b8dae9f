"""A program that takes over has the gains that its user meant, or the order is refused."""

import numpy as np
import pytest
from files_kit import Shell
from testbed import Call, Reader, require

import retune

PROGRAM = """frame = 256
inputs.x = "f32[lane=4]"
tables.gains = 1.0
stages.y = { from = "x", kind = "gain", gains = "gains" }
outputs.out = "y"
"""
FRAGILE = PROGRAM.replace('from = "x"', 'from = "c"') + 'stages.c = { from = "x", kind = "check.py" }'
CHECK = """from retune.language import *

@stage(independent="lane")
def check(x: Read(f32["lane"]), y: Write(f32["lane"])):
    assert x[0] != 77
    y[0] = x[0]
"""


def prepare(bed):
    shell = Shell.of_cluster(bed)
    for name, text in {"p.toml": PROGRAM, "fragile.toml": FRAGILE, "check.py": CHECK}.items():
        shell.write(name, text.encode())
    for name, value in dict(two=2, four=4).items():
        np.save(bed.folder / f"{name}.npy", np.full(4, value, np.float32))
    shell.does("submit p.toml --no-tune")
    return shell


def assert_has_gains(bed, name, wanted, more_input=4096):
    """`wanted` has each gain by the first token that is to have it."""
    bed.cluster.feed("x", np.ones((more_input, 4), np.float32), close=True)
    gains = bed.cluster.read(f"{name}.out").all()[:, 0]
    steps = {int(it): float(gains[it]) for it in np.flatnonzero(np.diff(gains, prepend=0))}
    assert steps == wanted, f"it has the gains {steps}"


@pytest.mark.parametrize(
    "scan",
    ["p.toml", "p.toml --carry gains", "renamed.toml --carry mine=gains"],
    ids=["plain", "carry", "renamed"],
)
def test_a_queued_scan_inherits_from_the_mend_before_it(bed, scan):
    shell, ones, far = prepare(bed), np.ones((1536, 4), np.float32), 1 << 17
    shell.write(
        "renamed.toml", PROGRAM.replace("tables.gains", "tables.mine").replace('"gains"', '"mine"').encode()
    )
    shell.does("set gains=two.npy --at 10")
    shell.does("replace fragile.toml --name s1 --at 256")
    shell.does(f"replace {scan} --name s2 --at {far}")
    ones[1000, 1], first, _ = 77, Reader(bed.cluster, "s1.out"), Reader(bed.cluster)
    bed.cluster.feed("x", ones)
    require(first.call.ends_within(60) and isinstance(first.call.error, retune.StageFault), "the fault")
    shell.does("add p.toml --name mend --mends s1")
    shell.does(f"set mend.gains=four.npy --at {far - 1000}")
    Call(bed.cluster.read("mend.out").all)
    assert_has_gains(bed, "s2", {0: 4}, more_input=far)


@pytest.mark.parametrize("has_a_later_version", [True, False])
def test_a_handover_is_refused_while_the_heir_has_only_its_default_there(bed, has_a_later_version):
    shell = prepare(bed)
    shell.does("set gains=two.npy --at 10")
    shell.does("add p.toml --name s1 --at 1000")
    if has_a_later_version:
        shell.does("set s1.gains=four.npy --at 3000")
    is_done, said = shell.tries("remove out --at 1000")
    assert not is_done and "has been set live" in said
    shell.does("set s1.gains=two.npy --at 1000")
    shell.does("remove out --at 1000")
    assert_has_gains(bed, "s1", {0: 2, 2000: 4} if has_a_later_version else {0: 2})


@pytest.mark.parametrize("answer, gain", [("set", 2), ("queue", 1), ("drop", 4)])
def test_a_queued_scan_that_is_removed_passes_no_table_on_in_silence(bed, answer, gain):
    shell = prepare(bed)
    shell.does("replace p.toml --name s1 --at 1000")
    shell.does("set s1.gains=four.npy --at 10")
    shell.does("replace p.toml --name s2 --at 2000")
    is_done, said = shell.tries("remove s1 --at 1000")
    assert not is_done and "has inherited" in said
    if answer == "set":
        shell.does("set s2.gains=two.npy")
    if answer == "queue":
        shell.does("replace p.toml --name s3 --at 2000 --drop gains")
    shell.does("remove s1 --at 1000" + (" --drop s2.gains" if answer == "drop" else ""))
    assert_has_gains(bed, "s3" if answer == "queue" else "s2", {0: gain})


def test_a_queued_scan_that_is_cancelled_passes_no_table_on(bed):
    shell = prepare(bed)
    shell.does("replace p.toml --name s1 --at 1000")
    shell.does("set s1.gains=four.npy --at 10")
    shell.does("replace p.toml --name s2 --at 2000")
    shell.does("replace p.toml --name s3 --at 1000")
    assert_has_gains(bed, "s3", {0: 1})
