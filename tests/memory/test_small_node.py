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


def peak_of(bed, name):
    with open(f"/proc/{bed.processes[name].pid}/status") as lines:
        return next(int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM"))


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
    peak = peak_of(bed, "small")
    assert peak <= 1.25 * 64, f"a node with --memory 64MiB has had {peak} MiB resident; {bed.cluster.why()[-1]['reason']}"


def test_a_node_that_is_too_small_keeps_no_later_plan_from_the_others(bed):
    join_a_small_node(bed, large=3)
    assert eventually(lambda: any("small became available, but" in it["reason"] for it in bed.cluster.why()), 60)
    switch = Call(bed.cluster.switch, layout="dealt", force=True)
    assert switch.ends_within(60) and not switch.error, switch.error
    bed.processes[bed.names[0]].kill()
    assert eventually(lambda: any("small stayed out" in it["reason"] for it in bed.cluster.why()), 60), bed.cluster.why()
    assert "no plan fits" not in next(it["reason"] for it in bed.cluster.why() if "small stayed out" in it["reason"])


def test_a_node_that_restarts_with_too_little_memory_stays_within_it(bed):
    """It is back before it is missed, so the plan still counts on it."""
    bed.start(3, memory="1GiB", disk="600MiB")
    bed.cluster.submit(load(bed, KESTREL), layout="dealt", tune=False)
    bed.keep_feeding(np.ones((8192, 256, 2), np.int8), times_a_second=1, input="antennas")
    reader = Reader(bed.cluster)
    require(eventually(lambda: reader.tokens > 0, 30), "output to flow")

    old = bed.processes["n0"]
    old.kill()
    old.wait()
    bed.spawn("n0", ["64MiB" if argument == "1GiB" else argument for argument in old.args])
    eventually(lambda: peak_of(bed, "n0") > 1.25 * 64, 12)
    assert peak_of(bed, "n0") <= 1.25 * 64, f"a node with --memory 64MiB has had {peak_of(bed, 'n0')} MiB resident; {bed.cluster.why()[-1]['reason']}"

    # On a slow machine it is missed after all, and then comes back as a newcomer that is too small.
    decisions = ["n0 came back with less memory", "n0 became available, but no plan fits"]
    assert eventually(lambda: any(words in it["reason"] for it in bed.cluster.why() for words in decisions), 60), bed.cluster.why()
    before = reader.tokens
    assert eventually(lambda: reader.tokens > before, 60), "output has stopped"


def restart_all_with(bed, memory, names=None):
    old = {name: bed.processes[name] for name in names or bed.names}
    for process in old.values():
        process.kill()
        process.wait()
    for name, process in old.items():
        place = process.args.index("--memory") + 1
        bed.spawn(name, [*process.args[:place], memory, *process.args[place + 1 :]])


def run_on_large_nodes(bed, count):
    bed.start(count, memory="1GiB", disk="1GiB")
    bed.cluster.submit(load(bed, KESTREL), layout="dealt", tune=False)
    source = bed.cluster.source("antennas")
    source.send(np.ones((4 * 8192, 256, 2), np.int8))
    reader = Reader(bed.cluster)
    require(eventually(lambda: reader.tokens == 3, 30), "output to flow")
    return source, reader


def test_if_all_nodes_restart_with_too_little_memory_the_run_waits_for_more(bed):
    source, reader = run_on_large_nodes(bed, 3)
    restart_all_with(bed, "64MiB")
    assert eventually(lambda: any("would need" in it["reason"] for it in bed.cluster.why()), 60), bed.cluster.why()
    assert not eventually(lambda: max(peak_of(bed, name) for name in bed.names) > 64, 5), "a node went beyond its memory"

    restart_all_with(bed, "1GiB")
    source.send(np.ones((4 * 8192, 256, 2), np.int8))
    assert eventually(lambda: reader.tokens == 7, 60), bed.cluster.why()


def test_if_all_nodes_restart_with_memory_only_for_another_plan_that_one_takes_over(bed):
    source, reader = run_on_large_nodes(bed, 6)
    restart_all_with(bed, "150MiB")
    source.send(np.ones((4 * 8192, 256, 2), np.int8))
    assert eventually(lambda: reader.tokens == 7, 60), bed.cluster.why()
    assert max(peak_of(bed, name) for name in bed.names) <= 150, "a node went beyond its memory"


def test_a_large_node_takes_over_after_all_have_restarted_with_too_little_memory(bed):
    source, reader = run_on_large_nodes(bed, 4)
    restart_all_with(bed, "64MiB")
    require(eventually(lambda: any("would need" in it["reason"] for it in bed.cluster.why()), 60), "no plan to fit")
    Call(source.send, np.ones((4 * 8192, 256, 2), np.int8))
    time.sleep(8)
    options = ["--name", "large", "--host", "large", "--cores", "1", "--memory", "1GiB", "--disk", "1GiB"]
    bed.spawn("large", bed.command("node", "--dir", bed.folder / "large", *options))
    require(eventually(lambda: "large" in bed.nodes_that_are("up"), 30), "the large node to join")
    assert eventually(lambda: reader.tokens == 7, 30), f"stuck at {reader.tokens}"


def shrink_the_first_node(bed):
    restart_all_with(bed, "64MiB", ["n0"])
    left_out = ["n0 stayed out", "n0 became available, but no plan fits"]
    require(eventually(lambda: any(words in str(bed.cluster.why()) for words in left_out), 60), "n0 to be left out")


def test_a_small_node_that_was_left_out_earlier_runs_no_task_once_the_others_are_as_small(bed):
    source, reader = run_on_large_nodes(bed, 3)
    shrink_the_first_node(bed)
    bed.cluster.switch(layout="dealt", force=True)
    restart_all_with(bed, "64MiB", ["n1", "n2"])
    source.send(np.ones((4 * 8192, 256, 2), np.int8))
    source.flush()
    assert not eventually(lambda: peak_of(bed, "n0") > 1.25 * 64, 5), peak_of(bed, "n0")


def test_a_small_node_that_was_left_out_earlier_keeps_no_large_one_from_taking_over(bed):
    source, reader = run_on_large_nodes(bed, 3)
    shrink_the_first_node(bed)
    restart_all_with(bed, "64MiB", ["n1", "n2"])
    options = ["--name", "large", "--host", "large", "--cores", "1", "--memory", "1GiB", "--disk", "1GiB"]
    bed.spawn("large", bed.command("node", "--dir", bed.folder / "large", *options))
    Call(source.send, np.ones((4 * 8192, 256, 2), np.int8))
    assert eventually(lambda: reader.tokens == 7, 40), f"stuck at {reader.tokens}: {bed.cluster.why()}"
