"""The check on which the gateway's tests rely fails when it should."""

import struct

import numpy as np
import pytest
from edge_tools import heap, voltages
from salvage import ANTENNA, ANTENNA_COUNT, POSITION, SKIPPED_BYTES, Sent, assert_conserved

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


def write_salvage(folder, runs):
    """Of the file's headers, only those that the audit reads are filled in."""
    records = [bytes(24)]
    for run in runs:
        items = {POSITION: run.position, SKIPPED_BYTES: 0, ANTENNA_COUNT: 1, ANTENNA: run.antenna}
        packet = bytes(42) + heap(1, items, run.samples.tobytes())
        records.append(struct.pack("<4I", 0, 0, len(packet), len(packet)) + packet)
    (folder / "salvage-antennas.pcap").write_bytes(b"".join(records))


@pytest.mark.parametrize(
    ("runs", "complaint"),
    [
        ([SENT._replace(position=1)], "neither stored nor salvaged"),
        ([SENT._replace(antenna=1)], "neither stored nor salvaged"),
        ([SENT._replace(samples=SENT.samples[:127])], "neither stored nor salvaged"),
        ([SENT, SENT._replace(position=64)], "never sent"),
    ],
)
def test_the_audit_notices_salvage_that_is_misplaced_or_short(tmp_path, runs, complaint):
    write_salvage(tmp_path, [SENT])
    assert_conserved([SENT], 0 * SAMPLES, 0 * REAL, tmp_path)
    write_salvage(tmp_path, runs)
    with pytest.raises(AssertionError, match=complaint):
        assert_conserved([SENT], 0 * SAMPLES, 0 * REAL, tmp_path)
