"""A close after a flagged slice was padded from a file that makes no flags."""

import numpy as np
import pytest
from files_kit import RATE, SAMPLES, Shell, copying, flags, vdif_frames, voltages

PAD = "feed x --slice antenna=1 --from zeros.npy"


@pytest.mark.parametrize("lines", [[PAD, "feed x --slice antenna=1 --close"], [f"{PAD} --close"]])
def test_a_padded_slice_closes_only_together_with_its_flags(bed, lines):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    for antenna, frames in enumerate([20, 10]):
        shell.write("x.vdif", vdif_frames(voltages(frames * SAMPLES, 1), threads=[antenna]).values())
        shell.does(f"feed x --slice antenna={antenna} --from x.vdif")
    np.save(bed.folder / "zeros.npy", np.zeros((10 * SAMPLES, 1), np.int8))
    np.save(bed.folder / "missing.npy", np.zeros((10, 1), np.uint8))
    for line in lines[:-1]:
        shell.does(line)
    is_closed, said = shell.tries(lines[-1])
    assert not is_closed and "feed 10 tokens to this slice of `arrived`" in said, said
    shell.does("feed arrived --slice antenna=1 --from missing.npy")
    assert "already" not in shell.does(lines[-1])
    assert shell.output("out_arrived").tolist() == [[1, 1]] * 10 + [[1, 0]] * 10
    assert len(shell.output("out_x")) == 20 * SAMPLES
