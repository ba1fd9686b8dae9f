"""A gateway and `retune feed` take turns at one slice."""

import numpy as np
import pytest
from gateway_kit import (
    Array,
    Plain,
    audit,
    await_flags,
    start_or_refusal,
    to,
)
from testbed import require


def feed(bed, samples):
    np.save(bed.folder / "part.npy", samples)
    return bed.run("feed", "antennas", "--from", bed.folder / "part.npy")


def must(done):
    require(done.returncode == 0, f"success, not {done.stderr}")


def follow_a_file(bed, samples):
    telescope = Plain().submit(bed)
    must(feed(bed, telescope.sky(0, samples)))
    if gateway := start_or_refusal(bed, "gateway", telescope)[0]:
        Array(bed, telescope, to(gateway))
        await_flags(bed, telescope, telescope.rate)
        wrong = np.flatnonzero(audit(bed, telescope, 0, telescope.rate)[1])
        assert not len(wrong), f"positions {wrong[0]} to {wrong[-1]} are zeros, and are flagged as real"


@pytest.mark.open_bug("A69")
def test_a_stretch_that_a_file_has_begun_is_not_flagged_as_real_with_zeros_in_it(bed):
    follow_a_file(bed, 1000)


def test_control_a_gateway_follows_a_file_of_whole_stretches(bed):
    follow_a_file(bed, 1024)
