"""A candidate's `snr`, `dm` and time against NumPy, through masks and the stages before `bursts`."""

import re
import time

import numpy as np
import pytest
from burst_kit import Trigger, brief
from testbed import require

import retune

BEAMS, CHANNELS, TRIALS, RATE = 3, 256, 400, 1000
FREQUENCIES = np.linspace(620e6, 580e6, CHANNELS)
ALL = np.ones(CHANNELS, bool)
WITH_A_RATE = f"""parameters = {{ sample_rate = {RATE} }}
inputs = {{ powers = "f32[beam={BEAMS}, channel={CHANNELS}]" }}
stages = {{ fed = {{ kind = "copy", from = "powers" }} }}
outputs = {{ scores = "fed" }}
"""


def unchanged(program, stream):
    return stream


def search(bed, before=unchanged, band=FREQUENCIES, delay=0, **arguments):
    (bed.folder / "start.toml").write_text(WITH_A_RATE)
    program = retune.Program.load(bed.folder / "start.toml")
    powers = before(program, program.stream("fed"))
    read = powers.delayed(delay) if delay else powers
    events = program.stage("bursts", read, trials=TRIALS, highest=band[0], lowest=band[-1], **arguments)
    program.output("scores", events, overwrite=True)
    return program


def delay(dm, frequency):
    """In tokens of the input, after the bottom of the band."""
    return 4.148808e15 * dm * (frequency**-2.0 - FREQUENCIES[-1] ** -2.0) * RATE


def sweep(end, dm, width):
    last = end + np.rint(delay(dm, FREQUENCIES)).astype(int)
    return last - np.arange(width)[:, None], 1, np.arange(CHANNELS)


def sky(bursts, length=4096):
    """Sums of 64 powers. Each burst is its sweep and its `snr` in the whole band."""
    powers = np.random.default_rng(0).gamma(64, 1 / 64, (length, BEAMS, CHANNELS))
    for where, snr in bursts:
        powers[where] += snr / np.sqrt(64 * where[0].size)
    return powers


def matched_filter(powers, where, is_used):
    excess = powers[where][np.broadcast_to(is_used, where[0].shape)] - 1
    return excess.sum() * 8 / np.sqrt(excess.size)


def fed(bed, program, powers, masks=()):
    cluster = bed.start(3, memory="1GiB", disk="2GiB")
    cluster.submit(program)
    for at, is_used in masks:
        cluster.set_table("bursts.mask", (~is_used).astype(np.uint8), at=at)
    cluster.feed("powers", powers, close=True)


def pairs_of_channels(program, stream):
    pairs = program.stage("reshape", stream, axes=[f"beam={BEAMS}", f"channel={CHANNELS // 2}", "fine=2"])
    return program.stage("sum", pairs, axis="fine")


def pairs_of_spectra(program, stream):
    return program.stage("sum", stream, over=2)


def upper_half(program, stream):
    halves = program.stage("reshape", stream, axes=[f"beam={BEAMS}", "half=2", f"channel={CHANNELS // 2}"])
    return program.stage("select", halves, axis="half", index=0)


PAIRED = FREQUENCIES.reshape(-1, 2).mean(axis=1)
CHAINS = {
    "plain": ({}, ALL),
    "a delayed read": ({"delay": 7}, ALL),
    "channels summed before": ({"before": pairs_of_channels, "band": PAIRED}, ALL),
    "spectra summed before": ({"before": pairs_of_spectra}, ALL),
    "delayed before": ({"before": lambda it, stream: it.stage("copy", stream.delayed(100, 1))}, ALL),
    "half picked before": ({"before": upper_half, "band": FREQUENCIES[:128]}, np.arange(CHANNELS) < 128),
}


@pytest.mark.parametrize("masked", [0, 90])
@pytest.mark.parametrize("chain", CHAINS)
def test_a_burst_has_its_snr_dm_and_time(bed, chain, masked):
    (options, is_picked), is_used = CHAINS[chain], np.arange(CHANNELS) >= masked
    where = sweep(end=2401, dm=200, width=8)
    powers = sky([(where, 40)])
    fed(
        bed,
        search(bed, **options),
        powers,
        [(0, is_used[is_picked][:: 2 if chain == "channels summed before" else 1])],
    )
    (found,) = Trigger(bed).finish()
    assert found["snr"] == pytest.approx(matched_filter(powers, where, is_used & is_picked), rel=0.15)
    assert found["dm"] == pytest.approx(200, rel=0.02)
    assert found["sample"] == pytest.approx(2398 + delay(200, options.get("band", FREQUENCIES)[-1]), abs=2.5)
    assert (
        found["samples"]["start"] <= where[0].min() and where[0][:, is_picked].max() < found["samples"]["end"]
    )


