"""A node that was drained stays out of service until it is restarted or put back."""

import signal
import time

from testbed import require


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
