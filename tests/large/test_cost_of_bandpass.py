"""The load of `test_held_tokens.py` follows what the product sustains. A slower product must not get by with a lighter one.

A frame takes over half of this limit on the usual machine. That is too little to spare for one with other vector units or slower memory.
"""

import pytest

from test_held_tokens import MAX_FRAMES_A_SECOND, SWITCHES, run_bandpass
from witness import assert_in_time


@pytest.mark.timed(cores=6)
@pytest.mark.parametrize("first, targets", [("unfused", SWITCHES), ("unfused", []), ("corner-turn", [])])
def test_the_cores_could_take_the_full_load(bed, first, targets):
    cost = run_bandpass(bed, first, targets)
    assert_in_time(cost * MAX_FRAMES_A_SECOND <= len(bed.names), f"a frame takes {cost:.3f} s of a core")
