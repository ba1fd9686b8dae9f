"""Where the samples of VDIF files are put."""

import re
import struct
import time
from pathlib import Path

import numpy as np
import pytest
from files_kit import FRAMES, RANDOM, RATE, SAMPLES, Shell, copying, flags, vdif_frame, vdif_frames, voltages
from testbed import require

FILL = struct.pack("<I", 0x11223344)


def run(folder, frames, antennas=2, rate=RATE, every=SAMPLES):
    """The samples and the flags, and what was said. The first two are None after a refusal."""
    shell = Shell(folder)
    inputs = dict(x=f"i8[antenna={antennas}]", arrived=flags(antennas, every))
    copying(folder, inputs, f"sample_rate = {rate}", frame=5 * every)
    shell.write("x.vdif", frames)
    succeeded, said = shell.tries(
        "run p.toml --input x=x.vdif --output out_x=x.npy --output out_arrived=flags.npy"
    )
    return (shell.load("x.npy"), shell.load("flags.npy"), said) if succeeded else (None, None, said)


def lose_a_frame_of_edv_1(folder, lost):
    """1.5 s of one thread at 2,000 samples a second. The headers state that rate, and so does the program."""
    values = voltages(3000, 1)
    frames = vdif_frames(values, samples=200, extension=(1 << 24 | 2, 0xACABFEED, 0, 0))
    del frames[lost, 0]
    found, _, said = run(folder, frames.values(), antennas=1, rate=2000, every=200)
    require(found is not None, f"the file to be read: {said}")
    values[200 * lost :][:200] = 0
    assert len(found) == len(values), f"{len(found)} samples were made of {len(values)}"
    assert np.array_equal(found, values)


@pytest.mark.open_bug("A66")
def test_losing_the_last_frame_of_a_second_does_not_double_the_rate_of_edv_1(tmp_path):
    lose_a_frame_of_edv_1(tmp_path, FRAMES - 1)


def test_control_losing_another_frame_of_edv_1_moves_nothing(tmp_path):
    lose_a_frame_of_edv_1(tmp_path, FRAMES - 2)


def replace_by_invalid(folder, count, thread, threads=(0, 1)):
    """Frame 25 of the second thread was lost. In its place is an invalid one, whose header has this count and thread."""
    values = voltages(20 * SAMPLES, 2)
    frames = vdif_frames(values, first=18, threads=threads)
    frames[25, 1] = vdif_frame(voltages(SAMPLES), count, thread, invalid=True)
    found, real, said = run(folder, frames.values())
    assert found is not None, (
        f"a file with one invalid frame is refused, although the program takes flags: {said}"
    )
    values[7 * SAMPLES : 8 * SAMPLES, 1] = 0
    assert len(found) == len(values), (
        f"{len(found) - len(values)} zeros were put before the file's first sample"
    )
    assert np.array_equal(found, values) and np.argwhere(real == 0).tolist() == [[7, 1]]


@pytest.mark.open_bug("A66")
def test_a_stale_time_in_an_invalid_frame_moves_no_sample(tmp_path):
    replace_by_invalid(tmp_path, count=9, thread=1)


@pytest.mark.open_bug("A66")
def test_a_stale_thread_in_an_invalid_frame_is_no_antenna(tmp_path):
    replace_by_invalid(tmp_path, count=25, thread=0, threads=(1, 2))


def test_control_an_invalid_frame_with_a_true_header_is_flagged(tmp_path):
    replace_by_invalid(tmp_path, count=25, thread=2, threads=(1, 2))


