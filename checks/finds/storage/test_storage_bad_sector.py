"""After a power cut, a block that was never acknowledged lies on one node, on a sector that cannot be read.

All nodes are back, and all acknowledged input is sound. No source can open again.
"""

import signal

import numpy as np
import pytest
from durability_kit import await_state, kill, restart
from storage_kit import program, samples, start_nodes
from testbed import Call, eventually, require

FRAME, LANES = 64, 256


def reopen_after_a_power_cut(bed, fault):
    cluster, tokens = start_nodes(bed, "abc", "--memory", "256MiB", "--disk", "256MiB"), samples(FRAME, LANES)
    cluster.submit(program(FRAME, LANES), tune=False)
    tokens.view(np.uint8)[0, :10] = list(b"BAD SECTOR")
    np.save(bed.folder / "x.npy", tokens)
    script = (
        "import numpy, pathlib, retune, sys, time; folder = pathlib.Path(sys.argv[1])\n"
        "source = retune.Cluster(folder / 'cluster.toml').source('x', host='a')\n"
        f"source.send(numpy.ones(({4 * FRAME}, {LANES}), 'i4')); source.flush(); (folder / 'ready').touch()\n"
        "while not (folder / 'go').exists(): time.sleep(0.01)\n"
        "source.send(numpy.load(folder / 'x.npy')); time.sleep(60)"
    )
    bed.spawn("source", ["python3", "-c", script, bed.folder])
    require(eventually((bed.folder / "ready").exists, 20), "the source to open")
    # This only fixes the moment of the power cut: the last block has reached its home, and no other node.
    bed.signal(["n1", "n2"], signal.SIGSTOP)
    (bed.folder / "go").touch()
    require(eventually(lambda: bed.nodes()["n0"]["blocks"] == 5, 10), "the home to store the last block")
    kill(bed, "source", "controller", *bed.names)
    (bed.folder / f"n0.{fault}").touch()
    restart(bed, "controller", *bed.names)
    await_state(bed, "up", *bed.names)
    require(eventually(lambda: cluster.status()["unreadable_copies"] == 1, 10), "one unreadable copy")

    opening = Call(cluster.source, "x")
    is_open, status = opening.ends_within(45), cluster.status()
    assert is_open, (
        f"no source opens in 45 s; incarnation {status['run']['sources'][0]['incarnation']}; {status['waiting_for']}"
    )
    assert opening.result().position == 4 * FRAME


@pytest.mark.open_bug("C87")
def test_a_source_opens_beside_a_stray_on_a_bad_sector(bed):
    reopen_after_a_power_cut(bed, "sector")


def test_control_it_opens_if_the_stray_only_has_a_wrong_bit(bed):
    reopen_after_a_power_cut(bed, "bit")
