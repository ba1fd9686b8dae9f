"""A client's links are slow but lose nothing, so that one block or one answer of 16 MiB takes several seconds.

That may delay it, but it must get through (promise 4: "a slow or lossy link").
"""

import pytest

import retune
from slow_link import slow_down_clients
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES = 65_536, 64


def start(bed, **rates):
    slow_down_clients(bed, **rates)
    bed.start(3, memory="512MiB")
    bed.cluster.submit(bed.copying(FRAME, LANES))
    samples = noise(FRAME, LANES)
    return samples, Call(bed.cluster.feed, "x", samples, close=True)


def check_reader(bed, bytes_a_second):
    samples, feed = start(bed, outwards=bytes_a_second)
    require(feed.ends_within(10) and not feed.error, "the frame to be acknowledged")
    reader = Reader(bed.cluster, expected=samples)
    reader.call.ends_within(40)
    assert reader.tokens == FRAME and reader.is_exact, (
        f"the link could have carried the output in {samples.nbytes / bytes_a_second:.0f} s, but {reader.tokens} tokens have come "
        f"in 40 s; waiting for {bed.waiting_for()}"
    )


def check_source(bed, bytes_a_second):
    samples, feed = start(bed, inwards=bytes_a_second)
    assert feed.ends_within(45) and not feed.error, (
        f"the links could have carried both copies in {samples.nbytes / bytes_a_second:.0f} s, but nothing is acknowledged after 45 s"
    )


@pytest.mark.open_bug("C8", timing=True)
def test_a_reader_on_a_slow_link_gets_its_output(bed):
    check_reader(bed, 2.5e6)


@pytest.mark.open_bug("C8", timing=True)
def test_a_source_on_a_slow_link_is_acknowledged(bed):
    check_source(bed, 1.5e6)


def test_control_a_reader_whose_answer_takes_under_four_seconds(bed):
    check_reader(bed, 8e6)


def test_control_a_source_whose_block_takes_under_four_seconds(bed):
    check_source(bed, 8e6)


def check_readers_with_credentials(bed, readers):
    """Each answer takes 2.4 s, and is just larger than the sixteenth of a node's memory that readers share."""
    slow_down_clients(bed, outwards=7e6)
    bed.start(2, credentials=True)
    subscriptions, samples = [f"reader{index}" for index in range(readers)], noise(4 * FRAME, LANES)
    bed.cluster.submit(bed.copying(FRAME, LANES), subscriptions=subscriptions)
    bed.cluster.feed("x", samples, close=True)
    readers = [Reader(retune.Cluster(bed.folder / "read.toml"), subscription=name) for name in subscriptions]
    assert eventually(lambda: all(reader.tokens == len(samples) for reader in readers), 45), (
        f"one after the other they would need 20 s at most, but after 45 s they have {[reader.tokens // FRAME for reader in readers]} of 4 frames"
    )


@pytest.mark.open_bug("C8", timing=True)
def test_two_readers_do_not_cut_each_other_off_for_ever(bed):
    check_readers_with_credentials(bed, readers=2)


def test_control_one_such_reader_alone(bed):
    check_readers_with_credentials(bed, readers=1)
