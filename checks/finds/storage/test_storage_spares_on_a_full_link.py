"""A source whose own link is full takes its workers for late, and sends further copies over that same link.

Five hosts have one node each, and nothing fails. These tests need root, for network namespaces.
"""

import json
import subprocess
import time

import numpy as np
import pytest
from storage_kit import program, samples, start_behind_an_uplink
from testbed import require

LANES, FILE_MIB = 256, 160
MIB = 1024
"""Tokens in a MiB."""


def feed_over_a_link(bed, frame, *options):
    on_a = start_behind_an_uplink(
        bed, "100mbit", "--memory", "512MiB", "--disk", "1GiB", names="a0 b0 c0 d0 e0"
    )
    tokens, path = samples(FILE_MIB * MIB, LANES), bed._data / "x.npy"
    np.save(path, tokens)
    bed.cluster.submit(program(frame, LANES))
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


@pytest.mark.open_bug("F37")
def test_a_block_crosses_a_full_link_once(bed):
    feed_over_a_link(bed, MIB // 4)


@pytest.mark.open_bug("F37")
def test_a_large_block_crosses_once_at_three_quarters_of_the_links_rate(bed):
    feed_over_a_link(bed, 16 * MIB, "--rate", "9MB/s")


def test_control_a_small_block_crosses_once_at_that_rate(bed):
    feed_over_a_link(bed, MIB // 4, "--rate", "9MB/s")
