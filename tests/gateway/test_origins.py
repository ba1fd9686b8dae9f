"""A missing or wrong `--origin` is refused wherever anything contradicts it."""

import datetime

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


def test_a_start_that_is_some_seconds_late_needs_no_origin(bed):
    telescope = Plain(start=datetime.datetime.now(datetime.UTC).strftime("%FT%TZ")).submit(bed)
    gateway = start(bed, "gateway", telescope)
    assert_in_place(bed, telescope, Array(bed, telescope, to(gateway), first=15 * telescope.rate), gateway)


def test_a_late_gateway_needs_no_origin_and_its_samples_make_the_default_final(bed):
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope)
    assert_in_place(bed, telescope, Array(bed, telescope, to(gateway), first=5 * telescope.rate), gateway)
    assert "keeps that origin" in start_or_refusal(bed, "second", telescope, "--origin=640")[1]


@pytest.mark.parametrize(
    "options", [("--origin=64", "--timestamp-step=1"), ("--origin=640", "--timestamp-step=2")]
)
def test_a_slice_that_states_another_origin_or_step_must_say_that_it_is_meant(bed, options):
    telescope = Plain(origin=640).submit(bed)
    start(bed, "first", telescope, "--slice=antenna=0..2", "--origin=640", "--timestamp-step=1")
    assert "--own-senders" in start_or_refusal(bed, "second", telescope, "--slice=antenna=2..4", *options)[1]
    start(bed, "third", telescope, "--slice=antenna=2..4", *options, "--own-senders")
