"""Flags that the stream has before their samples never come to call a missing sample real."""

import time
from contextlib import nullcontext

import numpy as np
import pytest
from edge_tools import mark, stored
from files_kit import RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages
from gateway_kit import Array, Plain, audit, await_flags, start_or_refusal, to
from testbed import eventually, require

ROWS, LOST = 40, (27, 1)


def submit(bed, samples="i8[antenna=2]"):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x=samples, arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml --keep 600")
    return shell


def feed_flags(shell, rows, options=""):
    np.save(shell.folder / "flags.npy", np.array(rows, np.uint8))
    shell.does(f"feed arrived --from flags.npy {options}")


@pytest.mark.parametrize("options", ["", "--close"])
def test_a_damaged_file_is_refused_under_ones_and_a_sound_one_is_taken(bed, options):
    shell, frames = submit(bed), vdif_frames(values := voltages(ROWS * SAMPLES, 2))
    feed_flags(shell, [[1, 1]] * ROWS, options)
    shell.write("damaged.vdif", (frame for place, frame in frames.items() if place != LOST))
    is_fed, said = shell.tries("feed x --from damaged.vdif")
    assert not is_fed and f"calls the stretch at sample {LOST[0] * SAMPLES} real" in said, said
    shell.write("sound.vdif", frames.values())
    shell.does("feed x --from sound.vdif --close")
    assert np.array_equal(shell.output("out_x"), values)


def test_a_damaged_file_is_taken_under_flags_that_know_of_the_damage(bed):
    shell, frames = submit(bed), vdif_frames(voltages(ROWS * SAMPLES, 2))
    truth = np.ones((ROWS, 2), np.uint8)
    truth[LOST] = truth[35, 0] = 0
    feed_flags(shell, truth[:30])
    shell.write("x.vdif", (frame for place, frame in frames.items() if truth[place]))
    shell.does("feed x --from x.vdif --close")
    assert np.array_equal(shell.output("out_arrived"), truth)


@pytest.mark.parametrize("inputs", ["x", "x arrived"])
def test_a_fill_is_refused_under_ones(bed, inputs):
    shell = submit(bed)
    feed_flags(shell, [[1, 1]] * ROWS)
    is_filled, said = shell.tries(f"fill {inputs}")
    assert not is_filled and "feed those samples first" in said, said
    assert not any(it["absent"] for it in mark(bed, "sources"))


def test_a_fill_heeds_only_the_flags_of_its_own_slice(bed):
    shell = submit(bed)
    feed_flags(shell, [[1, 0]] * ROWS)
    assert not shell.tries("fill x --slice antenna=0")[0]
    shell.does("fill x --slice antenna=1")


@pytest.mark.parametrize("flag", [0, 1])
def test_a_source_that_stays_away_is_filled_only_under_zeros(bed, flag):
    shell, values = submit(bed, '{ token = "i8[antenna=2]", fill_after = 1 }'), voltages(ROWS * SAMPLES, 2)
    shell.write("1.vdif", vdif_frames(values[: 10 * SAMPLES, 1:], threads=[1]).values())
    shell.does("feed x --slice antenna=1 --from 1.vdif")
    feed_flags(shell, [[flag]] * 30, "--slice antenna=1")
    shell.write("0.vdif", vdif_frames(values[:, :1], threads=[0]).values())
    shell.does("feed x --slice antenna=0 --from 0.vdif")
    require(eventually(lambda: any(it["absent"] for it in mark(bed, "sources")), 30), "an absence")
    if flag == 0:
        assert eventually(lambda: mark(bed, "ingested") >= ROWS * SAMPLES, 30)
        return
    time.sleep(2)
    assert not mark(bed, "filled")
    shell.write("2.vdif", vdif_frames(values[10 * SAMPLES :, 1:], first=10, threads=[1]).values())
    shell.does("feed x --slice antenna=1 --from 2.vdif")
    assert np.array_equal(stored(bed, "x", 0, len(values)), values)


@pytest.mark.parametrize("has_rejoined", [False, True])
def test_ones_are_taken_beyond_a_fill_only_once_it_has_ended(bed, has_rejoined):
    shell = submit(bed)
    shell.write("x.vdif", vdif_frames(voltages(10 * SAMPLES, 2)).values())
    shell.does("feed x --from x.vdif")
    source = bed.cluster.source("arrived")
    shell.does("fill x")
    require(eventually(lambda: mark(bed, "filled"), 20), "a fill")
    if has_rejoined:
        source.send(np.zeros((bed.cluster.source("x").position // SAMPLES - 10, 2), np.uint8))
    with nullcontext() if has_rejoined else pytest.raises(Exception, match="are being filled"):
        source.send(np.ones((ROWS, 2), np.uint8))


@pytest.mark.parametrize("flag", [0, 1])
def test_a_gateway_pads_a_stretch_only_under_a_zero(bed, flag):
    telescope, shell = Plain().submit(bed), Shell(bed.folder, bed)
    np.save(bed.folder / "part.npy", telescope.sky(0, 1000))
    shell.does("feed antennas --from part.npy")
    feed_flags(shell, [[1] * 4] * 15 + [[0, flag, 0, 0]])
    gateway, refusal = start_or_refusal(bed, "gateway", telescope)
    if flag == 1:
        assert gateway is None and "calls the stretch at sample 960 real" in refusal, refusal
        return
    Array(bed, telescope, to(gateway))
    await_flags(bed, telescope, telescope.rate)
    assert not audit(bed, telescope, 0, telescope.rate)[1].any()
