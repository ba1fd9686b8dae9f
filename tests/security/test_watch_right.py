"""docs/security.md: a hostile caller "cannot harm callers with another right, or the cluster"."""

import os
import re
import time
from pathlib import Path

import numpy as np
import pytest

import retune
import rogue_caller as rogue
from testbed import Call, Reader, comes_within, eventually, noise, require
from witness import assert_in_time

SMOOTH = """
from retune.language import *

@stage(independent="lane")
def smooth(x: Read(f32["lane"]), y: Write(f32["lane"]), level: State(f32["lane"])):
    for i in range(100):
        level = level * 0.5 + x[0]
    y[0] = level
"""

FIRST = """
from retune.language import *

@stage
def first(x: Read(ci8["antenna"]), y: Write(ci8)):
    y[0] = x[0, 0]
"""


def submit(bed, stage, *, frame, token):
    (bed.folder / "stage.py").write_text(stage)
    (bed.folder / "program.toml").write_text(
        f'frame = {frame}\n[inputs]\nx = "{token}"\n[stages.y]\nkind = "stage.py"\nfrom = "x"\n[outputs]\nout = "y"\n'
    )
    bed.cluster.submit(retune.Program.load(bed.folder / "program.toml"), tune=False)
    return bed.cluster.status()


def samples(count, antennas, is_packed):
    largest = 20 if is_packed else 127  # Only quiet samples are packed.
    return np.random.default_rng(0).integers(-largest, largest, (count, antennas, 2), np.int8)


def watchers(bed):
    return [rogue.Link(node["address"], bed.folder / "watch.toml") for node in bed.nodes().values()]


def ask_for_tasks(bed, *, units):
    frame, cluster = 8192, bed.start(3, credentials=True)
    status = submit(bed, SMOOTH, frame=frame, token="f32[lane=16]")
    bed.keep_feeding(noise(frame, 16), times_a_second=10)
    reader, links = Reader(cluster), watchers(bed)
    require(eventually(lambda: reader.tokens >= 20 * frame, 20), "output to flow")

    def ask():
        # The name is of the input, so no result ever answers it, and each time the task is run again.
        while not bed.closing.wait(0.002):
            now = reader.tokens // frame
            tasks = [rogue.task(status["epoch"], 0, now + unit, shard) for unit in units for shard in range(3)]
            wants = [rogue.want(id, status["run"]["id"], it, range(1), [range(1)]) for id, it in enumerate(tasks)]
            for link in links:
                link.send(b"".join(wants))

    Call(ask)
    time.sleep(3)
    before, began = reader.tokens, time.monotonic()
    time.sleep(15)
    frames = (reader.tokens - before) // frame
    assert_in_time(frames >= 75, f"the reader got {frames} of 150 frames in 15 s; waiting for {bed.waiting_for()}", (began, began + 15))


@pytest.mark.timed
def test_a_watcher_cannot_stop_output_by_asking_for_old_tasks(bed):
    """A program with state flows at 10 frames a second. A caller with only `watch` keeps 12 requests standing at each
    node, for the four units that the reader has just had. The reader must keep at least half its rate."""
    ask_for_tasks(bed, units=[-1, -2, -3, -4])


@pytest.mark.timed(anywhere=True)
def test_control_a_watcher_asks_as_often_for_tasks_far_ahead(bed):
    """The same traffic, for units that the nodes set aside."""
    ask_for_tasks(bed, units=[10_001, 10_002, 10_003, 10_004])


def ask_for_slivers_of_a_block(bed, *, is_packed):
    frame, antennas, cluster = 16384, 256, bed.start(3, credentials=True)
    run = submit(bed, FIRST, frame=frame, token=f"ci8[antenna={antennas}]")["run"]["id"]
    tokens = samples(2 * frame, antennas, is_packed)

    # Of no antenna at all, so the answers are empty. Neither of the two stretches contains the other.
    stretches = [range(0, frame - 1), range(1, frame)]
    wants = b"".join(rogue.want(id, run, rogue.block(0), stretches[id % 2], [range(0)]) for id in range(30_000))
    links = watchers(bed)
    for link in links:
        if link.send(wants + rogue.frame(rogue.encode(rogue.PING, 0))):
            link.receive(rogue.PONG)

    Call(cluster.feed, "x", tokens)
    reader, troubled = Reader(cluster), set()

    def is_read():
        troubled.update(bed.nodes_that_are("down"))
        return reader.tokens == len(tokens)

    assert_in_time(
        comes_within(is_read, 15) and not troubled,
        f"after 15 s the reader has {reader.tokens} of {len(tokens)} tokens; marked down: {sorted(troubled)}",
    )


