"""Reads that are wrong for a while, as nodes restart, must cost no input: not a byte on any disk is harmed."""

import time

import pytest

from durability_kit import await_all_clear, await_state, blocks, disk_fault, kill, restart, start
from testbed import Reader, eventually, noise

FRAME, FRAMES, LANES = 1024, 12, 16


def restart_all(bed, *, garbled_seconds, from_page=0):
    cluster, tokens = start(bed, 3, faulty_disks=True), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    with cluster.source("x") as source:
        for frame in range(FRAMES):
            source.send(tokens[frame * FRAME :][:FRAME])
            source.flush()
    await_all_clear(bed)
    # So that none of them was written "just before" the crash.
    time.sleep(5)

    kill(bed, *bed.names)
    faults = [disk_fault(bed, name, "garbled") for name in bed.names]
    for fault in faults:
        fault.write_text(str(4096 * from_page))
    restart(bed, *bed.names)
    bed.supervise()
    time.sleep(garbled_seconds)
    for fault in faults:
        fault.unlink()
    await_state(bed, "up", *bed.names)

    reader = Reader(cluster, expected=tokens)
    is_complete = eventually(lambda: reader.tokens == len(tokens), 20)
    assert is_complete, (
        f"output stopped at token {reader.tokens} of {len(tokens)}; the nodes have {blocks(bed)} blocks, "
        f"and status counts {cluster.status()['single_copies']} single copies"
    )
    assert reader.is_exact


@pytest.mark.parametrize("from_page", [0, 4, 64], ids=["everything", "all-but-the-heads", "payloads"])
@pytest.mark.open_bug("B10")
def test_a_backlog_survives_three_seconds_of_wrong_checksums_at_a_restart(bed, from_page):
    """All nodes restart, and for 3 s their reads have a wrong bit. Then reads are sound, and all output must come."""
    restart_all(bed, garbled_seconds=3, from_page=from_page)


def test_control_a_backlog_survives_half_a_second_of_them(bed):
    restart_all(bed, garbled_seconds=0.5)
