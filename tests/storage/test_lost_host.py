"""After the loss of one host, a source that restarts must go on with no person to act, and must lose nothing.

A standby gateway that takes over is such a source too. If the host may have the only copies of acknowledged input, the
source must wait for it instead.
"""

import time

import pytest
from durability_kit import allow, await_all_clear, await_state, disk_fault, kill, restart, start
from testbed import Call, Reader, eventually, noise, require

import retune

FRAME, LANES = 1024, 4
TOKENS = noise(300 * FRAME, LANES)
FIRST, SECOND = 20 * FRAME, 280 * FRAME


def begin(bed, hosts, *, credentials=False, faulty_disks=False):
    start(bed, list(hosts), credentials=credentials, faulty_disks=faulty_disks)
    bed.cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    return retune.Cluster(bed.folder / "feed.toml") if credentials else bed.cluster


def assert_stream_is_completed(bed, feed, reader):
    assert feed.ends_within(20), f"the source waits for {bed.waiting_for()}"
    feed.result()
    assert eventually(lambda: reader.tokens == len(TOKENS), 10)
    assert reader.is_exact


def restart_a_source(bed, *, lost, outlives_the_loss, hosts="aabbcc", feeds_only=False):
    feeder, cluster = begin(bed, hosts, credentials=feeds_only), bed.cluster
    reader = Reader(cluster, expected=TOKENS)
    with feeder.source("x") as source:
        source.send(TOKENS[:FIRST])
        source.flush()
        await_all_clear(bed)
        kill(bed, *lost)
        await_state(bed, "down", *lost)
        if outlives_the_loss:
            source.send(TOKENS[FIRST:SECOND])
        sent = source.position
    require(eventually(lambda: reader.tokens == sent, 20), "all acknowledged input to be read")
    require(eventually(lambda: cluster.status()["single_copies"] == 0, 20), "no single copies")
    if outlives_the_loss:
        require(
            eventually(lambda: cluster.status()["run"]["floor"] > 10 * FIRST, 20),
            "the floor to pass the loss",
        )
    time.sleep(1)
    assert_stream_is_completed(bed, Call(feeder.feed, "x", TOKENS[sent:]), reader)


def test_a_source_goes_on_after_the_loss_of_a_host(bed):
    restart_a_source(bed, lost=["n0", "n1"], outlives_the_loss=False)


def test_a_source_goes_on_long_after_the_loss_of_a_host(bed):
    """The stream went on without the host, and all that it can have acknowledged is read and freed."""
    restart_a_source(bed, lost=["n0", "n1"], outlives_the_loss=True)


def test_control_a_source_goes_on_after_the_loss_of_one_node_of_that_host(bed):
    restart_a_source(bed, lost=["n0"], outlives_the_loss=False)


@pytest.mark.parametrize("hosts", ["aabbcc", "aabb"])
def test_a_source_with_only_the_right_to_feed_goes_on_after_the_loss_of_a_host(bed, hosts):
    restart_a_source(bed, lost=["n0", "n1"], outlives_the_loss=True, hosts=hosts, feeds_only=True)


def test_a_stream_is_closed_and_stopped_and_the_nodes_are_forgotten_with_no_loss_accepted(bed):
    cluster = begin(bed, "aabbcc")
    cluster.feed("x", TOKENS[:FIRST])
    await_all_clear(bed)
    kill(bed, "n0", "n1", wipe=True)
    await_state(bed, "down", "n0", "n1")
    assert [bed.run("forget", name).returncode for name in ["n0", "n1"]] == [0, 0]
    reader = Reader(cluster, expected=TOKENS)
    assert_stream_is_completed(bed, Call(lambda: cluster.feed("x", TOKENS[FIRST:], close=True)), reader)
    assert eventually(lambda: bed.run("stop").returncode == 0, 20)


@pytest.mark.parametrize("others", ["drained", "dead"])
def test_a_source_waits_for_a_host_that_acknowledged_input_alone(bed, others):
    """Host a was the only one in service. It dies before host b is back, so no block has been copied there."""
    cluster, a, b = begin(bed, "aabb"), ["n0", "n1"], ["n2", "n3"]
    if others == "drained":
        require(all(bed.run("drain", name).returncode == 0 for name in b), "the drains to succeed")
    kill(bed, *b)
    await_state(bed, "down", *b)
    cluster.feed("x", TOKENS[:FIRST])
    require(
        eventually(lambda: not any(it["in_doubt"] or it["stale"] for it in bed.nodes().values()), 20),
        "no doubt",
    )
    assert eventually(lambda: (cluster.status()["single_copies"] > 0) == (others == "dead"), 20)
    kill(bed, *a)
    restart(bed, *b)
    await_state(bed, "down", *a)

    feed = Call(cluster.feed, "x", TOKENS[FIRST:])
    assert not feed.ends_within(3), "the source did not wait for the only host that has its input"
    assert "--accept-loss" in bed.run("forget", "n0").stderr
    restart(bed, *a)
    assert_stream_is_completed(bed, feed, Reader(cluster, expected=TOKENS))


def test_on_a_single_host_a_source_goes_on_without_one_node_but_not_without_two(bed):
    cluster = begin(bed, "aaaa")
    cluster.feed("x", TOKENS[:FIRST])
    await_all_clear(bed)
    kill(bed, "n0", "n1")
    await_state(bed, "down", "n0", "n1")

    feed = Call(cluster.feed, "x", TOKENS[FIRST:])
    assert not feed.ends_within(3), "the source did not wait for two nodes that may share a block"
    restart(bed, "n0")
    assert_stream_is_completed(bed, feed, Reader(cluster, expected=TOKENS))


def test_input_waits_for_a_host_whose_disks_hang_until_it_is_marked_down(bed):
    """Host b has enough nodes for all the offers that a block may have. Its nodes are marked down only after 30 s."""
    allow(120)
    cluster, b = begin(bed, "aabbb", faulty_disks=True), ["n2", "n3", "n4"]
    source = cluster.source("x")
    await_all_clear(bed)
    for name in b:
        disk_fault(bed, name, "hung").touch()
    source.send(TOKENS[:FRAME])
    flush = Call(source.flush)
    while True:
        has_returned = flush.ends_within(0.2)
        if sorted(bed.nodes_that_are("down")) == b:
            break
        assert not has_returned, "the block was acknowledged on one host, while another was in service"
    require(bed.disk_shim.hits() > 0, "a sync to hang")
    assert flush.ends_within(5), "the block still waits for nodes that are down"
    flush.result()
