"""The check on which the gateway's tests rely fails when it should."""

import numpy as np
import pytest
from edge_tools import voltages
from salvage import Sent, assert_conserved

SAMPLES, REAL = voltages(128, antennas=1), np.ones((2, 1), np.uint8)
SENT = Sent(0, 0, SAMPLES[:, 0])


@pytest.mark.parametrize(
    ("sent", "samples", "flags", "complaint"),
    [
        (SENT, -SAMPLES, REAL, "wrong samples"),
        (SENT._replace(is_right=False), SAMPLES, REAL, "wrong samples"),
        (SENT._replace(samples=SAMPLES[:127, 0]), SAMPLES, REAL, "1 wrong samples"),
        (SENT, SAMPLES, 0 * REAL, "are not zeros"),
        (SENT, 0 * SAMPLES, 0 * REAL, "neither stored nor salvaged"),
        (SENT, SAMPLES[:64], REAL[:1], "neither stored nor salvaged"),
    ],
)
def test_the_audit_notices_wrong_and_lost_samples(tmp_path, sent, samples, flags, complaint):
    assert_conserved([SENT], SAMPLES, REAL, tmp_path)
    with pytest.raises(AssertionError, match=complaint):
        assert_conserved([sent], samples, flags, tmp_path)
