"""A source whose own link is full must not take its workers for late, and send further copies over it.

Five hosts have one node each, and nothing fails. These tests need root, for network namespaces.
"""

import json
import subprocess
import time

import numpy as np
import pytest
from durability_kit import copying_i32, unpackable
from testbed import require
from uplink_kit import own_network, start_behind_an_uplink

LANES, FILE_MIB = 256, 160
MIB = 1024
"""Tokens in a MiB."""


@pytest.fixture(autouse=True)
def network():
    with own_network():
        yield


def feed_over_a_link(bed, frame, *options):
    on_a = start_behind_an_uplink(
        bed, "100mbit", "--memory", "512MiB", "--disk", "1GiB", names="a0 b0 c0 d0 e0"
    )
    tokens, path = unpackable(FILE_MIB * MIB, LANES), bed._data / "x.npy"
    np.save(path, tokens)
    bed.cluster.submit(copying_i32(frame, LANES))
    began = time.monotonic()
    bed.spawn("feed", on_a + bed.command("feed", "x", "--from", path, "--host", "a", *options))
    require(bed.processes["feed"].wait(90) == 0, "the feed to succeed")
    rate = tokens.nbytes / (time.monotonic() - began) / 1e6
    (link,) = json.loads(
        subprocess.run("ip -s -j link show wire".split(), capture_output=True, check=True).stdout
    )
    crossings = link["stats64"]["rx"]["bytes"] / tokens.nbytes
    assert crossings < 1.2, (
        f"each byte crossed the link {crossings:.2f} times, so the feed got {rate:.1f} MB/s of its 12"
    )


@pytest.mark.timed(anywhere=True)
def test_privileged_a_block_crosses_a_full_link_once(bed):
    feed_over_a_link(bed, MIB // 4)


@pytest.mark.open_bug("F66", shows=r"each byte crossed the link 1\.[2-5]", timing=True)
@pytest.mark.timed(anywhere=True)
def test_privileged_a_large_block_crosses_once_at_three_quarters_of_the_links_rate(bed):
    feed_over_a_link(bed, 16 * MIB, "--rate", "9MB/s")
