"""A guest with state joins a host that has none, and leaves again. It must leave nothing behind."""

import time

import numpy as np
import pytest

import retune
from testbed import Call, Reader, eventually, require

FRAME = 256
HOST = '[tables]\ngains = 1.0\n[stages.y]\nkind = "gain"\nfrom = "x"\ngains = "gains"'
WITH_STATE = '[stages.y]\nkind = "accumulate"\nfrom = "x"'
WITHOUT_STATE = '[stages.y]\nkind = "scale"\nfrom = "x"\nby = 2.0'


def write(bed, name, stages):
    path = bed.folder / f"{name}.toml"
    path.write_text(f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n{stages}\n[outputs]\nout = "y"\n')
    return path


def start(bed, *flags):
    """The input is all ones, at 400 frames a second. So the output `out` is the table `gains`."""
    cluster = bed.start(4)
    require(bed.run("submit", write(bed, "host", HOST), "--lead", "1", *flags).returncode == 0, "a run")
    bed.keep_feeding(np.ones((20 * FRAME, 4), np.float32), times_a_second=20)
    return cluster, Reader(cluster)


def add(bed, name, stages):
    bed.cluster.add(retune.Program.load(write(bed, name, stages)), name)
    return Reader(bed.cluster, f"{name}.out")


def remove(bed, name, reader):
    """Returns once the guest's stages have left the plan."""
    require(eventually(lambda: reader.tokens > 100 * FRAME, 15), "the guest's output to flow")
    bed.cluster.remove(name)
    outputs = lambda: [each["output"] for each in bed.cluster.status()["run"]["subscriptions"]]
    require(eventually(lambda: f"{name}.out" not in outputs(), 15), "the guest to be left out of the plan")


def drain_after_a_guest(bed, stages):
    cluster, _ = start(bed)
    remove(bed, "guest", add(bed, "guest", stages))
    is_drained = Call(bed.run, "drain", "n3", seconds=40).ends_within(20)
    single_copies = cluster.status()["single_copies"]
    assert is_drained and single_copies == 0, f"drained: {is_drained}; single copies in status: {single_copies}"


@pytest.mark.open_bug("A4")
def test_a_node_can_be_drained_after_a_guest_with_state_has_left(bed):
    drain_after_a_guest(bed, WITH_STATE)


def test_control_a_node_can_be_drained_after_a_guest_without_state_has_left(bed):
    drain_after_a_guest(bed, WITHOUT_STATE)


def subscribe_as_a_second_guest_joins(bed, stages, *flags):
    """A guest leaves, the host's table changes, and another guest joins. In the next second a new subscription to the
    host's output begins at the oldest output that is held. Returns its first token and array, and what that must be."""
    (cluster, _), versions = start(bed, *flags), [(0, 1)]
    floor = lambda: cluster.status()["run"]["floor"]
    guest = add(bed, "guest0", stages)
    # The leftovers of a guest differ from one time to the next, so up to three come and go.
    for turn in range(1, 4):
        remove(bed, f"guest{turn - 1}", guest)
        at = cluster.set_table("gains", np.full(4, turn + 1))
        versions.append((at, turn + 1))
        require(eventually(lambda: floor() > at + 100 * FRAME, 15), "output to pass the update")
        before, guest, deadline = floor(), add(bed, f"guest{turn}", stages), time.monotonic() + 1
        while (now := floor()) >= before and time.monotonic() < deadline:
            time.sleep(0.01)
        if now < before:
            break
    consumer = cluster.read("out", subscription="monitor")
    first, array = consumer.position, Call(next, consumer)
    assert array.ends_within(15), f"the floor was {before}; a new subscription began at {first}, and got nothing"
    return first, array.result()[0, 0], [value for at, value in versions if at <= first][-1]


@pytest.mark.open_bug("A4")
def test_a_new_subscription_gets_output_as_a_second_guest_joins(bed):
    subscribe_as_a_second_guest_joins(bed, WITH_STATE)


@pytest.mark.open_bug("A4")
def test_a_new_subscription_gets_the_right_bits_as_a_second_guest_joins(bed):
    first, got, expected = subscribe_as_a_second_guest_joins(bed, WITH_STATE, "--keep", "60")
    assert got == expected, f"token {first} is {got}, and the reference has {expected}"


def test_control_a_new_subscription_gets_the_right_bits_beside_guests_without_state(bed):
    first, got, expected = subscribe_as_a_second_guest_joins(bed, WITHOUT_STATE, "--keep", "60")
    assert got == expected, f"token {first} is {got}, and the reference has {expected}"