@pytest.mark.timed
def test_a_watcher_cannot_freeze_nodes_by_asking_for_slivers_of_a_packed_block(bed):
    """A caller with only `watch` leaves 30,000 requests at each node (fewer than it is allowed), for parts of a block
    that is yet to come. Two frames are then fed. They must be read within 15 s, with no node marked down."""
    ask_for_slivers_of_a_block(bed, is_packed=True)


@pytest.mark.timed(anywhere=True)
def test_control_a_watcher_asks_for_slivers_of_a_plain_block(bed):
    """The same, with samples too loud to pack."""
    ask_for_slivers_of_a_block(bed, is_packed=False)


def leave_answers_unread(bed, *, is_packed):
    allowance_mib, frame, antennas = 256, 2048, 2048
    cluster = bed.start(2, credentials=True, memory=f"{allowance_mib}MiB")
    run = submit(bed, FIRST, frame=frame, token=f"ci8[antenna={antennas}]")["run"]["id"]
    cluster.feed("x", samples(frame, antennas, is_packed))
    node, link = bed.processes["n0"], rogue.Link(bed.nodes()["n0"]["address"], bed.folder / "watch.toml")

    def want(id):
        return rogue.want(id, run, rogue.block(0), range(1, 2), [range(antennas)])

    link.exchange(want(0), rogue.ANSWER)
    for first in range(1, 3000, 25):
        if not link.send(b"".join(want(id) for id in range(first, first + 25))):
            break
        time.sleep(0.1)
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10
        assert peak_mib <= 2 * allowance_mib, (
            f"{first + 24} unread answers of 4 KiB took the node to {peak_mib} MiB, and its allowance is {allowance_mib} MiB"
        )


def test_unread_answers_stay_within_a_nodes_memory(bed):
    """A caller with only `watch` asks again and again for one token of a packed block, and reads no answer. Each is
    counted as 4 KiB, and keeps 4 MiB alive. The test stops early; 4 GiB would follow from this one connection."""
    leave_answers_unread(bed, is_packed=True)


def test_control_unread_answers_from_a_plain_block(bed):
    leave_answers_unread(bed, is_packed=False)


def processor_seconds(process):
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def leave_requests(bed, *, via):
    frame, cluster = 8192, bed.start(2, credentials=True, memory="8GiB")  # An allowance; little of it is used.
    cluster.submit(bed.copying(frame=frame, lanes=16), tune=False)
    run, node = cluster.status()["run"]["id"], bed.processes["n0"]
    link = rogue.Link(bed.nodes()["n0"]["address"], bed.folder / "watch.toml")
    wants = b"".join(rogue.want(id, run, via, range(1), [range(1)]) for id in range(300_000))
    bed.keep_feeding(noise(frame, 16), times_a_second=10)
    reader = Reader(cluster)
    require(eventually(lambda: reader.tokens >= 10 * frame, 15), "output to flow")

    Call(link.send, wants).ends_within(8)
    before, began = processor_seconds(node), time.monotonic()
    time.sleep(10)
    busy = (processor_seconds(node) - before) / 10
    assert_in_time(busy < 0.4, f"the node's one core is {busy:.0%} busy, with a stream that needs a few percent", (began, began + 10))


@pytest.mark.timed
def test_requests_that_are_set_aside_do_not_keep_a_node_busy(bed):
    """A caller with only `watch` sends a node fewer requests than its 8 GiB allow, for a task far ahead.
    Then it says nothing."""
    leave_requests(bed, via=rogue.task(1, 0, 10**9))


@pytest.mark.timed(anywhere=True)
def test_control_as_many_requests_for_a_block_far_ahead(bed):
    """These are not set aside, and so are not looked at again with every view and every beat."""
    leave_requests(bed, via=rogue.block(10**9))
