"""Each burst gives one candidate and nothing else gives any, wherever the trigger is restarted."""

import time

import numpy as np
import pytest
from burst_kit import BLOCK, SIZES, SPECTRUM, Trigger, brief, burst, is_of, search
from testbed import require

import retune

BLOCKS = 44
TRAIN = [burst(3400 + 270 * n, trial=300, amplitude=1.6 + 0.2 * n) for n in range(4)]
BURSTS = [burst(1950, 80, 1.3), *TRAIN, burst(7900, 450, 0.7), burst(10_000, 150, 2.5)]


def test_a_restart_every_256_spectra_gives_the_candidates_and_dumps_of_an_unbroken_run(bed):
    cluster = bed.start(3, memory="512MiB", disk="1GiB")
    cluster.submit(search(trials=512), subscriptions=["default", "unbroken", "watcher"], keep=600)
    cluster.set_table("gains", np.full((SIZES["antennas"], SIZES["channels"]), 1.25), at=1250 * SPECTRUM)
    samples = retune.Sky(SIZES["antennas"], 1, BURSTS).samples(BLOCKS * BLOCK)
    samples[5300 * SPECTRUM : 5700 * SPECTRUM, :3] = 0
    options, printed = ["--dump", "dumps", "--slices", "1"], []
    watcher, seen = cluster.read("scores", subscription="watcher"), 0
    for block, piece in enumerate(np.split(samples, BLOCKS)):
        cluster.feed("antennas", piece)
        while seen < block:
            seen += len(next(watcher))
        trigger = Trigger(bed, *options)
        time.sleep(0.5)
        printed += trigger.kill()
    require(printed, "the triggers to get on between the kills")
    cluster.source("antennas").close()
    printed += Trigger(bed, *options).finish()
    for it in printed:
        assert np.array_equal(np.load(bed.folder / it["files"][0]), samples[slice(*it["samples"].values())])

    unbroken = Trigger(bed, *options, "--subscription", "unbroken").finish()
    assert [it for index, it in enumerate(printed) if it not in printed[:index]] == unbroken
    assert len(unbroken) == len(BURSTS) and all(map(is_of, unbroken, BURSTS)), brief(unbroken)


def test_a_sidelobe_of_a_bright_burst_is_no_second_candidate(bed):
    cluster = bed.start(3)
    cluster.submit(search(antennas=6, trials=160))
    sky = retune.Sky(6, 93, [retune.Burst(at=1_100_000, dm=1.1, direction=-0.5, amplitude=2.5)])
    cluster.feed("antennas", sky.samples(2_500_000), close=True)
    assert [it["beam"] for it in Trigger(bed).finish()] == [2]


def test_a_guest_finds_a_burst_just_after_a_rise_and_one_just_after_another(bed):
    guest, cluster = retune.Program(), bed.start(3)
    powers = guest.input("detect", "f32[beam=8, channel=64]")
    guest.output(
        "scores", guest.stage("bursts", powers, fft_order=True, trials=200, highest=618.92e6, lowest=580.47e6)
    )
    cluster.submit(search())
    (output,) = cluster.add(guest, "fine").outputs
    cluster.set_table("gains", np.full((SIZES["antennas"], SIZES["channels"]), 1.1), at=1250 * SPECTRUM)
    bursts = [burst(1700, 80, 1.6), burst(2330, 80, 2.0), burst(2460, 80, 1.4)]
    cluster.feed("antennas", retune.Sky(SIZES["antennas"], 1, bursts).samples(12 * BLOCK), close=True)
    found = Trigger(bed, output).finish()
    assert len(found) == 3 and all(map(is_of, found, bursts)), brief(found)


def after_outages(bed, outages, blocks, **settings):
    samples = retune.Sky(SIZES["antennas"], 1, []).samples(blocks * BLOCK + SPECTRUM)
    for start, end, antennas in outages:
        samples[start * SPECTRUM : end * SPECTRUM, :antennas] = 0
    cluster = bed.start(3)
    cluster.submit(search(**settings))
    cluster.feed("antennas", samples, close=True)
    return brief(Trigger(bed).finish())


OUTAGES = {
    "two_antennas_come_back_for_a_moment": ([(617, 917, 2), (927, 1227, 2)], 12),
    "two_antennas_fail_just_after_the_start": ([(18, 318, 2)], 12),
    "the_stream_ends_just_after_an_outage": ([(305, 1005, 8)], 4),
}


@pytest.mark.parametrize("beams", [1, 2, 8])
@pytest.mark.parametrize("case", OUTAGES)
def test_an_outage_gives_no_candidate(bed, case, beams):
    assert after_outages(bed, *OUTAGES[case], beams=beams) == []


def test_a_burst_in_a_clean_block_is_found_after_a_small_rise_in_gain(bed):
    cluster, late = bed.start(3), burst(spectrum=1700, trial=80, amplitude=1.6)
    cluster.submit(search())
    cluster.set_table("gains", np.full((SIZES["antennas"], SIZES["channels"]), 1.1), at=1250 * SPECTRUM)
    cluster.feed("antennas", retune.Sky(SIZES["antennas"], 1, [late]).samples(12 * BLOCK), close=True)
    assert [is_of(it, late) and it["snr"] > 15 for it in Trigger(bed).finish()] == [True]


def test_bursts_are_found_two_blocks_after_an_outage_that_left_next_to_no_mean(bed):
    bursts = [burst(1700, 80, 1.6), burst(2200, 150, 1.2)]
    samples = retune.Sky(SIZES["antennas"], 1, bursts).samples(12 * BLOCK)
    samples[513 * SPECTRUM : 1023 * SPECTRUM] = 0
    cluster = bed.start(3)
    cluster.submit(search())
    cluster.feed("antennas", samples, close=True)
    found = Trigger(bed).finish()
    assert len(found) == 2 and all(map(is_of, found, bursts)), brief(found)
