"""Which program takes over after a fault, and which input is kept."""

import time

import pytest
from scan_kit import fail, feed, megahertz, prepare
from testbed import Reader, eventually, require


def floor(bed):
    return bed.cluster.status()["run"]["floor"]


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
