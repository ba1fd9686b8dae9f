"""What the fixes of A48 and A56 left: files that are stored or read wrongly, with no error."""

import numpy as np
import pytest
from array_site import Site
from audit_kit import project_tests
from testbed import require

files = project_tests("formats/test_recorded_files")


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.up("--nodes 2 --cores 1 --memory 256MiB --disk 128MiB")
    yield site
    site.close()


def succeeds(site, line):
    child = site.start(line)
    child.communicate(timeout=60)
    return child.returncode == 0


def feed_scans(site, count):
    """Station 0 is fed all its scans first. Station 1 has missed the second scan. Each sample holds its scan's minute."""
    files.program(site.folder, "ci8[antenna=2]")
    site.retune("submit copy.toml")

    def scan(antenna, minute):
        header = (
            f"HDR_SIZE 4096\nNBIT 8\nNDIM 2\nTSAMP 1\nOBS_OFFSET 0\nUTC_START 2027-01-04-10:{minute:02}:00\n"
        )
        name, data = f"{antenna}-{minute}.dada", np.full((1000, 2), minute, np.int8)
        files.joined(site.folder / name, [header.encode().ljust(4096, b"\0"), data.tobytes()])
        return succeeds(site, f"feed x --slice antenna={antenna} --from {name}")

    require(
        all(scan(0, minute) for minute in range(1, count + 1)) and scan(1, 1), "the first scans to be taken"
    )
    assert not scan(1, 3), "the scan of 10:03 was stored beside the other station's of 10:02"


@pytest.mark.open_bug("A63")
def test_scans_of_different_times_are_not_put_side_by_side_after_nine_scans(site):
    feed_scans(site, 9)


def test_control_after_eight_scans(site):
    feed_scans(site, 8)
