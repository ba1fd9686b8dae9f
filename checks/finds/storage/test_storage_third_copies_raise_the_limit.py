"""What packing has saved on third copies is counted as room. The limit never falls, so the disks later fill to the brim."""

import time

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, is_all_clear, kill, restart
from storage_kit import program, start_nodes
from testbed import Call, eventually

FRAME, LANES = 64, 1024


def await_rest(source):
    held_at = None
    while held_at != (held_at := source.acknowledged):
        time.sleep(3)


def lose_a_node_of_a_full_store(bed, restarts_a_node):
    cluster = start_nodes(bed, "abc", "--memory", "256MiB", "--disk", "64MiB")
    cluster.submit(program(FRAME, LANES), tune=False)
    source = cluster.source("x")
    # Each byte has four bits, so the blocks pack into half.
    tokens = np.random.default_rng(0).integers(-8, 8, (1000 * FRAME, 4 * LANES), np.int8).view(np.int32)
    Call(source.send, tokens)
    await_rest(source)
    limits = [cluster.status()["run"]["limit"] // FRAME]
    if restarts_a_node:
        kill(bed, "n0")
        await_state(bed, "down", "n0")
        await_all_clear(bed)
        restart(bed, "n0")
        await_state(bed, "up", "n0")
        time.sleep(5)
    limits.append(cluster.status()["run"]["limit"] // FRAME)

    await_rest(source)
    await_all_clear(bed)
    kill(bed, "n1")
    await_state(bed, "down", "n1")
    assert eventually(lambda: is_all_clear(bed), 25), (
        f"{cluster.status()['single_copies']} blocks stay single after one loss; the restart moved the limit {limits}"
    )


@pytest.mark.open_bug("B52")
def test_copies_are_restored_in_a_full_store_although_a_node_once_restarted(bed):
    lose_a_node_of_a_full_store(bed, restarts_a_node=True)


def test_control_they_are_restored_if_none_did(bed):
    lose_a_node_of_a_full_store(bed, restarts_a_node=False)
