"""docs/security.md: a hostile caller "cannot harm callers with another right, or the cluster"."""

import time

import pytest

import rogue_caller as rogue
from testbed import eventually, require
from witness import assert_in_time


def subscribe_and_then_switch(bed, *, lanes):
    cluster = bed.start(3, credentials=True)
    bed.stream()
    require(eventually(lambda: cluster.status()["run"]["capacity"], 20), "the capacity to be measured")
    run = cluster.status()["run"]
    link = rogue.Link(f"127.0.0.1:{bed.port}", bed.folder / "read.toml")
    link.request(run["id"], rogue.SUBSCRIBE, "guest", 0, 1, "lane", 0, lanes, False, True)  # It may be refused.
    link.close()
    time.sleep(5)

    switch = bed.run("switch", "--without", "n0", "--without", "n1")
    capacity, refusal = cluster.status()["run"]["capacity"], " ".join(switch.stderr.split())
    assert switch.returncode == 0, f"the capacity went from {run['capacity']:.3g} to {capacity:.3g} B/s; {refusal}"


def test_a_slice_beyond_the_token_does_not_spoil_the_cost_model(bed):
    """A caller with only `read` leaves a best-effort subscription to lanes 0..2**63 of 16, and goes. An operator can
    still move a light load to one node."""
    subscribe_and_then_switch(bed, lanes=2**63)


def test_control_a_slice_within_the_token(bed):
    subscribe_and_then_switch(bed, lanes=16)


@pytest.mark.timed
def test_many_subscriptions_without_readers_do_not_spoil_the_cost_model(bed):
    """A caller with only `read` leaves a hundred sound best-effort subscriptions, and goes."""
    cluster = bed.start(3, credentials=True)
    bed.stream()
    require(eventually(lambda: cluster.status()["run"]["capacity"], 20), "the capacity to be measured")
    before = cluster.status()["run"]
    link = rogue.Link(f"127.0.0.1:{bed.port}", bed.folder / "read.toml")
    for index in range(100):
        require(link.request(before["id"], rogue.SUBSCRIBE, f"guest{index}", 0, 0, False, True), "a subscription")
    link.close()

    def capacity():
        return cluster.status()["run"]["capacity"]

    has_fallen = eventually(lambda: capacity() < before["capacity"] / 10, 6)
    assert_in_time(not has_fallen, f"{before['capacity']:.3g} became {capacity():.3g} B/s")
