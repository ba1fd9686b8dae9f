"""The two copies of whatever is precious lie on different hosts, wherever there are other hosts."""

import signal
import time

import pytest

from durability_kit import await_all_clear, await_state, kill, start
from testbed import Reader, eventually, noise, require

FRAME, FRAMES, LANES = 1024, 100, 4


def lose_a_host(bed, *, drained=None, paused=None):
    cluster, tokens = start(bed, ["a", "a", "b", "b"]), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    with cluster.source("x") as source:
        for frame in range(FRAMES):
            if paused and frame in (30, 60):
                bed.signal([paused], signal.SIGSTOP if frame == 30 else signal.SIGCONT)
            source.send(tokens[frame * FRAME :][:FRAME])
            time.sleep(0.03)
        source.close()
    if drained:
        require(bed.run("drain", drained).returncode == 0, "the drain to succeed")
        kill(bed, drained, wipe=True)
        await_state(bed, "down", drained)
    time.sleep(3)
    await_all_clear(bed)
    kept = sum(node["blocks"] for node in bed.nodes().values() if node["host"] == "b")

    kill(bed, "n0", "n1", wipe=True)
    reader = Reader(cluster, expected=tokens)
    is_complete = eventually(lambda: reader.tokens == len(tokens), 15)
    assert is_complete, f"output stopped at token {reader.tokens}: host b had {kept} of the {FRAMES} blocks"
    assert reader.is_exact


@pytest.mark.open_bug("B5")
def test_a_drain_leaves_the_copies_on_two_hosts(bed):
    """Hosts a and b have two nodes each. One of b's is drained and taken out, and status counts no single copy.
    Then host a is lost. The other node of b had room for everything."""
    lose_a_host(bed, drained="n2")


@pytest.mark.open_bug("B5", timing=True)
def test_a_pause_leaves_the_copies_on_two_hosts(bed):
    """One of b's nodes pauses for a second while input flows. Some seconds later, host a is lost."""
    lose_a_host(bed, paused="n2")


def test_control_a_host_may_be_lost_if_nothing_happened_before(bed):
    lose_a_host(bed)
