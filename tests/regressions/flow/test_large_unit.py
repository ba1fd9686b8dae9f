"""One frame of input gives more than 1 GiB of output. The nodes have the memory for it. Needs about 4 GB of memory."""

import numpy as np
import pytest

from allowances import is_accepted, load
from testbed import Reader, eventually

FRAME = 65_536


def check(bed, times):
    bed.start(2, memory="3GiB")
    program = load(bed, f'[inputs]\nx = "f32"\n[stages.repeat]\nfrom = "x"\ntimes = {times}\n[outputs]\nout = "repeat"\n')
    if not is_accepted(bed, program):
        return
    bed.cluster.feed("x", np.ones(FRAME, np.float32), close=True)
    reader = Reader(bed.cluster)
    assert eventually(lambda: reader.tokens == FRAME * times, 45), (
        f"{reader.tokens} tokens have come in 45 s, and the reader's error is {reader.call.error}; waiting for {bed.waiting_for()}"
    )


@pytest.mark.open_bug("C17")
def test_a_unit_of_more_than_a_gibibyte_is_delivered(bed):
    check(bed, times=4100)


def test_control_a_unit_just_under_a_gibibyte_is_delivered(bed):
    check(bed, times=4090)
