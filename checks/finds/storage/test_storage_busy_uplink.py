"""A plain `feed` fills its machine's link, and that alone has the rule of two hosts waived.

Three hosts have two nodes each. All are healthy, in reach and nearly empty. The only fault is the loss of the source's machine.
These tests need root, for network namespaces.
"""

import numpy as np
import pytest
from durability_kit import kill
from storage_kit import program, samples, start_behind_an_uplink
from testbed import Reader, eventually, require

LANES = 256
MIB = 1024
"""Tokens in a MiB."""


def begin_feed(bed, link, frame_mib, file_mib, *options):
    on_a = start_behind_an_uplink(bed, link, "--memory", "512MiB", "--disk", "1GiB")
    tokens, path = samples(file_mib * MIB, LANES), bed._data / "x.npy"
    np.save(path, tokens)
    bed.cluster.submit(program(frame_mib * MIB, LANES))
    bed.spawn("feed", on_a + bed.command("feed", "x", "--from", path, "--host", "a", *options))
    return tokens, path


def lose_the_host_after_a_feed(bed, link):
    tokens, _ = begin_feed(bed, link, 16, 96)
    require(bed.processes["feed"].wait(90) == 0, "the feed to succeed")
    kill(bed, "a0", "a1", wipe=True)
    reader = Reader(bed.cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 20) and reader.is_exact, (
        f"`feed` returned for {len(tokens)} tokens, but output stops at {reader.tokens}: {bed.cluster.status()['waiting_for']}"
    )


@pytest.mark.open_bug("B45")
def test_a_file_that_was_fed_survives_the_loss_of_one_host(bed):
    lose_the_host_after_a_feed(bed, "100mbit")


def test_control_it_survives_if_the_link_is_not_full(bed):
    lose_the_host_after_a_feed(bed, None)


def lose_the_host_during_a_feed(bed, *options):
    tokens, path = begin_feed(bed, "100mbit", 1, 128, *options)
    require(
        eventually(lambda: bed.cluster.status()["run"]["ingested"] >= 40 * MIB, 40),
        "40 MiB to be acknowledged",
    )
    kill(bed, "feed")
    kill(bed, "a0", "a1", wipe=True)
    bed.spawn("second-feed", bed.command("feed", "x", "--from", path, "--host", "b"))
    reader = Reader(bed.cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 30) and reader.is_exact, (
        f"the same feed does not go on at another machine: {bed.cluster.status()['waiting_for']}"
    )


@pytest.mark.open_bug("B45")
def test_a_feed_goes_on_elsewhere_after_the_loss_of_its_machine(bed):
    lose_the_host_during_a_feed(bed)


def test_control_it_goes_on_if_its_rate_left_the_link_idle(bed):
    lose_the_host_during_a_feed(bed, "--rate", "5MB/s")
