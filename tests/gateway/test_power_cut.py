"""A gateway goes on after a power cut with no person, and gives other bytes to no token that may have been read."""

import numpy as np
import pytest
from durability_kit import kill, reboot, restart
from edge_tools import mark
from gateway_kit import Array, Plain, acknowledged, audit, await_flags, start, stop, to


@pytest.mark.parametrize("fixed_tables", [False, True], ids=["lead", "fixed"])
def test_only_the_outage_is_withheld(bed, fixed_tables):
    telescope = Plain().submit(bed, 3, keep=600, fixed_tables=fixed_tables)
    array = Array(bed, telescope, to(start(bed, "first", telescope)))
    await_flags(bed, telescope, 10 * telescope.frame)
    known = acknowledged(bed, "antennas")
    kill(bed, "first", "controller", *bed.names)
    restart(bed, "controller")
    reboot(bed, *bed.names)

    second = start(bed, "second", telescope, "--wait", "0.5")
    array.send_to(second)
    back = array.sent
    await_flags(bed, telescope, back + 2 * telescope.rate)
    stop(second)
    lost = [it for loss in mark(bed, "losses") for it in loss["input"] if it["input"] == "antennas"]
    assert len(lost) == 1 and lost[0]["tokens"][0][0] >= known
    assert lost[0]["tokens"][-1][1] <= back + 1.5 * telescope.rate
    flags, is_wrong = audit(bed, telescope)
    assert not is_wrong.any() and np.any(flags[lost[0]["tokens"][-1][1] // telescope.stretch :])
