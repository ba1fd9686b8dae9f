"""Acknowledged input that goes with no flag and no output, feeds that act although they are refused, and a short `fir`."""

import numpy as np
import pytest
from record_kit import load

HEAD = 'frame = 1000\n[inputs]\nx = "u32[lane=4]"\n'
SHARE = """from retune.language import *
@stage(independent="lane")
def share(x: Read(u32["lane"]), y: Write(u32["lane"])):
    y[0] = 1000000 // x[0]
"""


def filtered(tmp_path, taps):
    text = f'[inputs]\nx = "f32"\n[stages.fir]\nfrom = "x"\ncoefficients = {taps}\ndecimate = 4\n[outputs]\nout = "fir"\n'
    x = np.arange(10, dtype=np.float32)
    return load(tmp_path, text).reference(x=x)["out"].tolist(), np.convolve(x, taps, "valid")[::4].tolist()


@pytest.mark.open_bug("A76")
def test_a_fir_with_fewer_taps_than_its_step_has_its_last_token(tmp_path):
    got, documented = filtered(tmp_path, [1.0, 2.0])
    assert got == documented


def test_control_a_fir_with_more_taps(tmp_path):
    got, documented = filtered(tmp_path, [1.0, 2.0, 3.0, 4.0, 5.0])
    assert got == documented
