"""A recorder's fill is found anywhere in a frame of VDIF, and samples that only resemble one are kept."""

import numpy as np
import pytest
from test_recorded_edges import FILL
from test_recorded_files import assert_read, joined, write_vdif

TOKEN, FLAGS = "i8[antenna=1, channel=16]", dict(flags="u8[antenna=1]", stretch=800)


@pytest.mark.parametrize(("start", "end"), [(512, 2048), (32, 48), (520, 536), (516, 540), (16, 40)])
def test_a_fill_that_begins_and_ends_within_one_frame_is_flagged(tmp_path, start, end):
    values, frames = write_vdif(path := tmp_path / "in.vdif", threads=1, channels=16, edv=1)
    frames[8][start:end] = FILL * ((end - start) // 4)
    is_real = np.arange(25)[:, None] != 8
    assert_read(joined(path, frames), TOKEN, values[:, 0] * is_real.repeat(800, 0), is_real, **FLAGS)


def test_samples_that_resemble_a_fill_are_real(tmp_path):
    values, frames = write_vdif(path := tmp_path / "in.vdif", threads=1, channels=16, edv=1)
    for sample in [0, 100, 101, 102, 104, 105, 799]:
        frames[8][32 + 4 * sample : 36 + 4 * sample] = FILL
        values[8 * 800 + sample, 0] = [2 * (byte >> shift & 3) - 3 for byte in FILL for shift in (0, 2, 4, 6)]
    assert_read(joined(path, frames), TOKEN, values[:, 0], np.ones((25, 1), bool), **FLAGS)