def test_a_faint_burst_is_found_with_half_of_the_channels_masked(bed):
    where, is_used = sweep(end=1400, dm=100, width=8), np.arange(CHANNELS) % 2 == 0
    fed(bed, search(bed), sky([(where, 11 * np.sqrt(2))]), [(0, is_used)])
    assert [it["snr"] for it in Trigger(bed).finish()] == [pytest.approx(11, rel=0.25)]


def test_masks_that_change_within_sweeps_give_true_numbers_through_restarts(bed):
    channel = np.arange(CHANNELS)
    masks = {0: channel % 8 == 0, 1024: ALL, 2048: channel < 40, 3072: ~ALL, 3584: channel % 4 == 0}
    sweeps = [sweep(end, dm=200, width=4) for end in (800, 1150, 1800, 2200, 2900, 3750, 4700)]
    powers, is_used = sky([(it, 60) for it in sweeps], 5120), np.zeros((5120, CHANNELS), bool)
    cluster, printed = bed.start(3, memory="1GiB", disk="2GiB"), []
    cluster.submit(search(bed))
    for at, mask in masks.items():
        cluster.set_table("bursts.mask", (~mask).astype(np.uint8), at=at)
        is_used[at:] = mask
    for piece in np.split(powers, 20):
        cluster.feed("powers", piece)
        trigger = Trigger(bed)
        time.sleep(0.6)
        printed += trigger.kill()
    require(printed, "the triggers to get on between the kills")
    cluster.source("powers").close()
    printed += Trigger(bed).finish()
    found = [it for index, it in enumerate(printed) if it not in printed[:index]]
    expected = [matched_filter(powers, it, is_used[it[0], it[2]]) for it in sweeps]
    assert [it["snr"] for it in found] == pytest.approx(expected, rel=0.15), brief(found)


def test_noise_gives_no_candidate_in_beams_that_have_different_channels_left(bed):
    powers = sky([])
    powers[1024:, 0, :90] = 0
    fed(bed, search(bed), powers, [(2048, np.arange(CHANNELS) < 200)])
    assert Trigger(bed).finish() == []


TRAINS = {
    "soon after a brighter one": [(1134, 8, 100), (1261, 4, 60)],
    "bright": [(1000 + 150 * n, 8, 60 + 10 * n) for n in range(6)],
    "faint": [(1000 + 150 * n, 2, 16 + n) for n in range(6)],
    "close": [(1000 + 45 * n, 4, 50 + 5 * n) for n in range(6)],
}


@pytest.mark.parametrize("train", TRAINS.values(), ids=TRAINS)
def test_each_burst_of_a_train_has_its_own_time_and_trial(bed, train):
    dm = -300 / delay(1, FREQUENCIES[0])
    fed(bed, search(bed), sky([(sweep(end, dm, width), snr) for end, width, snr in train]))
    found = [(it["time"], it["trial"]) for it in Trigger(bed).finish()]
    assert found == [pytest.approx((end, 300), abs=4) for end, _, _ in train]


def test_a_search_with_a_boxcar_is_refused_with_lines_that_work(bed):
    start = f'inputs.powers = "f32[beam={BEAMS}, channel={CHANNELS}]"\n'
    (file := bed.folder / "search.toml").write_text(f"""{start}outputs.scores = "boxcar"
        stages.whiten = {{ from = "powers", block = 256, order = "rising" }}
        stages.dedisperse = {{ from = {{ stream = "whiten", delay = 399 }}, trials = 400, highest = 620e6, lowest = 580e6 }}
        stages.boxcar = {{ from = {{ stream = "dedisperse", delay = 31 }}, block = 32 }}""")
    powers = sky([(sweep(end=1400, dm=100, width=8), 40)])[..., ::-1]
    fed(bed, retune.Program.load(file), powers)
    trigger = Trigger(bed)
    assert trigger.finish(status=1) == []

    lines = re.findall(r"\[stages.bursts\]|\w+ = .+", trigger.warnings())
    file.write_text("\n".join([f'{start}outputs.scores = "bursts"', *lines]))
    bed.cluster.stop(discard_unread=True)
    bed.cluster.submit(retune.Program.load(file))
    bed.cluster.feed("powers", powers, close=True)
    assert [it["time"] for it in Trigger(bed).finish()] == [1400]


