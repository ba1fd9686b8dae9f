"""Snapshots that are too large for one block, and whose tokens are too narrow to be cut along an axis alone."""

import pytest

from allowances import load
from testbed import Call, Reader, eventually, noise, require

FRAME, DELAY = 16384, 1_200_001
LOOP = f'[stages.out]\nkind = "add"\nfrom = ["x", {{ stream = "fainter", delay = {DELAY} }}]\n[stages.fainter]\nkind = "scale"\nfrom = "out"\nby = 0.5'


@pytest.mark.parametrize("lanes", [0, 2], ids=["no axis", "a short axis"])
def test_a_run_goes_on_from_a_snapshot_that_was_cut_between_tokens(bed, lanes):
    """Each lane carries 4.6 MiB. All nodes are killed, so the state is left only on the disks."""
    shape, x = (f"f32[lane={lanes}]", noise(240 * FRAME, lanes)) if lanes else ("f32", noise(240 * FRAME, 1)[:, 0])
    program = load(bed, f'frame = {FRAME}\n[inputs]\nx = "{shape}"\n{LOOP}\n[outputs]\nout = "out"\n')
    cluster, half = bed.start(3, disk="1GiB"), 140 * FRAME
    cluster.submit(program, tune=False)
    reader = Reader(cluster, expected=program.run(x=x)["out"])
    cluster.feed("x", x[:half])
    require(eventually(lambda: cluster.status()["run"]["floor"] > DELAY, 120), "a snapshot of a full delay")

    for name in bed.names:
        bed.processes[name].kill()
        bed.processes[name].wait()
    bed.supervise()
    Call(cluster.feed, "x", x[half:], close=True)
    assert reader.call.ends_within(120), f"output stopped at {reader.tokens} of {len(x)}"
    assert reader.tokens == len(x) and reader.is_exact
