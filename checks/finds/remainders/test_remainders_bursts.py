"""Bursts that the trigger misses, invents or understates."""

import runpy
from pathlib import Path

import numpy as np
import pytest
from burst_kit import Trigger, brief

_TESTS = Path(__file__).resolve().parents[3] / "tests/clients"
_KIT, _FAULTS = (runpy.run_path(str(_TESTS / f"test_trigger_{it}.py")) for it in ["numbers", "faults"])
sky, sweep, matched_filter = _KIT["sky"], _KIT["sweep"], _KIT["matched_filter"]


def candidates(bed, powers, masks=()):
    _KIT["fed"](bed, _KIT["search"](bed), powers, masks)
    return brief(Trigger(bed).finish())


def assert_found_at(bed, powers, times):
    found = [it["time"] for it in candidates(bed, powers)]
    assert all(pytest.approx(it, abs=4) in times for it in found)
    assert len(found) >= len(times), "a burst is missed"
    assert found == pytest.approx(times, abs=4)


def cases(value, mark, control):
    return [pytest.param(value, marks=mark), pytest.param(control, id="control")]


@pytest.mark.parametrize("gain", cases(1.1, pytest.mark.open_bug("B74", shows="a burst is missed"), 1.0))
def test_a_burst_just_after_a_rise_in_gain_is_found(bed, gain):
    powers = sky([(sweep(end=2250, dm=50, width=4), 30)])
    powers[2048:] *= gain
    assert_found_at(bed, powers, [2250])


@pytest.mark.parametrize("channels", cases(16, pytest.mark.open_bug("A97", shows="false candidates"), 0))
def test_top_channels_that_drop_out_give_no_candidate_in_a_lone_beam(bed, channels):
    def last_beam(program, stream):
        beam = program.stage("select", stream, axis="beam", index=2)
        return program.stage("reshape", beam, axes=["beam=1", f"channel={_KIT['CHANNELS']}"])

    powers = sky([], 8192)
    for start, length in [(1100, 100), (2800, 300), (4500, 600), (6500, 200)]:
        powers[start : start + length, :, :channels] = 0
    _KIT["fed"](bed, _KIT["search"](bed, before=last_beam), powers)
    assert brief(Trigger(bed).finish()) == [], "false candidates"


@pytest.mark.parametrize(
    "is_masked", cases(False, pytest.mark.open_bug("A98", shows="its snr is too low"), True)
)
def test_dead_channels_do_not_lower_the_snr(bed, is_masked):
    where = sweep(end=2401, dm=200, width=8)
    powers = sky([(where, 40)])
    is_alive = np.arange(powers.shape[-1]) % 2 == 0
    powers[..., ~is_alive] = 0
    [found] = candidates(bed, powers, [(0, is_alive)] if is_masked else [])
    ratio = found["snr"] / matched_filter(powers, where, is_alive)
    assert ratio <= 1.15
    assert ratio >= 0.85, "its snr is too low"


@pytest.mark.parametrize(
    "home", cases("other", pytest.mark.open_bug("B80", shows="the burst is lost"), "home")
)
def test_a_trigger_that_moves_to_another_machine_on_full_disks_loses_no_burst(bed, home):
    first, second = (_FAULTS["with_home"](bed, it) for it in ["home", home])
    assert _FAULTS["killed_on_full_disks"](bed, 1500, first, second), "the burst is lost"


@pytest.mark.parametrize("pulse", cases(25, pytest.mark.open_bug("B74", shows="a burst is missed"), 0))
def test_a_faint_wide_burst_in_most_beams_is_found_across_a_pulse(bed, pulse):
    assert_found_at(bed, _KIT["wide_bursts_in_all_beams"](dm=200, snr=20, pulse=pulse), _KIT["ENDS"])


@pytest.mark.parametrize("width", cases(100, pytest.mark.open_bug("A97", shows="false candidates"), 64))
def test_a_burst_of_three_boxcars_gives_one_candidate(bed, width):
    ends = _KIT["ENDS"]
    found = candidates(bed, sky([(sweep(end, 158, width), 40) for end in ends], 9 * 1024))
    assert len(found) >= len(ends)
    assert len(found) == len(ends), "false candidates"


@pytest.mark.parametrize(
    "beams", cases(slice(None), pytest.mark.open_bug("B88", shows="a burst is missed"), 1)
)
def test_a_faint_burst_with_a_sweep_of_under_twice_its_width_is_found(bed, beams):
    powers, ends = sky([], 9 * 1024), _KIT["ENDS"]
    for end in ends:
        times, _, channels = sweep(end, dm=20, width=16)
        powers[times, beams, channels] += 13 / np.sqrt(64 * times.size)
    found = [it["time"] for it in candidates(bed, powers)]
    assert all(pytest.approx(it, abs=16) in ends for it in found)
    assert len(found) >= len(ends), "a burst is missed"
    assert found == pytest.approx(ends, abs=16)
