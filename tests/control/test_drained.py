"""A drain returns, and the node then stays out of service until it is restarted or put back."""

import itertools
import signal
import time

import numpy as np

import retune
from testbed import Call, Reader, eventually, require


def drain_and_pause(bed, seconds):
    bed.start(4)
    bed.stream()
    require(bed.run("drain", "n3").returncode == 0, "the drain to succeed")
    bed.signal(["n3"], signal.SIGSTOP)
    time.sleep(seconds)
    bed.signal(["n3"], signal.SIGCONT)
    time.sleep(6)
    node = bed.nodes()["n3"]
    assert node["state"] == "drained", f"it is {node['state']}, and is dealt {node['share']:.0%} of the input"


def test_a_drained_node_stays_drained_after_it_was_out_of_reach(bed):
    drain_and_pause(bed, 5)


def test_control_a_drained_node_stays_drained_after_a_short_pause(bed):
    drain_and_pause(bed, 1)


def test_a_drain_returns_while_switches_go_on_beside_a_reader_of_state_that_trails(bed):
    """Each old plan stays until that reader has passed its cut, so there is never just one."""
    frame, frames_a_second, trail_seconds = 4096, 20, 6
    cluster, program = bed.start(4, disk="1GiB"), retune.Program(frame=frame)
    program.output("out", program.stage("accumulate", program.input("x", "u32[lane=4]"), overflow="wrap"))
    cluster.submit(program, subscriptions=["default", "slow"], tune=False)
    live, switches = Reader(cluster), []
    bed.keep_feeding(np.ones((frame, 4), np.uint32), frames_a_second)

    def trail():
        for _ in (reader := cluster.read("out", subscription="slow")):
            while live.tokens < reader.position + trail_seconds * frames_a_second * frame:
                time.sleep(0.02)

    def switch():
        for layout in itertools.cycle(["fetched", "dealt"]):
            if bed.closing.wait(2):
                return
            switches.append(bed.run("switch", "--layout", layout, "--force", seconds=120).returncode)

    Call(trail), Call(switch)
    require(eventually(lambda: switches.count(0) >= 3, 120), "three switches")
    drain = Call(bed.run, "drain", "n0", seconds=120)
    assert drain.ends_within(90), f"it has not returned after {len(switches)} switches"
    assert drain.result().returncode == 0
