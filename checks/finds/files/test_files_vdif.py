"""Where the samples of VDIF files are put."""

import numpy as np
import pytest
from files_kit import RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages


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
