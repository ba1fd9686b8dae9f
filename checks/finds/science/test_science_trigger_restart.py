"""A trigger that is restarted soon after a rise in gain has forgotten the rise."""

import time

import numpy as np
import pytest
from science_kit import BLOCK, SIZES, SPECTRUM, Trigger, brief, burst, is_of, search
from testbed import Reader, eventually, require

import retune

BURST = burst(spectrum=1950, trial=80, amplitude=1.3)


def observe(bed, bursts, *, gain, restart):
    """The gains change in block 4. The trigger is killed and started again once it has had blocks 0 to 6."""
    cluster = bed.start(3)
    cluster.submit(search(trials=1024), subscriptions=["default", "watcher"])
    cluster.set_table("gains", np.full((SIZES["antennas"], SIZES["channels"]), gain), at=1250 * SPECTRUM)
    samples, pause = retune.Sky(SIZES["antennas"], 1, bursts).samples(16 * BLOCK), 8 * BLOCK
    trigger, printed = Trigger(bed), []
    cluster.feed("antennas", samples[:pause])
    watcher = Reader(cluster, "scores", subscription="watcher")
    require(eventually(lambda: watcher.tokens == 7, 30), "the scores of blocks 0 to 6")
    time.sleep(3)
    if restart:
        printed, trigger = trigger.kill(), Trigger(bed)
    cluster.feed("antennas", samples[pause:], close=True)
    return printed + trigger.finish()


@pytest.mark.open_bug("B61")
def test_a_restarted_trigger_does_not_lose_a_burst_that_follows_a_rise_in_gain(bed):
    found = observe(bed, [BURST], gain=1.25, restart=True)
    assert any(is_of(it, BURST) for it in found), f"the burst at 1950 is lost; printed: {brief(found)}"


@pytest.mark.open_bug("B61")
def test_a_restarted_trigger_does_not_take_a_rise_in_gain_for_a_burst(bed):
    assert brief(observe(bed, [], gain=1.25, restart=True)) == []


def test_control_an_unbroken_trigger_prints_only_the_burst(bed):
    assert [is_of(it, BURST) for it in observe(bed, [BURST], gain=1.25, restart=False)] == [True]


def test_control_a_restart_with_steady_gains_prints_only_the_burst(bed):
    assert [is_of(it, BURST) for it in observe(bed, [BURST], gain=1.0, restart=True)] == [True]
