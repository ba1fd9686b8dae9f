"""A member asks a node for far more than it reads, as one does that is paused while it catches up."""

import re
import time
from pathlib import Path

import rogue_caller as rogue
from testbed import noise

MEMORY_MIB, FRAME, LANES, REQUESTS = 128, 4096, 128, 400


def test_answers_that_a_member_has_yet_to_read_stay_within_memory_and_all_come(bed):
    cluster = bed.start(2, credentials=True, memory=f"{MEMORY_MIB}MiB")
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", noise(FRAME, LANES))
    run, node = cluster.status()["run"]["id"], bed.processes["n0"]
    link = rogue.Link(bed.nodes()["n0"]["address"], bed.folder / "cluster.toml")

    def want(id):
        """For half of the lanes, so that each answer is a new buffer of 1 MiB."""
        return rogue.want(id, run, rogue.block(0), range(FRAME), [range(LANES // 2)])

    link.exchange(want(0), rogue.ANSWER_OFFER)
    link.exchange(rogue.grant_answer(0, 0), rogue.ANSWER_PART)
    link.send(b"".join(want(1 + id) for id in range(REQUESTS)))
    time.sleep(1)
    # It has left the offers unread. Now it grants them, and leaves their bytes unread.
    link.send(b"".join(rogue.grant_answer(1 + id, 0) for id in range(REQUESTS)))
    time.sleep(1)
    awaited = set(range(1, 1 + REQUESTS))
    while awaited:
        head = link.receive(rogue.ANSWER_OFFER, rogue.ANSWER_PART)
        assert head, f"{len(awaited)} answers never came"
        kind, id, *rest = rogue.numbers(head)
        if kind == rogue.ANSWER_OFFER:
            assert rest[:2] == [1 << 20, 1], "each answer is one part"
            link.send(rogue.grant_answer(id, 0))
        else:
            awaited.discard(id)
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10
    assert peak_mib <= MEMORY_MIB
