"""A gateway never guesses its origin, and refuses one that anything contradicts."""

import datetime

import numpy as np
import pytest
from gateway_kit import Array, Plain, audit, await_flags, start, start_or_refusal, stop, to
from testbed import eventually, require


def assert_in_place(bed, telescope, array, *gateways):
    await_flags(bed, telescope, array.sent + telescope.rate)
    assert stop(*gateways)["real_samples"] > 0
    assert not audit(bed, telescope)[1].any()


def assert_refused_until_given(bed, telescope):
    array = Array(bed, telescope, to(first := start(bed, "first", telescope)))
    require(eventually(lambda: first.counts.get("packets", 0) > 100, 30), "packets to be heard")
    origin = f"--origin={telescope.origin}"
    assert "keeps that origin" in start_or_refusal(bed, "beside", telescope, origin)[1]
    counts = stop(first)
    assert counts["real_samples"] == 0 and "give --origin" in counts["last_misfit"]
    array.send_to(second := start(bed, "second", telescope, origin))
    assert_in_place(bed, telescope, array, second)


def test_heaps_that_do_not_count_from_0_need_an_origin(bed):
    assert_refused_until_given(bed, Plain(origin=640).submit(bed))


def test_timestamps_that_are_further_on_than_the_start_allows_need_an_origin(bed):
    now = datetime.datetime.now(datetime.UTC).strftime("%FT%TZ")
    assert_refused_until_given(bed, Plain(origin=200 * Plain.rate, start=now).submit(bed))


def test_an_origin_of_whole_heaps_is_not_guessed(bed):
    assert_refused_until_given(bed, Plain(origin=5 * Plain.heap).submit(bed))


def test_a_late_gateway_that_is_given_its_origin_may_have_a_start_that_is_some_seconds_late(bed):
    telescope = Plain(start=datetime.datetime.now(datetime.UTC).strftime("%FT%TZ")).submit(bed)
    gateway = start(bed, "gateway", telescope, "--origin=0")
    assert_in_place(bed, telescope, Array(bed, telescope, to(gateway), first=15 * telescope.rate), gateway)


def test_a_gateway_that_hears_heap_0_needs_no_origin_and_nor_do_its_successors(bed):
    telescope = Plain().submit(bed)
    array = Array(bed, telescope, to(first := start(bed, "first", telescope)))
    assert_in_place(bed, telescope, array, first)
    assert "keeps that origin" in start_or_refusal(bed, "second", telescope, "--origin=640")[1]
    array.send_to(third := start(bed, "third", telescope))
    assert_in_place(bed, telescope, array, third)


def test_heap_0_of_one_antenna_shows_the_origin_to_all_slices(bed):
    telescope = Plain().submit(bed)
    pair = [start(bed, it, telescope, f"--slice=antenna={it}", "--wait=1") for it in ["0..2", "2..4"]]
    array = Array(bed, telescope, lambda position, lane: [pair[lane // 2]] * (position > 0 or lane == 3))
    assert_in_place(bed, telescope, array, *pair)
    assert audit(bed, telescope, telescope.heap, telescope.rate)[0].all()


def test_one_digitiser_that_restarts_from_0_shows_no_origin(bed):
    telescope = Plain(origin=5 * Plain.heap).submit(bed)
    array = Array(bed, telescope, to(gateway := start(bed, "gateway", telescope, "--wait=1")))
    assert eventually(lambda: gateway.counts.get("misfit"), 30)
    array.send(-telescope.origin, 0, [gateway])
    heard = gateway.counts["packets"]
    require(eventually(lambda: gateway.counts["packets"] > heard + 400, 30), "more packets to be heard")
    counts = stop(gateway)
    assert (counts["real_samples"], counts["salvaged"]) == (0, counts["packets"])


@pytest.mark.parametrize(
    "options", [("--origin=64", "--timestamp-step=1"), ("--origin=640", "--timestamp-step=2")]
)
def test_a_slice_that_states_another_origin_or_step_must_say_that_it_is_meant(bed, options):
    telescope = Plain(origin=640).submit(bed)
    start(bed, "first", telescope, "--slice=antenna=0..2", "--origin=640", "--timestamp-step=1")
    assert "--own-senders" in start_or_refusal(bed, "second", telescope, "--slice=antenna=2..4", *options)[1]
    start(bed, "third", telescope, "--slice=antenna=2..4", *options, "--own-senders")


def test_the_samples_of_a_feed_show_no_origin_to_a_killed_gateways_successor(bed):
    telescope, fed = Plain(origin=5 * Plain.heap).submit(bed), 10 * Plain.frame
    np.save(bed.folder / "part.npy", telescope.sky(0, fed))
    require(bed.run("feed", "antennas", "--from", bed.folder / "part.npy").returncode == 0, "the feed")
    array = Array(bed, telescope, to(), first=fed)
    for name in ["first", "second"]:
        array.send_to(gateway := start(bed, name, telescope))
        assert eventually(lambda it=gateway: it.counts.get("misfit"), 30)
        gateway.process.kill()
        gateway.process.wait()
    array.send_to(third := start(bed, "third", telescope, f"--origin={telescope.origin}"))
    assert_in_place(bed, telescope, array, third)


def test_a_slice_whose_only_digitiser_restarts_from_0_shows_no_origin(bed):
    telescope = Plain(origin=5 * Plain.heap).submit(bed)
    pair = [start(bed, it, telescope, f"--slice=antenna={it}") for it in ["0..1", "1..4"]]
    array = Array(bed, telescope, lambda position, lane: [pair[lane > 0]])
    assert eventually(lambda: all(it.counts.get("misfit") for it in pair), 30)
    array.route = lambda position, lane: pair[1:] * (lane > 0)
    restarted = Array(bed, Plain(), lambda position, lane: pair[:1] * (lane == 0))
    require(eventually(lambda: restarted.sent > 2 * telescope.rate, 30), "more packets to be sent")
    assert [stop(it)["real_samples"] for it in pair] == [0, 0]
