"""Nodes that are cut off go on with state, while the others give input up."""

import time

import numpy as np
import pytest
from fleet_kit import FRAME, Fleet, Reading, holders_of
from testbed import eventually, require

import retune


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path)
    yield fleet
    fleet.close()


def state_beside_a_partition(fleet, *, give_up_after):
    """Two of four nodes are cut off with the source and one reader. Nothing dies, and no disk is harmed."""
    cluster = fleet.start(4)
    options = dict(tune=False, fixed_tables=True, subscriptions=["near", "far"], give_up_after=give_up_after)
    made = retune.Program(frame=FRAME)
    summed = made.stage("sum", made.input("x", "f32[lane=8]"), axis="lane")
    made.output("total", made.stage("accumulate", made.stage("cast", summed, type="i32"), overflow="wrap"))
    cluster.submit(made, **options)
    desk = fleet.client("clients", "desk")
    desk.do("near = Reading(cluster, 'total', subscription='near')")
    desk.do("source = cluster.source('x'); source.send(samples(0, 30 * FRAME)); source.flush()")
    require(
        eventually(lambda: desk.do("value = near.count()") == 30 * FRAME, 10), "the first frames to be read"
    )
    time.sleep(1)
    tasks = {name: sum(it["tasks"] for it in node["usage"]["pieces"]) for name, node in fleet.nodes().items()}
    owner = max(tasks, key=tasks.get)
    shared = [holders_of(fleet, at * FRAME, (at + 1) * FRAME) for at in range(30)]
    island = [
        "desk",
        *(fleet.machine_of[it] for it in next(it for it in shared if owner in it and len(it) == 2)),
    ]
    fleet.cut("island", island, [it for it in fleet.numbers if it not in island])
    desk.do("source.send(samples(30 * FRAME, 45 * FRAME)); source.flush()")
    require(eventually(lambda: desk.do("value = near.count()") > 40 * FRAME, 20), "the island to go on")
    eventually(lambda: any(it["withheld_until"] for it in fleet.of_run("losses")), 10)
    fleet.heal("island")
    require(desk.do("source.close()") is None, "the source to close")
    far = Reading(cluster, "total", subscription="far")
    require(far.call.ends_within(40), "the second reader to end")
    near = np.array(desk.do("value = near.tokens()[: 40 * FRAME].tolist()"))
    differs = near != far.tokens()[: 40 * FRAME]
    for first, end in far.withheld():
        differs[first:end] = False
    assert not differs.any(), f"tokens have two values: {differs.sum()} from {differs.argmax()} on"


@pytest.mark.open_bug("A400", shows="tokens have two values", timing=True)
def test_state_that_is_cut_off_gives_no_token_a_second_value(fleet):
    state_beside_a_partition(fleet, give_up_after=3)


def test_control_with_nothing_given_up(fleet):
    state_beside_a_partition(fleet, give_up_after=None)
