"""A long chain of stages, each a task of its own, works off a backlog on nodes with little memory."""

import numpy as np

import retune
from allowances import is_accepted, peak_mib
from testbed import Call, Reader, eventually, require


def work_off_a_backlog(bed, *, frame):
    cluster, program = bed.start(2, memory="64MiB"), retune.Program(frame=frame)
    stream = program.input("x", "f32")
    for index in range(300):
        stream = program.stage("scale", stream, by=1.0, name=f"s{index}")
    program.output("out", stream)
    if not is_accepted(bed, program, tune=False, layout="unfused"):
        return
    Call(cluster.feed, "x", np.ones(4000 * frame, np.float32))
    require(eventually(lambda: cluster.status()["run"]["ingested"] >= 3000 * frame, 60), "a backlog")
    Reader(cluster)
    eventually(lambda: peak_mib(bed) > 1.25 * 64, 15)
    assert peak_mib(bed) <= 1.25 * 64, f"a node with --memory 64MiB has had {peak_mib(bed)} MiB resident"


def test_tasks_with_values_of_four_bytes_keep_a_node_within_its_memory(bed):
    work_off_a_backlog(bed, frame=1)


def test_control_tasks_with_values_of_a_page(bed):
    work_off_a_backlog(bed, frame=1024)
