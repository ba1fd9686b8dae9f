"""One node of four has a disk that takes no more writes, and then a table is replaced.

The other three have the new version, the input and the snapshot, so output must go on (promise 4).
"""

import numpy as np
import pytest

import retune
from testbed import Reader, Shim, eventually, noise, require

FRAME, FRAMES_A_SECOND = 4096, 10


def program(bed, last_stage):
    path = bed.folder / "program.toml"
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "f32[lane=64]"\n[stages.gain]\nfrom = "x"\n'
        f'[stages.last]\nfrom = "gain"\n{last_stage}\n[outputs]\nout = "last"\n'
    )
    return retune.Program.load(path)


def start_with_one_frail_disk(bed):
    """Only n0 gets the shim."""
    broken = bed.folder / "broken"
    shim, spawn = Shim(bed.folder, "failing_syncs", FAIL_WHILE=broken), bed.spawn
    bed.spawn = lambda name, command, _=None: spawn(name, command, shim if name == "n0" else None)
    bed.start(4)
    return broken, shim


def check(bed, last_stage, breaks_disk, sets_table, **options):
    broken, shim = start_with_one_frail_disk(bed)
    bed.cluster.submit(program(bed, last_stage), lead=1.0, layout="corner-turn", **options)
    require("over 4 nodes" in bed.cluster.status()["run"]["plans"][0]["summary"], "a plan that uses every node")
    bed.keep_feeding(noise(FRAME, 64), FRAMES_A_SECOND)
    reader = Reader(bed.cluster)
    require(eventually(lambda: reader.tokens > 10 * FRAME, 10), "output to flow")
    if breaks_disk:
        broken.touch()
        require(eventually(shim.hits, 10), "a sync to fail")
    position = bed.cluster.set_table("gain.gains", np.full(64, 2, np.float32)) if sets_table else reader.tokens
    # Fifteen seconds of input beyond the update, and thirty seconds to deliver them.
    wanted = position + 15 * FRAMES_A_SECOND * FRAME
    assert eventually(lambda: reader.tokens >= wanted, 32), (
        f"{(reader.tokens - position) // FRAME} frames have come out in the 30 s since the update, of about 300 that went in; "
        f"waiting for {bed.cluster.status()['waiting_for'][:2]}"
    )


STATE = 'kind = "accumulate"'
NO_STATE = 'kind = "scale"\nby = 1.0'


@pytest.mark.open_bug("B2")
def test_output_with_state_goes_on(bed):
    check(bed, STATE, breaks_disk=True, sets_table=True)


@pytest.mark.open_bug("B2")
def test_output_without_state_goes_on_under_a_plan_of_teams(bed):
    check(bed, NO_STATE, breaks_disk=True, sets_table=True, tune=False)


@pytest.mark.parametrize("breaks_disk, sets_table", [(True, False), (False, True)])
def test_control_either_alone_does_no_harm(bed, breaks_disk, sets_table):
    check(bed, STATE, breaks_disk, sets_table)
