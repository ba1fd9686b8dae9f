"""Clients that cannot reach the leader go through a node, or through another controller."""

import time

import numpy as np
import pytest
from control_plane import ThreeControllers, through_proxy
from testbed import Reader, eventually, require

import retune

FRAME = 1024
SAMPLES = np.ones((FRAME, 4), np.float32)
# With a table, output ends at the horizon unless the leader hears how far the input has got.
PROGRAM = (
    f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n'
    '[stages.y]\nkind = "gain"\nfrom = "x"\ngains = "gains"\n[outputs]\nout = "y"\n'
)


def submit(bed):
    path = bed.folder / "gain.toml"
    path.write_text(PROGRAM)
    bed.cluster.submit(retune.Program.load(path))


def flowing(reader):
    require(eventually(lambda: reader.tokens > 30 * FRAME, 20), "output to flow")
    return reader


def assert_goes_on(reader):
    due = reader.tokens + 2000 * FRAME
    assert eventually(lambda: reader.tokens > due, 50), (
        f"output stands {(due - reader.tokens) // FRAME} frames short"
    )


def test_output_goes_on_while_a_source_is_cut_off_from_the_only_controller(bed):
    bed.start(3)
    submit(bed)
    proxy, file = through_proxy(bed)
    bed.keep_feeding(SAMPLES, times_a_second=100, source=retune.Cluster(file).source("x"))
    reader = flowing(Reader(bed.cluster))
    proxy.hold()
    assert_goes_on(reader)


@pytest.mark.parametrize("harm", ["cut", "dead"])
def test_output_without_tables_keeps_up_with_a_source_that_has_lost_the_leader(bed, harm):
    frame, cluster = 256, bed.start(3)
    program = retune.Program(frame=frame)
    program.output("out", program.stage("copy", program.input("x", "i32[lane=4]")))
    cluster.submit(program)
    proxy, file = through_proxy(bed)
    source = retune.Cluster(file).source("x")
    bed.keep_feeding(np.arange(4 * frame, dtype=np.int32).reshape(-1, 4), times_a_second=100, source=source)
    reader = Reader(cluster)
    require(eventually(lambda: reader.tokens > 300 * frame, 20), "output to flow")
    {"cut": proxy.cut, "dead": bed.processes["controller"].kill}[harm]()
    before = source.acknowledged
    time.sleep(12)
    due = source.acknowledged
    require(due > before + 800 * frame, "the nodes to go on acknowledging")
    assert eventually(lambda: reader.tokens >= due, 25), f"output stands at {reader.tokens} of {due}"


@pytest.mark.parametrize("nodes", [["n0", "n1", "n2"], []], ids=["all", "none"])
def test_output_goes_on_while_only_the_nodes_reach_the_leader(bed, nodes):
    controllers = ThreeControllers(bed, 3, without_proxy=nodes)
    submit(bed)
    bed.keep_feeding(SAMPLES, times_a_second=100)
    reader = flowing(Reader(bed.cluster))
    controllers.from_callers[controllers.leader()].cut()
    assert_goes_on(reader)


def test_clients_that_never_reach_the_leader_start_through_another_controller(bed):
    controllers = ThreeControllers(bed, 3)
    submit(bed)
    remote = retune.Cluster(controllers.file_without(controllers.leader()))
    assert remote.status()["controller_pid"] == bed.cluster.status()["controller_pid"]
    bed.keep_feeding(SAMPLES, times_a_second=100, source=remote.source("x"))
    reader = Reader(remote)
    assert eventually(lambda: reader.tokens > 100 * FRAME, 30)
