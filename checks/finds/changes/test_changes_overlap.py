"""One output of a scan fails after the next scan has started."""

import pytest
from scan_kit import fail, feed, megahertz, prepare
from testbed import Reader


@pytest.mark.parametrize(
    "mends", [False, pytest.param(True, marks=pytest.mark.open_bug("A119", shows="the dump has"))]
)
def test_the_next_scan_takes_over_after_a_fault_in_the_overlap(bed, mends):
    shell = prepare(bed)
    shell.does("submit sound.toml --keep 600")
    shell.does("replace two.toml --name scan1 --at 256")
    shell.does("add sound.toml --name scan2 -D frequency=800e6 --at 7680")
    shell.does("remove scan1 --at 8192")
    _ = [Reader(bed.cluster, name) for name in ("out", "scan1.out", "scan2.out")]
    fail(bed, "scan1.minor", 7936, 7800)
    if mends:
        shell.does("add sound.toml --name mend --at 7800 --force")
    feed(bed, 2304)
    assert megahertz(shell) == 800, "the dump has the last scan's frequency"
