"""One node of four has a disk that stops answering, while a backlog lies on the disks. The node itself still answers pings.

Every block has another copy on a sound disk, so the backlog must be worked off at a useful pace (promise 4).
"""

import pytest

from allowances import load
from testbed import Reader, Shim, eventually, noise, require

FRAME, FRAMES = 4096, 800


def check(bed, fault):
    hung = bed.folder / "hung"
    shim, spawn = Shim(bed.folder, "hanging_disk", HANG_WHILE=hung), bed.spawn
    bed.spawn = lambda name, command, _=None: spawn(name, command, shim if name == "n0" else None)
    # The backlog is larger than the nodes' memory, so it has to be read back.
    bed.start(4, memory="64MiB")
    text = f'frame = {FRAME}\n[inputs]\nx = "f32[lane=16]"\n[stages.accumulate]\nfrom = "x"\n[outputs]\nout = "accumulate"\n'
    program, samples = load(bed, text), noise(FRAMES * FRAME, 16)
    bed.cluster.submit(program)
    bed.cluster.feed("x", samples, close=True)
    if fault == "hang":
        hung.touch()
    else:
        bed.processes["n0"].kill()
    reader = Reader(bed.cluster, expected=program.run(x=samples)["out"])
    require(fault != "hang" or eventually(shim.hits, 10), "a call to the disk to hang")
    eventually(lambda: reader.tokens == len(samples), 20)
    halfway = reader.tokens
    assert eventually(lambda: reader.tokens == len(samples), 20) and reader.is_exact, (
        f"{reader.tokens // FRAME} of {FRAMES} frames have come out in 40 s, {(reader.tokens - halfway) // FRAME} of them in the last 20 s; "
        f"waiting for {bed.cluster.status()['waiting_for'][:2]}"
    )


def test_a_backlog_is_worked_off_beside_a_disk_that_hangs(bed):
    check(bed, "hang")


def test_control_a_backlog_is_worked_off_once_that_node_is_killed(bed):
    check(bed, "kill")
