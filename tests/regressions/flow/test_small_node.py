"""A node joins that has too little memory for the running plan. The controller sees that, and leaves it out of the plan."""

import time

import numpy as np

from allowances import load
from testbed import Call, Reader, eventually, require

KESTREL = """
[inputs]
antennas = "ci8[antenna=256]"
[stages.channelize]
from = "antennas"
channels = 1024
taps = 8
[stages.correct]
from = "channelize"
[stages.beamform]
from = "correct"
beams = 256
[stages.detect]
from = "beamform"
integrate = 8
[outputs]
out = "detect"
"""


def join_a_small_node(bed, *, large):
    bed.start(large, memory="1GiB", disk="600MiB")
    bed.cluster.submit(load(bed, KESTREL), layout="dealt")
    bed.keep_feeding(np.ones((8192, 256, 2), np.int8), times_a_second=1, input="antennas")
    reader = Reader(bed.cluster)
    require(eventually(lambda: reader.tokens, 20), "output to flow")

    allowance = ["--cores", "1", "--memory", "64MiB", "--disk", "600MiB"]
    bed.spawn("small", bed.command("node", "--name", "small", "--host", "small", "--dir", bed.folder / "data/small", *allowance))
    require(eventually(lambda: "small" in bed.nodes(), 10), "the node to join")


def test_a_node_that_is_left_out_for_want_of_memory_stays_within_it(bed):
    join_a_small_node(bed, large=2)
    time.sleep(12)
    with open(f"/proc/{bed.processes['small'].pid}/status") as lines:
        peak = next(int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM"))
    assert peak <= 1.25 * 64, f"a node with --memory 64MiB has had {peak} MiB resident; {bed.cluster.why()[-1]['reason']}"


def test_a_node_that_is_too_small_keeps_no_later_plan_from_the_others(bed):
    join_a_small_node(bed, large=3)
    assert eventually(lambda: any("small became available, but" in it["reason"] for it in bed.cluster.why()), 60)
    switch = Call(bed.cluster.switch, layout="dealt", force=True)
    assert switch.ends_within(60) and not switch.error, switch.error
    bed.processes[bed.names[0]].kill()
    assert eventually(lambda: any("small stayed out" in it["reason"] for it in bed.cluster.why()), 60), bed.cluster.why()
    assert "no plan fits" not in next(it["reason"] for it in bed.cluster.why() if "small stayed out" in it["reason"])
