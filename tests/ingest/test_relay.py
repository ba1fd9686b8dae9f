"""A source whose home is dead sends each block once, if its link cannot carry two copies."""

import time

import pytest
from durability_kit import await_state, kill, start
from slow_link import SharedLink, slow_down_clients
from testbed import HANG_SECONDS, noise
from witness import assert_in_time

FRAME, LANES, FRAMES, PERIOD = 4096, 16, 100, 0.1


@pytest.mark.timed(anywhere=True)
def test_a_link_that_carries_one_and_a_quarter_copies_keeps_up(bed):
    tokens = noise(FRAME, LANES)
    slow_down_clients(bed, inwards=SharedLink(1.25 * tokens.nbytes / PERIOD))
    cluster = start(bed, 5)
    cluster.submit(bed.copying(FRAME, LANES), tune=False)
    source = cluster.source("x", host="host0")
    kill(bed, "n0")
    await_state(bed, "down", "n0")
    # It begins a second behind, so that it needs the relay from the start.
    began = time.monotonic() - 1
    for frame in range(FRAMES):
        time.sleep(max(0, began + frame * PERIOD - time.monotonic()))
        source.send(tokens)
    behind, span = (FRAMES - source.acknowledged / FRAME) * PERIOD, (began, time.monotonic())
    source.flush(timeout=HANG_SECONDS)
    assert_in_time(behind < 2, f"the source is {behind:.1f} s behind", span)
