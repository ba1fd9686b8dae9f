"""After the loss of ONE node, a source that restarts must be able to go on, with no person to act."""

import signal

import pytest

from durability_kit import await_all_clear, await_state, kill, restart, start
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES = 1024, 4
TOKENS = noise(40 * FRAME, LANES)


def begin(bed, nodes):
    cluster = start(bed, nodes)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", TOKENS[: 20 * FRAME])
    await_all_clear(bed)


def feed_the_rest(bed):
    reader = Reader(bed.cluster, expected=TOKENS)
    require(eventually(lambda: reader.tokens == 20 * FRAME, 10), "all acknowledged input to be there")
    feed = Call(bed.cluster.feed, "x", TOKENS[20 * FRAME :])
    assert feed.ends_within(20), f"the source waits for {bed.waiting_for()}"
    feed.result()
    assert eventually(lambda: reader.tokens == len(TOKENS), 10) and reader.is_exact


def crash_during_maintenance(bed, *, is_restarted):
    begin(bed, 3)
    require(bed.run("drain", "n0").returncode == 0, "the drain to succeed")
    if is_restarted:
        kill(bed, "n0")
        await_state(bed, "down", "n0")
    kill(bed, "n1")
    restart(bed, "n0") if is_restarted else bed.run("drain", "n0", "--undo")
    await_state(bed, "up", "n0")
    await_state(bed, "down", "n1")
    feed_the_rest(bed)


@pytest.mark.open_bug("C6", timing=True)
def test_a_source_goes_on_after_one_crash_while_a_node_was_drained(bed):
    """A node is drained and stopped, as the manual says. Another crashes for good, and the first is started again.
    A drained node has no copy that matters, so nothing can be only on the one that crashed."""
    crash_during_maintenance(bed, is_restarted=True)


def test_control_a_source_goes_on_if_the_drained_node_never_stopped(bed):
    crash_during_maintenance(bed, is_restarted=False)


def crash_beside_a_pause(bed, *, paused):
    begin(bed, 4)
    bed.signal(paused, signal.SIGSTOP)
    kill(bed, "n1")
    await_state(bed, "down", "n1", *paused)
    bed.signal(paused, signal.SIGCONT)
    await_state(bed, "up", "n0", "n2", "n3")
    require(eventually(lambda: bed.cluster.status()["single_copies"] == 0, 10), "the copies to be restored")
    feed_the_rest(bed)


@pytest.mark.open_bug("C6", timing=True)
def test_a_source_goes_on_after_one_crash_while_another_node_paused(bed):
    """One node crashes for good while another is paused for three seconds. That one never restarted, so it has
    all that it ever had, and nothing can be only on the one that crashed."""
    crash_beside_a_pause(bed, paused=["n0"])


def test_control_a_source_goes_on_after_one_crash(bed):
    crash_beside_a_pause(bed, paused=[])


def power_cut_after_which_one_node_stays_dead(bed, *, source_returns_first):
    begin(bed, 4)
    kill(bed, *bed.names)
    if source_returns_first:
        Call(bed.cluster.source, "x")
        require(eventually(lambda: bed.cluster.status()["run"]["sources"][0]["incarnation"] == 2, 5), "it to open")
    restart(bed, "n1", "n2", "n3")
    await_state(bed, "down", "n0")
    reader = Reader(bed.cluster, expected=TOKENS)
    is_complete = eventually(lambda: reader.tokens == 20 * FRAME, 20)
    singles = bed.cluster.status()["single_copies"]
    assert is_complete, f"output stopped at token {reader.tokens} of {20 * FRAME}, and {singles} blocks stay single"
    assert reader.is_exact and eventually(lambda: bed.cluster.status()["single_copies"] == 0, 10)


@pytest.mark.open_bug("C6", timing=True)
def test_a_waiting_source_does_not_stop_repair_after_a_power_cut(bed):
    """All nodes go down, and one stays dead. Every acknowledged block is still on a live node, so it must be copied
    again and its output must come, even though a source has been restarted and is waiting."""
    power_cut_after_which_one_node_stays_dead(bed, source_returns_first=True)


def test_control_repair_works_after_a_power_cut_with_no_source(bed):
    power_cut_after_which_one_node_stays_dead(bed, source_returns_first=False)
