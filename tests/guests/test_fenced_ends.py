"""No reader passes the end of its output, however slow the commit and however sudden the input."""

import time

import numpy as np
import pytest
from control_plane import Proxy
from testbed import Call, Reader, eventually, require

import retune

BATCH = 2048
COPIES = """
frame = 256
[inputs]
x = "i32[lane=4]"
[stages]
y = { kind = "copy", from = "x" }
z = { kind = "copy", from = "x" }
[outputs]
out = "y"
other = "z"
"""


@pytest.mark.parametrize("verb", ["remove", "replace"])
@pytest.mark.parametrize("pause", [0.4, 0.9, 1.4])
def test_a_batch_that_comes_while_an_output_is_ended_is_not_read_beyond_the_end(bed, verb, pause):
    """Nodes, source and reader all reach the leader by a slow link, so that each step of the change takes long."""
    proxy, spawn = Proxy(bed, bed.port), bed.spawn
    detour = ["--controller", f"127.0.0.1:{proxy.port}"]
    bed.spawn = lambda name, command, shim=None: spawn(name, command + detour * ("node" in command), shim)
    (bed.folder / "copies.toml").write_text(COPIES)
    cluster, copies = bed.start(3), retune.Program.load(bed.folder / "copies.toml")
    cluster.submit(copies, subscriptions=["default=out"])
    bed.write_cluster_file(bed.folder / "far.toml", proxy.port)
    far, data = retune.Cluster(bed.folder / "far.toml"), np.arange(400 * BATCH, dtype=np.int32).reshape(-1, 4)
    source, reader = far.source("x"), Reader(far)
    source.send(data[:BATCH])
    require(eventually(lambda: reader.tokens == BATCH, 20), "output to flow")
    proxy.delay = 0.15
    time.sleep(3)

    change = Call(cluster.remove, "out") if verb == "remove" else Call(cluster.replace, copies, "scan2")
    time.sleep(pause - 0.15)
    source.send(data[BATCH : 2 * BATCH])
    assert change.ends_within(45), f"{verb} is neither carried out nor refused"
    end = change.result() if verb == "remove" else change.result().start
    proxy.delay = 0
    source.send(data[2 * BATCH :])
    source.close()
    assert reader.call.ends_within(30) and not reader.call.error
    assert reader.tokens == end
    if verb == "replace":
        assert np.array_equal(cluster.read("scan2.out").all(), data[end:])


def test_a_removal_that_another_overtakes_names_the_true_end(bed):
    proxy, spawn = Proxy(bed, bed.port), bed.spawn
    detour = ["--controller", f"127.0.0.1:{proxy.port}"]
    bed.spawn = lambda name, command, shim=None: spawn(name, command + detour * ("node" in command), shim)
    (bed.folder / "copies.toml").write_text(COPIES)
    cluster = bed.start(3)
    cluster.submit(retune.Program.load(bed.folder / "copies.toml"))
    proxy.delay = 0.15
    later = Call(retune.Cluster(bed.file).remove, "out", at=4096)
    has_ended = later.ends_within(0.5)
    assert cluster.remove("out", at=1024, discard_unread=True) == 1024
    was_first = has_ended or "`out` at position 4096" in str(cluster.why()).split("`out` at position 1024")[0]
    assert later.ends_within(30) and later.result() == (4096 if was_first else 1024)
