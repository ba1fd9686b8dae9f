"""A gateway with `--close` beside a slice that has been closed further on in the stream."""

import time

import numpy as np
import pytest
from gateway_kit import Array, Plain, await_flags, start
from testbed import Reader, eventually, require


def beside_a_file(bed, closes, has_break):
    """A file has 8 s of antenna 0. The other antennas begin 2 s late, or have a break of 2 s. Nobody says stop."""
    telescope = Plain().submit(bed)
    rate, path = telescope.rate, bed.folder / "part.npy"
    np.save(path, telescope.sky(0, 8 * rate)[:, :1])
    reader = Reader(bed.cluster, "samples")
    done = bed.run("feed", "antennas", "--slice=antenna=0..1", "--from", path, *["--close"] * closes)
    require(done.returncode == 0, "the feed")
    gateway = start(bed, "gateway", telescope, "--close", "--slice=antenna=1..4")
    time.sleep(0 if has_break else 2)
    Array(bed, telescope, lambda at, lane: [gateway] * (lane > 0 and not (has_break and 3 <= at / rate < 5)))
    if has_break:
        await_flags(bed, telescope, rate)
    eventually(lambda: reader.tokens >= 8 * rate or reader.call.ends_within(0), 40)
    assert reader.tokens >= 8 * rate, (
        f"the stream got to {reader.tokens} of {8 * rate}, and the gateway's status is {gateway.process.poll()}"
    )


@pytest.mark.parametrize("has_break", [False, True])
def test_a_silence_does_not_end_a_stream_before_the_end_of_a_closed_slice(bed, has_break):
    beside_a_file(bed, True, has_break)


@pytest.mark.parametrize("has_break", [False, True])
def test_control_a_silence_beside_an_open_slice(bed, has_break):
    beside_a_file(bed, False, has_break)