@pytest.mark.parametrize("snr", [300, 20])
def test_a_faint_burst_beside_a_bright_one_is_found(bed, snr):
    bursts = [(sweep(end=2000, dm=200, width=8), snr), (sweep(end=2060, dm=200, width=4), 16)]
    fed(bed, search(bed), sky(bursts))
    assert [it["time"] for it in Trigger(bed).finish()] == pytest.approx([2000, 2060], abs=4)


def one_beam(index):
    def pick(program, stream):
        beam = program.stage("select", stream, axis="beam", index=index)
        return program.stage("reshape", beam, axes=["beam=1", f"channel={CHANNELS}"])

    return pick


@pytest.mark.parametrize("beams", [one_beam(2), unchanged], ids=["one_beam", "all_beams"])
def test_top_channels_that_drop_out_give_no_candidate(bed, beams):
    powers = sky([], 8192)
    for start, length in [(1100, 100), (2800, 300), (4500, 600), (6500, 200)]:
        powers[start : start + length, :, :16] = 0
    fed(bed, search(bed, before=beams), powers)
    assert brief(Trigger(bed).finish()) == []


@pytest.mark.parametrize("width", [48, 64])
def test_a_burst_that_is_wide_gives_one_candidate_wherever_an_output_ends(bed, width):
    ends = [1024 * n + 700 + n for n in range(32)]
    fed(bed, search(bed), sky([(sweep(end, dm=100, width=width), 300) for end in ends], 33 * 1024))
    assert [it["time"] for it in Trigger(bed).finish()] == pytest.approx(ends, abs=width)


ENDS = [1024 * n + 700 + 4 * n for n in range(8)]


def wide_bursts_in_all_beams(dm, snr, pulse):
    """Each sweep crosses two spectra of interference, whose `snr` is `pulse`."""
    powers = sky([], 9 * 1024)
    for end in ENDS:
        for (times, _, channels), snrs in [
            (sweep(end, dm, width=32), [0.85 * snr, snr, 0.85 * snr]),
            (sweep(end - 140, dm=0, width=2), [pulse] * BEAMS),
        ]:
            for beam, seen in enumerate(snrs):
                powers[times, beam, channels] += seen / np.sqrt(64 * times.size)
    return powers


@pytest.mark.parametrize(("dm", "snr", "pulse"), [(245, 24, 25), (200, 20, 25), (200, 20, 0)])
def test_a_wide_burst_in_most_beams_is_found_across_a_pulse_of_interference(bed, dm, snr, pulse):
    fed(bed, search(bed), wide_bursts_in_all_beams(dm, snr, pulse))
    assert [it["time"] for it in Trigger(bed).finish()] == pytest.approx(ENDS, abs=4)


