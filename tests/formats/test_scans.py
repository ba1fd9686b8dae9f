"""Stations that feed scan after scan, each to its own slice, never get samples of different times side by side."""

import numpy as np
import pytest
from array_site import Site
from test_recorded_files import joined, program

VALUES = np.random.default_rng(0).integers(1, 100, (1000, 2), np.int8)


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 512MiB")
    yield site
    site.close()


@pytest.fixture
def scan(site):
    program(site.folder, "ci8[antenna=2]")
    site.retune("submit copy.toml")

    def command(antenna, start, first=0, end=1000):
        header = (
            f"HDR_SIZE 4096\nNBIT 8\nNDIM 2\nTSAMP 1\nOBS_OFFSET {2 * first}\nUTC_START 2027-01-04-{start}\n"
        )
        name, data = f"{antenna}-{start}.dada", VALUES[first:end] + int(start[3:5])
        joined(site.folder / name, [header.encode().ljust(4096, b"\0"), data.tobytes()])
        return f"feed x --slice antenna={antenna} --from {name}"

    return command


def test_a_scan_is_not_shifted_because_the_one_before_was_short(site, scan):
    reader = site.start("read out_x --to x.npy")
    site.retune(scan(0, "10:00:00"))
    site.retune(scan(1, "10:00:00", end=900))
    assert "0..1000" in site.refusal(scan(1, "10:05:00"))
    site.retune(scan(0, "10:05:00") + " --close")
    said = site.refusal(scan(1, "10:05:00"))
    assert "sample 900" in said and "feeding zeros" in said
    np.save(site.folder / "zeros.npy", np.zeros((100, 1, 2), np.int8))
    site.retune("feed x --slice antenna=1 --from zeros.npy")
    site.retune(scan(1, "10:05:00", end=300))
    site.retune(scan(1, "10:05:00", first=300) + " --close")
    site.finish(reader)
    wanted = np.stack([np.concatenate([VALUES, VALUES + 5])] * 2, axis=1)
    wanted[900:1000, 1] = 0
    np.testing.assert_array_equal(site.load("x.npy"), wanted)


def test_a_long_scan_does_not_reach_into_another_slices_next(site, scan):
    site.retune(scan(1, "10:00:00", end=900))
    site.retune(scan(1, "10:05:00"))
    assert "900..1900" in site.refusal(scan(0, "10:00:00"))
    site.retune(scan(0, "10:00:00", end=900))
    assert "900..1900" in site.refusal(scan(0, "10:00:00", first=900))
    site.retune(scan(0, "10:05:00"))


def test_later_scans_that_begin_apart_need_at_only_for_their_first_files(site, scan):
    for antenna, start in [(0, "10:00:00"), (0, "10:05:00"), (1, "10:00:00")]:
        site.retune(scan(antenna, start))
    late = scan(1, "10:05:01", end=500)
    assert "--at 1000" in site.refusal(late)
    site.retune(late + " --at 1000")
    site.retune(scan(1, "10:05:01", first=500))


def test_a_slice_is_compared_with_one_that_was_fed_at_sample_0(site, scan):
    site.retune(scan(0, "10:00:00") + " --at 0")
    assert "began at 2027-01-04T10:00:00Z" in site.refusal(scan(1, "10:05:00"))
