"""Other programs take nearly all of the two cores that four nodes, a source and a reader share."""

import os
import time

import pytest

from clocked import PROMISE, Stream, grinding

PERIOD = 0.1
LOOPS_A_CORE = 60


def enter_a_session_of_its_own():
    """Linux shares cores among sessions first. The loops would use up the share of the tests on other cores."""
    os.setpgid(0, os.getpgid(os.getppid()))
    os.setsid()


@pytest.mark.timed(cores=6)
@pytest.mark.open_bug("G13", shows="output stalled for", timing=True)
def test_switches_do_not_stall_on_starved_cores(bed):
    enter_a_session_of_its_own()
    cores = sorted(os.sched_getaffinity(0))[:2]
    os.sched_setaffinity(0, cores)
    bed.start(4)
    stream = Stream(bed, grinding(bed, 0.004), PERIOD, layout="dealt")
    for index, core in enumerate(cores * LOOPS_A_CORE):
        bed.spawn(f"loop{index}", ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])

    def stall_through(wait):
        since = time.monotonic()
        wait()
        return max(end - start for start, end in stream.gaps(since)) - PERIOD

    def switch():
        for layout in ["corner-turn", "fetched", "dealt"]:
            bed.run("switch", "--layout", layout, "--force", seconds=20).check_returncode()
            time.sleep(2)

    control, stall = stall_through(lambda: time.sleep(10)), stall_through(switch)
    stream.assert_exact()
    assert stall <= PROMISE, f"output stalled for {stall:.2f} s in switches, and for {control:.2f} s before them"
