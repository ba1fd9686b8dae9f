"""A close after a flagged slice was padded from a file that makes no flags."""

import numpy as np
import pytest
from files_kit import RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages
from testbed import eventually


def pad_and_close(bed, rows):
    """Antenna 1 has `rows` of the 20 frames. Returns whether the padding and the close were accepted."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    for antenna, frames in enumerate([20, rows]):
        shell.write("x.vdif", vdif_frames(voltages(frames * SAMPLES, 1), threads=[antenna]).values())
        shell.does(f"feed x --slice antenna={antenna} --from x.vdif")
    np.save(bed.folder / "zeros.npy", np.zeros(((20 - rows) * SAMPLES, 1), np.int8))
    lines = ["feed x --slice antenna=1 --from zeros.npy"] * (rows < 20)
    lines += [f"feed x --slice antenna={antenna} --close" for antenna in range(2)]
    for line in lines:
        succeeded, said = shell.tries(line)
        print(line, said)
        if not succeeded:
            return False
    reader = bed.processes["reader"] = shell.start("read out_arrived --to flags.npy")
    assert eventually(lambda: reader.poll() == 0, 15), bed.waiting_for()
    return True


@pytest.mark.open_bug("C95")
def test_the_flags_end_when_a_padded_slice_is_closed(bed):
    pad_and_close(bed, 10)


def test_control_with_no_padding(bed):
    assert pad_and_close(bed, 20)