def fill_three_frames(folder, first, keeps_length):
    values = voltages(20 * SAMPLES, 1)
    frames = vdif_frames(values)
    start = struct.pack("<4I", 1 << 31, 0, (32 + SAMPLES) // 8, 0) if keeps_length else 4 * FILL
    for count in range(first, first + 3):
        frames[count, 0] = start + FILL * (4 + SAMPLES // 4)
    found, real, said = run(folder, frames.values(), antennas=1)
    require(found is not None, f"the file to be read: {said}")
    wanted = [int(count not in range(first, first + 3)) for count in range(20)]
    assert real.ravel().tolist() == wanted or "left out" in said, (
        "the filled frames are gone, with no flag and no note"
    )


@pytest.mark.parametrize("keeps_length", [True, False])
@pytest.mark.open_bug("A66")
def test_filled_frames_at_the_start_of_a_file_are_flagged_or_named(tmp_path, keeps_length):
    fill_three_frames(tmp_path, 0, keeps_length)


@pytest.mark.parametrize("keeps_length", [True, False])
def test_control_filled_frames_inside_a_file_are_flagged(tmp_path, keeps_length):
    fill_three_frames(tmp_path, 1, keeps_length)


def feed_antenna_0(bed, threads):
    """A recording of threads 0 and 1, and then its next file, which has frames of `threads`."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    values = voltages(40 * SAMPLES, 2)
    frames = vdif_frames(values).items()
    shell.write("a.vdif", [frame for (count, _), frame in frames if count < 20])
    shell.write("b.vdif", [frame for (count, thread), frame in frames if count >= 20 and thread in threads])
    shell.does("feed x --slice antenna=0 --from a.vdif")
    if not shell.tries("feed x --slice antenna=0 --from b.vdif")[0]:
        return False
    shell.does("feed x --slice antenna=1 --from a.vdif")
    for name in ["x", "arrived"]:
        shell.does(f"dump {name} --slice antenna=0 --from 0 -o {name}.npy")
    is_real = shell.load("arrived.npy").repeat(SAMPLES) == 1
    assert np.array_equal(shell.load("x.npy")[is_real, 0], values[is_real, 0]), (
        "antenna 0 has thread 1's samples, as real"
    )
    return True


@pytest.mark.open_bug("A66")
def test_a_file_that_lacks_a_thread_does_not_put_another_in_its_place(bed):
    feed_antenna_0(bed, [1])


def test_control_a_later_file_of_the_same_threads_is_appended(bed):
    assert feed_antenna_0(bed, [0, 1])


def read_with_damage(folder, damage):
    values = voltages(20 * SAMPLES, 2)
    found, real, said = run(folder, damage(b"".join(vdif_frames(values).values())))
    assert found is not None, f"the whole file is refused, although the program takes flags: {said}"
    is_real = real.repeat(SAMPLES, 0)[: len(values)] == 1
    assert is_real.mean() > 0.9 and np.array_equal(found[: len(values)][is_real], values[is_real])


FRAME_BYTES = 32 + SAMPLES
DAMAGE = {
    "zeros-at-the-end": lambda file: file + bytes(3 * FRAME_BYTES),
    "a-short-frame": lambda file: file[: 15 * FRAME_BYTES + 48] + file[16 * FRAME_BYTES :],
}


@pytest.mark.parametrize("name", DAMAGE)
@pytest.mark.open_bug("F36")
def test_bytes_that_are_no_frame_do_not_cost_the_whole_file(tmp_path, name):
    read_with_damage(tmp_path, DAMAGE[name])


def test_control_a_frame_that_is_wholly_lost_is_flagged(tmp_path):
    read_with_damage(tmp_path, lambda file: file[: 15 * FRAME_BYTES] + file[16 * FRAME_BYTES :])


def peak_mebibytes(folder, times, is_mixed):
    """Of `retune run` on four threads. If `is_mixed`, the frames of each time are in a random order."""
    words, count, threads = (
        np.zeros((times, 4, 10), "<u4"),
        np.arange(times)[:, None],
        np.tile(np.arange(4), (times, 1)),
    )
    words[..., 0], words[..., 1], words[..., 2] = count // 100_000, 40 << 24 | count % 100_000, 5
    words[..., 3] = 7 << 26 | (RANDOM.permuted(threads, axis=1) if is_mixed else threads) << 16
    words.tofile(folder / "x.vdif")
    copying(folder, dict(x="i8[antenna=4]"), frame=65536)
    child, peak = Shell(folder).start("run p.toml --input x=x.vdif --threads 1"), 0
    while found := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text()):
        peak = int(found[1]) / 1024
        time.sleep(0.002)
    (folder / "x.vdif").unlink()
    require(child.wait() == 0 and peak, "the run to succeed")
    return peak


def compare_memory(folder, is_mixed):
    short, long = (peak_mebibytes(folder, times, is_mixed) for times in [250_000, 1_000_000])
    assert long < short + 30, f"1 million frames take {short:.0f} MiB, and 4 million take {long:.0f} MiB"


@pytest.mark.open_bug("C90")
def test_the_memory_of_a_run_does_not_grow_with_a_file_whose_threads_come_in_any_order(tmp_path):
    compare_memory(tmp_path, is_mixed=True)


def test_control_the_memory_of_a_run_does_not_grow_with_a_regular_file(tmp_path):
    compare_memory(tmp_path, is_mixed=False)
