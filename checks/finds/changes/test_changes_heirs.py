"""Which program takes over after a fault, and which input is kept."""

import time

import numpy as np
import pytest
from files_kit import Shell, read_dada
from testbed import Reader, eventually, require

PROGRAM = """frame = 256
parameters = { sample_rate = 1e6, frequency = 1400e6, start = "2024-03-01T12:00:00Z" }
inputs.x = { token = "ci8[antenna=1]" }
stages.y = { from = "x", kind = "%s.py:first" }
outputs.out = "y"
"""
STAGE = """from retune.language import *
@stage
def first(x: Read(ci8["antenna"], pop=%d), y: Write(ci8)):
    assert x[0, 0].real != %d
    y[0] = x[0, 0]
"""


def prepare(bed):
    shell = Shell.of_cluster(bed)
    for name, step, poison in [("sound", 1, 99), ("coarse", 16, 99), ("fragile", 1, 77)]:
        (bed.folder / f"{name}.toml").write_text(PROGRAM % name)
        (bed.folder / f"{name}.py").write_text(STAGE % (step, poison))
    minor = 'stages.z = { from = "x", kind = "fragile.py:first" }\noutputs.minor = "z"\n'
    (bed.folder / "two.toml").write_text(PROGRAM % "sound" + minor)
    return shell


def feed(bed, count, poisoned=slice(0)):
    tokens = np.ones((count, 1, 2), np.int8)
    tokens[poisoned] = 77
    bed.cluster.feed("x", tokens)


def fail(bed, output, count, at):
    reader = Reader(bed.cluster, output)
    feed(bed, count, at)
    require(reader.call.ends_within(30), "the fault")


def floor(bed):
    return bed.cluster.status()["run"]["floor"]


def megahertz(shell):
    shell.does("dump --from 10000 --to 10002 -o x.dada")
    return float(read_dada(shell.folder / "x.dada")[0]["FREQ"])


@pytest.mark.parametrize(
    "fails", [False, pytest.param(True, marks=pytest.mark.open_bug("C125", shows="input is kept"))]
)
def test_a_side_guest_that_ended_before_the_next_scan_keeps_nothing(bed, fails):
    shell = prepare(bed)
    shell.does("submit sound.toml")
    shell.does(f"add {'fragile' if fails else 'sound'}.toml --name side --at 0")
    shell.does("add sound.toml --name scan2 --at 7680")
    shell.does("remove out --at 8192")
    _ = [Reader(bed.cluster, name) for name in ("out", "scan2.out", "side.out")]
    feed(bed, 10240, 2000)
    assert eventually(lambda: floor(bed) == 10240, 10), f"input is kept: {bed.waiting_for()}"


@pytest.mark.parametrize(
    "start", [8192, pytest.param(7680, marks=pytest.mark.open_bug("A116", shows="the dump has"))]
)
def test_the_mend_of_one_output_does_not_displace_the_next_scan(bed, start):
    shell = prepare(bed)
    shell.does("submit sound.toml --keep 600")
    shell.does("replace two.toml --name scan1 --at 256")
    shell.does(f"add sound.toml --name scan2 -D frequency=800e6 --at {start}")
    shell.does("remove scan1 --at 8192")
    _ = [Reader(bed.cluster, name) for name in ("out", "scan1.out", "scan2.out")]
    fail(bed, "scan1.minor", 4096, 2000)
    shell.does("add sound.toml --name mend --at 2000 --force")
    feed(bed, 6144)
    assert megahertz(shell) == 800, "the dump has the last scan's frequency"


@pytest.mark.parametrize(
    "scans", [1, pytest.param(12, marks=pytest.mark.open_bug("A117", shows="the dump has"))]
)
def test_a_mend_takes_over_although_the_run_has_forgotten_scans(bed, scans):
    shell, outputs = prepare(bed), ["out"]
    shell.does("submit coarse.toml")
    for scan in range(1, scans + 1):
        shell.does(f"replace coarse.toml --name s{scan} --at {256 * scan}")
        outputs.append(f"s{scan}.out")
    shell.does("replace fragile.toml --name last --at 4099")
    shell.does("add sound.toml --name monitor -D frequency=5e6 --best-effort --at 4099")
    _ = [Reader(bed.cluster, name) for name in outputs]
    fail(bed, "last.out", 10240, 4103)
    require(eventually(lambda: floor(bed) == 4112, 20), "the input to be kept")
    require(scans == 1 or eventually(lambda: "s1." not in shell.does("status"), 60), "a scan to be forgotten")
    time.sleep(1)
    shell.does("add sound.toml --name mend -D frequency=900e6 --at 4112 --force")
    assert megahertz(shell) == 900, "the dump has the monitor's frequency"
