"""A gateway and `retune feed` take turns at one slice."""

import time

import numpy as np
import pytest
from gateway_kit import (
    Array,
    PackedVdif,
    Plain,
    acknowledged,
    audit,
    await_flags,
    start,
    start_or_refusal,
    stop,
    to,
)
from testbed import Reader, require


def feed(bed, samples):
    np.save(bed.folder / "part.npy", samples)
    return bed.run("feed", "antennas", "--from", bed.folder / "part.npy")


def must(done):
    require(done.returncode == 0, f"success, not {done.stderr}")


def restart_without_origin(bed, feeds):
    telescope = Plain(origin=640).submit(bed)
    array = Array(bed, telescope, to(first := start(bed, "first", telescope, "--origin=640")))
    await_flags(bed, telescope, telescope.rate)
    stop(first)
    if feeds:
        end = acknowledged(bed, "antennas")
        feed(bed, telescope.sky(end, end + 1024))
    if second := start_or_refusal(bed, "second", telescope)[0]:
        array.send_to(second)
        time.sleep(2)
        stop(second)
    is_wrong = audit(bed, telescope)[1]
    assert not is_wrong.any(), f"{is_wrong.sum()} positions have wrong samples that are flagged as real"


@pytest.mark.open_bug("A63")
def test_a_slice_keeps_its_origin_although_a_file_was_fed_to_it(bed):
    restart_without_origin(bed, feeds=True)


def test_control_a_slice_keeps_its_origin(bed):
    restart_without_origin(bed, feeds=False)


def feed_twice(bed, has_gateway):
    telescope = Plain().submit(bed)
    must(feed(bed, telescope.sky(0, 1024)))
    if has_gateway and (gateway := start_or_refusal(bed, "gateway", telescope)[0]):
        stop(gateway)
    feed(bed, telescope.sky(0, 1024))
    assert acknowledged(bed, "antennas") == 1024, "the file is in the stream twice, without --again"


@pytest.mark.open_bug("A63")
def test_a_file_is_not_fed_twice_although_a_gateway_ran_in_between(bed):
    feed_twice(bed, has_gateway=True)


def test_control_a_file_is_not_fed_twice(bed):
    feed_twice(bed, has_gateway=False)


def follow_a_file(bed, samples):
    telescope = Plain().submit(bed)
    must(feed(bed, telescope.sky(0, samples)))
    if gateway := start_or_refusal(bed, "gateway", telescope)[0]:
        Array(bed, telescope, to(gateway))
        await_flags(bed, telescope, telescope.rate)
        wrong = np.flatnonzero(audit(bed, telescope, 0, telescope.rate)[1])
        assert not len(wrong), f"positions {wrong[0]} to {wrong[-1]} are zeros, and are flagged as real"


@pytest.mark.open_bug("A69")
def test_a_stretch_that_a_file_has_begun_is_not_flagged_as_real_with_zeros_in_it(bed):
    follow_a_file(bed, 1000)


def test_control_a_gateway_follows_a_file_of_whole_stretches(bed):
    follow_a_file(bed, 1024)


def close_by_feed(bed, stops_gateway):
    """The close must come while some flags are on their way, so five runs are tried."""
    telescope = PackedVdif(rate=1_024_000, frame=4096, heap=4096)
    bed.start(2)
    for run in range(5):
        must(bed.run("submit", telescope.write_program(bed)))
        close_one_run(bed, telescope, start(bed, f"gateway{run}", telescope), stops_gateway)
        must(bed.run("stop", "--discard-unread"))


def close_one_run(bed, telescope, gateway, stops_gateway):
    """As layouts.md says for VDIF. The flags are closed too, if nothing else has ended their reader."""
    array = Array(bed, telescope, to(gateway))
    samples, flags = Reader(bed.cluster, "samples"), Reader(bed.cluster, "flags")
    await_flags(bed, telescope, telescope.rate)
    if stops_gateway or bed.run("feed", "antennas", "--close").returncode != 0:
        stop(gateway)
        must(bed.run("feed", "antennas", "--close"))
    if not flags.call.ends_within(3):
        must(bed.run("feed", "arrived", "--close"))
    require(samples.call.ends_within(20) and flags.call.ends_within(20), "the stream to end")
    array.send_to()
    unflagged = samples.tokens // 4 - flags.tokens * telescope.stretch
    assert unflagged == 0, f"the last {unflagged} acknowledged tokens have no flags, for good"


@pytest.mark.open_bug("B60")
def test_closing_a_live_vdif_stream_leaves_no_sample_without_its_flag(bed):
    close_by_feed(bed, stops_gateway=False)


def test_control_closing_a_vdif_stream_after_its_gateway_has_stopped(bed):
    close_by_feed(bed, stops_gateway=True)
