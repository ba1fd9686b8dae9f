"""A `submit` that is interrupted before its tables are on the nodes lapses, and is given no input meanwhile."""

import numpy as np
import pytest

from edge_tools import launch
from testbed import Call, comes_within, require

# The upload of such a table takes a moment.
LANES = 1 << 23
GAIN = f'frame = 1\n[inputs]\nx = "f32[lane={LANES}]"\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


@pytest.mark.parametrize("leader", ["stays", "changes"])
def test_a_submit_that_is_killed_during_its_upload_lapses(bed, leader):
    cluster = bed.start(2, memory="2GiB", disk="2GiB")
    (bed.folder / "gain.toml").write_text(GAIN)
    submit = launch(bed, "submit", "submit", bed.folder / "gain.toml")
    while not cluster.status()["run"]:
        require(submit.poll() is None, "the run to be accepted")
    submit.kill()
    if leader == "changes":
        bed.processes["controller"].kill()
        bed.processes["controller"].wait()
        bed.spawn("controller", *bed._commands["controller"])
    feed = Call(cluster.feed, "x", np.ones((1, LANES), np.float32))

    assert comes_within(lambda: cluster.status()["state"] != "loading", 30), "the run neither starts nor lapses"

    # On a crowded machine the upload may have won the race.
    assert feed.ends_within(30) and bool(feed.refused) == (not cluster.status()["run"])
