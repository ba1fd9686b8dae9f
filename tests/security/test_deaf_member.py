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

    link.exchange(want(0), rogue.ANSWER)
    link.send(b"".join(want(1 + id) for id in range(REQUESTS)))
    time.sleep(1)
    assert all(link.receive(rogue.ANSWER) for _ in range(REQUESTS))
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10
    assert peak_mib <= MEMORY_MIB
