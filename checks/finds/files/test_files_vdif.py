"""Where the samples of VDIF files are put."""

import re
import time
from pathlib import Path

import numpy as np
import pytest
from files_kit import RANDOM, RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages
from testbed import require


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