@pytest.mark.parametrize("beams", [one_beam(1), unchanged], ids=["one_beam", "all_beams"])
def test_wide_bursts_of_short_sweep_are_found_and_undispersed_pulses_are_not(bed, beams):
    powers = sky([], 9 * 1024)
    for end, (trial, width) in zip(ENDS, [(40, 16), (60, 24)] * 4, strict=True):
        dm = -trial / delay(1, FREQUENCIES[0])
        for times, _, channels in [sweep(end, dm, width), sweep(end + 512, 0, width)]:
            powers[times, :, channels] += 16 / np.sqrt(64 * times.size)
        at_trial_0 = matched_filter(powers, sweep(end + 16 - (trial + width) // 2, 0, 32), ALL)
        require(at_trial_0 > 4, "the burst to raise trial 0 as an excess does")
    fed(bed, search(bed, before=beams), powers)
    assert [it["time"] for it in Trigger(bed).finish()] == pytest.approx(ENDS, abs=16)


def candidates(bed, powers, masks=()):
    fed(bed, search(bed), powers, masks)
    return brief(Trigger(bed).finish())


@pytest.mark.parametrize("gain", [1.1, 1.0])
def test_a_burst_just_after_a_rise_in_gain_is_found(bed, gain):
    powers = sky([(sweep(end=2250, dm=50, width=4), 30)])
    powers[2048:] *= gain
    assert [it["time"] for it in candidates(bed, powers)] == pytest.approx([2250], abs=4)


@pytest.mark.parametrize("is_masked", [False, True])
def test_dead_channels_do_not_lower_the_snr(bed, is_masked):
    powers, is_alive = sky([(where := sweep(end=2401, dm=200, width=8), 40)]), np.arange(CHANNELS) % 2 == 0
    powers[..., ~is_alive] = 0
    [found] = candidates(bed, powers, [(0, is_alive)] if is_masked else [])
    assert found["snr"] == pytest.approx(matched_filter(powers, where, is_alive), rel=0.15)


@pytest.mark.parametrize("width", [100, 64])
def test_a_very_wide_burst_gives_one_candidate(bed, width):
    found = candidates(bed, sky([(sweep(end, 158, width), 40) for end in ENDS], 9 * 1024))
    assert [it["time"] for it in found] == pytest.approx(ENDS, abs=width / 4)


@pytest.mark.parametrize("beams", [slice(None), 1], ids=["all_beams", "one_beam"])
def test_a_faint_burst_with_a_sweep_of_under_twice_its_width_is_found(bed, beams):
    powers = sky([], 9 * 1024)
    for end in ENDS:
        times, _, channels = sweep(end, dm=20, width=16)
        powers[times, beams, channels] += 13 / np.sqrt(64 * times.size)
    assert [it["time"] for it in candidates(bed, powers)] == pytest.approx(ENDS, abs=16)


def test_a_burst_in_the_last_spectra_of_the_stream_is_found(bed):
    assert [it["time"] for it in candidates(bed, sky([(sweep(4080, 100, 4), 30)]))] == [4080]


def test_bursts_where_one_window_hands_over_to_the_next_give_one_candidate_each(bed):
    ends = [512 * n + 640 + n % 8 - 4 for n in range(32)]
    found = candidates(bed, sky([(sweep(end, 100, 40), 14) for end in ends], 34 * 512))
    assert [it["time"] for it in found] == pytest.approx(ends, abs=20)


@pytest.mark.parametrize(("rounds", "times"), [(2, [1900, 2000]), (3, [1900, 1950, 2000])])
def test_a_window_that_uses_up_its_rounds_is_reported(bed, rounds, times):
    bursts = [(sweep(end, 20, 2), snr) for end, snr in [(1900, 60), (1950, 20), (2000, 40)]]
    fed(bed, search(bed, rounds=rounds), sky(bursts))
    trigger = Trigger(bed)
    assert [it["time"] for it in trigger.finish()] == times
    assert ("in spectra 1920..2176, the search used up its rounds in 1 of" in trigger.warnings()) == (
        rounds == 2
    )


@pytest.mark.parametrize(("deviation", "snr"), [(3, 3000), (25, 100), (40, 100)])
def test_a_smooth_burst_is_no_drift(bed, deviation, snr):
    powers, offsets = sky([]), np.arange(-4 * deviation, 4 * deviation + 1)
    profile = np.exp(-0.5 * (offsets / deviation) ** 2)
    powers[sweep(2400 + offsets[-1], 200, len(offsets))] += (
        profile[:, None] * snr / np.sqrt(64 * CHANNELS * profile @ profile)
    )
    [found] = candidates(bed, powers)
    assert found["time"] - found["width"] / 2 == pytest.approx(2400, abs=deviation / 2)
    assert found["snr"] == pytest.approx(snr, rel=0.2)


@pytest.mark.parametrize("direction", [1, -1])
def test_a_drifting_ripple_gives_no_candidate_and_hides_no_burst(bed, direction):
    powers = sky([(sweep(end, 200, 4), 15) for end in ENDS[::2]], 9 * 1024)
    powers *= 1 + 0.05 * np.sin(
        np.arange(len(powers))[:, None, None] / 150 + direction * np.arange(CHANNELS) / 120
    )
    assert [it["time"] for it in candidates(bed, powers)] == pytest.approx(ENDS[::2], abs=4)
