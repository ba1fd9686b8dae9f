"""A program with state has one punctual reader, and one that is slow. Nothing fails."""

import time

import numpy as np
import pytest
from changes_kit import FRAME, program, run_status
from testbed import Call, Reader, eventually, require


def change_three_times(bed, verb, seconds_for_a_frame):
    cluster, smooth = bed.start(3), program(bed, "smooth", 'kind = "smooth"\nweight = 0.5', "f32[lane=4]")
    cluster.submit(smooth, subscriptions=["default", "archive"])
    bed.keep_feeding(np.ones((FRAME, 4), np.float32), times_a_second=20)
    punctual = Reader(cluster)

    def archive():
        for array in cluster.read("out", subscription="archive"):
            time.sleep(seconds_for_a_frame * len(array) / FRAME)

    bed.in_background(archive)
    require(eventually(lambda: punctual.tokens > 200 * FRAME, 30), "output to flow")
    for number in range(1, 7):
        call = Call(getattr(cluster, verb), smooth, f"scan{number}", at=number * 10**9)
        assert call.ends_within(40), (
            f"{verb} number {number} is neither carried out nor refused after 40 s; "
            f"{len(run_status(bed)['plans'])} plans are in force, and status waits for {bed.waiting_for()}"
        )
        assert call.error is None or call.refused, call.error
        time.sleep(1)


@pytest.mark.parametrize("verb", ["replace", "add"])
@pytest.mark.open_bug("C81")
def test_a_third_change_returns_beside_a_slow_reader(bed, verb):
    change_three_times(bed, verb, seconds_for_a_frame=0.5)


def test_control_a_third_change_returns_beside_a_punctual_reader(bed):
    change_three_times(bed, "replace", seconds_for_a_frame=0)
