"""Real samples that are all zeros, whose gateway and leader are killed before their flags are sent."""

import numpy as np
import pytest
from gateway_kit import Array, Plain, audit, await_flags, start, to


def restarts(bed, value):
    """Antenna 1 sends only `value`. It sends between the others, so it has arrived wherever they all have."""
    telescope = Plain(rate=1_024_000, frame=4096, heap=4096).submit(bed)
    telescope.loop[:, 1] = value
    array = Array(bed, telescope, to(gateway := start(bed, "gateway0", telescope)))
    for number in range(1, 7):
        await_flags(bed, telescope, array.sent + telescope.rate // 2)
        gateway.process.kill()
        controller = bed.processes["controller"]
        controller.kill()
        controller.wait()
        bed.spawn("controller", controller.args)
        array.send_to()
        array.send_to(gateway := start(bed, f"gateway{number}", telescope))
    await_flags(bed, telescope, array.sent)
    array.send_to()
    flags, is_wrong = audit(bed, telescope)
    assert not is_wrong.any()
    unflagged = np.flatnonzero(flags[:, [0, 2, 3]].all(axis=1) & (flags[:, 1] == 0))
    assert not len(unflagged), f"{len(unflagged)} stretches of antenna 1 arrived, but are flagged as missing"


@pytest.mark.open_bug("A89", shows=r"\d+ stretches of antenna 1 arrived", timing=True)
def test_real_zeros_keep_their_flags_when_a_lone_gateway_is_killed_with_the_leader(bed):
    restarts(bed, 0)


def test_control_other_samples_keep_their_flags_when_a_lone_gateway_is_killed_with_the_leader(bed):
    restarts(bed, 1)
