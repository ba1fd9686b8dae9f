"""A run that has no subscription."""

import time

import numpy as np
import pytest
from changes_kit import numbered, program, run_status
from testbed import Call, Reader, eventually, require

FRAME, LANES, FRAMES = 4096, 64, 400


def unsubscribe_default(bed, subscriptions):
    cluster = bed.start(3, disk="32MiB")
    cluster.submit(program(bed, "copy", token=f"u8[lane={LANES}]", frame=FRAME), subscriptions=subscriptions)
    for other in subscriptions[1:]:
        Reader(cluster, subscription=other)
    feed = Call(
        cluster.feed, "x", np.random.default_rng(0).integers(0, 256, (FRAMES * FRAME, LANES), np.uint8)
    )
    require(
        eventually(lambda: "disks are full" in str(cluster.status()["waiting_for"]), 30), "the disks to fill"
    )
    if bed.run("unsubscribe", "default").returncode == 0:
        assert feed.ends_within(30), (
            f"ingress stays at {run_status(bed)['ingested']}; status waits for {bed.waiting_for()}"
        )


@pytest.mark.open_bug("B59")
def test_ending_the_only_subscription_lets_the_stream_go_on(bed):
    unsubscribe_default(bed, ["default"])


def test_control_ending_one_of_two_subscriptions_lets_the_stream_go_on(bed):
    unsubscribe_default(bed, ["default", "other"])


def read_late(bed, with_guest):
    cluster, copy, data = bed.start(3), program(bed, "copy"), numbered(10_240)
    cluster.submit(copy, subscriptions=[])
    cluster.feed("x", data)
    if "have not been read" not in bed.run("stop").stderr:
        return  # Nothing is held for a first subscription, so nothing can be lost.
    if with_guest:
        cluster.add(copy, "look", best_effort=True)
    time.sleep(2)
    first = cluster.read("out", subscription="archive").position
    assert first == 0, (
        f"tokens 0..{first} of the host were held for its first reader, and adding a guest has freed them"
    )


@pytest.mark.open_bug("B59")
def test_a_guest_does_not_free_what_is_held_for_the_first_subscription(bed):
    read_late(bed, with_guest=True)


def test_control_output_is_held_for_the_first_subscription(bed):
    read_late(bed, with_guest=False)
