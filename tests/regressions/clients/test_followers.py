"""The nodes keep each version of a table until `retune tables --save DIR --follow` has saved it."""

import signal

import numpy as np
import pytest

import retune
from edge_tools import launch, mark
from testbed import Call, eventually, require

GAIN = 'frame = {frame}\n[inputs]\nx = "f32[lane={lanes}]"\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


def pause_a_follower(bed, frame, lanes):
    (bed.folder / "gain.toml").write_text(GAIN.format(frame=frame, lanes=lanes))
    bed.cluster.submit(retune.Program.load(bed.folder / "gain.toml"))
    follower = launch(bed, "follower", "tables", "--save", bed.folder / "history", "--follow")
    require(eventually((bed.folder / "history/history.toml").exists, 30), "a first save")
    follower.send_signal(signal.SIGSTOP)
    return follower


@pytest.mark.parametrize("then", ["nothing", "a_new_leader", "a_stop"])
def test_a_follower_gets_the_versions_that_output_passed_while_it_was_not_looking(bed, then):
    cluster, samples = bed.start(2), np.ones((4096, 4), np.float32)
    follower = pause_a_follower(bed, frame=64, lanes=4)
    for step in (2, 1, 3):
        cluster.set_table("gain.gains", np.full(4, step + 1, np.float32), at=step * 512)
    if then == "a_new_leader":
        bed.processes["controller"].kill()
        bed.processes["controller"].wait()
        bed.spawn("controller", bed.processes["controller"].args)
    cluster.feed("x", samples, close=True)
    output = cluster.read("out").all()
    require(eventually(lambda: mark(bed, "floor") > 2048, 30), "output to pass all versions")
    if then == "a_stop":
        stop = Call(cluster.stop)
        stop.ends_within(0.5)

    follower.send_signal(signal.SIGCONT)

    assert follower.wait(60) == 0, follower.stderr.read()
    np.save(bed.folder / "in.npy", samples)
    files = ["--input", f"x={bed.folder}/in.npy", "--output", f"out={bed.folder}/again.npy"]
    replay = bed.run("reference", bed.folder / "gain.toml", "--history", bed.folder / "history", *files)
    assert replay.returncode == 0 and np.array_equal(np.load(bed.folder / "again.npy"), output), replay.stderr


def test_a_follower_that_hangs_prevents_neither_an_update_nor_a_stop(bed):
    """Versions of 4 MiB are set until the nodes have no more room. Then output passes them all."""
    cluster, lanes = bed.start(2), 1 << 20
    pause_a_follower(bed, frame=1, lanes=lanes)
    with pytest.raises(retune.ClusterError, match="once output has passed"):
        for step in range(1, 64):
            cluster.set_table("gain.gains", np.full(lanes, step + 1, np.float32), at=step)
    consumer = Call(lambda: sum(map(len, cluster.read("out"))))
    cluster.feed("x", np.ones((step + 2, lanes), np.float32), close=True)
    require(consumer.ends_within(60) and eventually(lambda: mark(bed, "floor") > step, 30), "output to pass them")

    cluster.set_table("gain.gains", np.zeros(lanes, np.float32))
    cluster.stop()
