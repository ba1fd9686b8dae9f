"""A scan that was queued takes over from the one before, although a part of that has been mended."""

import pytest
from scan_kit import fail, feed, megahertz, prepare
from testbed import Reader


@pytest.mark.parametrize("start", [8192, 7680])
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


@pytest.mark.parametrize("mends", [False, True])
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
