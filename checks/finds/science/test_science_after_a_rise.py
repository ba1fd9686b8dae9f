"""A small rise in gain hides a burst in a later block, in which the whitened powers are plain noise again."""

import numpy as np
import pytest
from burst_kit import BLOCK, SIZES, SPECTRUM, Trigger, burst, is_of, search
from testbed import require

import retune

BURST = burst(spectrum=1700, trial=80, amplitude=1.6)


def found_after(bed, gain):
    program, cluster = search(), bed.start(3)
    program.output("whitened", program.stream("whiten"))
    cluster.submit(program)
    cluster.set_table("gains", np.full((SIZES["antennas"], SIZES["channels"]), gain), at=1250 * SPECTRUM)
    cluster.feed("antennas", retune.Sky(SIZES["antennas"], 1, [BURST]).samples(12 * BLOCK), close=True)
    require(abs(cluster.read("whitened").all()[1536:1792].mean()) < 0.5, "no excess in the burst's block")
    return [is_of(it, BURST) and it["snr"] > 15 for it in Trigger(bed).finish()]


@pytest.mark.open_bug("B61")
def test_a_burst_in_a_clean_block_is_found_after_a_small_rise_in_gain(bed):
    assert found_after(bed, gain=1.1) == [True]


def test_control_it_is_found_with_steady_gains(bed):
    assert found_after(bed, gain=1.0) == [True]
