"""A host is lost behind a full backlog, and a new one is added. Some blocks keep both copies on one host for good."""

import time

import pytest
from durability_kit import await_all_clear, await_state, is_all_clear, kill
from storage_kit import program, samples, start_nodes
from testbed import Call, eventually

FRAME, LANES = 32, 1024
OPTIONS = ["--memory", "128MiB", "--disk", "48MiB"]


def replace_a_host(bed, new_names):
    cluster = start_nodes(bed, "aaabbbccc", *OPTIONS)
    cluster.submit(program(FRAME, LANES), tune=False)
    source, held_at = cluster.source("x"), None
    Call(source.send, samples(1180 * FRAME, LANES))
    while held_at != (held_at := source.acknowledged):
        time.sleep(3)
    await_all_clear(bed)

    kill(bed, "n0", "n1", "n2", wipe=True)
    await_state(bed, "down", "n0", "n1", "n2")
    time.sleep(10)
    for name in new_names:
        bed.spawn(
            name,
            bed.command(
                "node", "--name", name, "--host", "a", "--dir", bed._data / name, "--cores", "1", *OPTIONS
            ),
        )
    await_state(bed, "up", *new_names)
    is_clear, status = eventually(lambda: is_all_clear(bed), 35), cluster.status()
    assert is_clear, (
        f"{status['single_copies']} single copies and {status['stale_nodes']} stale nodes are left; "
        f"MiB stored of 48: { {node['name']: node['stored_bytes'] >> 20 for node in status['nodes']} }"
    )


@pytest.mark.open_bug("B51", timing=True, only=AssertionError)
def test_copies_are_spread_once_new_nodes_have_room(bed):
    replace_a_host(bed, ["m0", "m1", "m2"])


def test_control_they_are_if_the_new_nodes_take_the_old_names(bed):
    replace_a_host(bed, ["n0", "n1", "n2"])
