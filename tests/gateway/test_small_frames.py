"""A gateway stays within its `--buffer`, however small its frames."""

import signal
from pathlib import Path

from gateway_kit import Array, Plain, start, to
from testbed import eventually, require


def full_buffer(bed, frame):
    """One antenna, as in the example of layouts.md. The nodes are paused until the buffer is full."""
    telescope = Plain(antennas=1, frame=frame, heap=16384, rate=8_192_000).submit(bed)
    gateway = start(bed, "gateway", telescope, "--buffer=128MiB", "--salvage-limit=50MB")
    bed.signal(bed.names, signal.SIGSTOP)
    Array(bed, telescope, to(gateway))
    require(eventually(lambda: gateway.counts.get("overflowed"), 40), "the buffer to fill")
    peak = int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    assert peak <= 128 + 64 + 48, (
        f"it took {peak} MiB: 128 are for the buffer, 64 for queues, and 48 are ample for the rest"
    )


def test_a_gateway_with_small_frames_stays_within_its_buffer(bed):
    full_buffer(bed, 512)


def test_control_a_gateway_with_large_frames_stays_within_its_buffer(bed):
    full_buffer(bed, 16384)
