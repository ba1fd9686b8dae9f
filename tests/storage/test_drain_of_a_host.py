"""`retune drain` takes several nodes, or a host, out of service together."""

import pytest
from durability_kit import await_state, kill, start
from testbed import HANG_SECONDS, Reader, eventually, noise

import retune

FRAME, LANES = 1024, 4


@pytest.mark.parametrize("words", [["n0", "n1"], ["--host", "a"]], ids=["by name", "by host"])
def test_nodes_leave_in_one_switch_and_take_no_copy_with_them(bed, words):
    cluster, tokens = start(bed, ["a", "a", "b", "b", "c", "c"]), noise(100 * FRAME, LANES)
    cluster.submit(bed.copying(FRAME, LANES), tune=False)
    cluster.feed("x", tokens, close=True)
    cluster.switch()
    epoch = cluster.status()["epoch"]

    assert "can now be turned off" in bed.run("drain", *words, seconds=HANG_SECONDS).stdout

    assert cluster.status()["epoch"] == epoch + 1
    kill(bed, "n0", "n1", "n2", wipe=True)
    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), HANG_SECONDS) and reader.is_exact


def test_a_drain_that_is_refused_takes_no_node_out(bed):
    cluster = start(bed, ["a", "a", "a", "b"])
    refusals = [
        (["n0", "n9"], [], "no node `n9`"),
        (["n0"], ["z"], "no node has the host `z`"),
        ([], ["a"], "input needs two nodes"),
        ([], [], "name a node or a host"),
    ]
    for nodes, hosts, refusal in refusals:
        with pytest.raises(retune.ClusterError, match=refusal):
            cluster.drain(nodes, hosts=hosts)
    assert bed.nodes_that_are("draining") == bed.nodes_that_are("drained") == []


def test_a_host_is_drained_and_put_back_although_one_of_its_nodes_is_down(bed):
    cluster = start(bed, ["a", "a", "a", "b", "c"])
    kill(bed, "n0")
    await_state(bed, "down", "n0")
    with pytest.raises(retune.ClusterError, match="n0 is down"):
        cluster.drain(["n0", "n1"])

    cluster.drain(hosts="a")
    assert eventually(lambda: bed.nodes_that_are("drained") == ["n1", "n2"], HANG_SECONDS)
    cluster.undrain(hosts="a")
    assert eventually(lambda: bed.nodes_that_are("up") == ["n1", "n2", "n3", "n4"], HANG_SECONDS)
