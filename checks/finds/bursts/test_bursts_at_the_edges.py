"""Bright bursts at the end of the stream, and beyond the longest sweep that is tried."""

import pytest
from burst_kit import BLOCK, SIZES, Trigger, burst, is_of, search
from testbed import require

import retune

BLOCKS = 8
END = 256 * BLOCKS + 250
"""In spectra. The stream ends just before a block of them is full."""


def candidates(bed, event):
    cluster = bed.start(2, memory="512MiB")
    cluster.submit(search(), tune=False)
    samples = retune.Sky(SIZES["antennas"], 1, [event]).samples(END * BLOCK // 256)
    cluster.feed("antennas", samples, close=True)
    return Trigger(bed).finish()


def assert_found(bed, event):
    assert any(is_of(it, event) for it in candidates(bed, event)), "the burst is missed"


def assert_its_dm(bed, event):
    found = [it["dm"] for it in candidates(bed, event)]
    require(found, "a candidate")
    assert found == pytest.approx([event.dm] * len(found), rel=0.05), f"the dm is {found}, for {event.dm:.2f}"


@pytest.mark.open_bug("B426", shows="the burst is missed")
def test_a_burst_in_the_last_spectra_is_found(bed):
    assert_found(bed, burst(END - 100, 80, 1.8))


def test_control_a_burst_two_blocks_earlier_is_found(bed):
    assert_found(bed, burst(END - 612, 80, 1.8))


@pytest.mark.open_bug("A407", shows="the dm is")
def test_a_sweep_beyond_the_trials_does_not_get_too_low_a_dm(bed):
    assert_its_dm(bed, burst(1400, 240, 4))


def test_control_a_sweep_within_the_trials_gets_its_dm(bed):
    assert_its_dm(bed, burst(1400, 160, 4))
