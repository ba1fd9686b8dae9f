"""A timestamp's wrap is not guessed, whether the senders are live or a playback."""

import datetime
import time

from gateway_kit import Array, Plain, audit, await_flags, start, stop, to
from testbed import eventually, require


def counter(step, start, origin=1 << 39):
    """Timestamps of flavour 64-40. A large step stands for a fast counter: at 1,712 MHz, 40 bits wrap in 642 s."""
    options = ("--timestamp-step", step, "--origin", origin)
    return Plain(bits=40, step=step, origin=origin, options=options, start=start)


def assert_in_place(bed, telescope, gateway, position):
    await_flags(bed, telescope, position, 60)
    time.sleep(2)
    require(stop(gateway)["real_samples"] > 0, "samples to be stored")
    is_wrong = audit(bed, telescope)[1]
    assert not is_wrong.any(), (
        f"{is_wrong.sum()} positions from {is_wrong.argmax()} on are wrong, and flagged as real"
    )


def early_start(bed, seconds):
    """The digitisers run already, and the origin lies so many seconds ahead. A wrap takes 41 s."""
    telescope = counter(1 << 19, "unknown").submit(bed)
    gateway = start(bed, "gateway", telescope)
    Array(bed, telescope, to(gateway), first=-seconds * telescope.rate)
    assert_in_place(bed, telescope, gateway, telescope.rate)


def refused(bed, telescope, seconds):
    """Returns senders that began at that second of the stream, once a gateway has refused them."""
    gateway = start(bed, "refusing", telescope)
    array = Array(bed, telescope, to(gateway), first=seconds * telescope.rate)
    require(eventually(lambda: gateway.counts.get("packets", 0) > 1600, 30), "8 s of packets to be heard")
    counts = stop(gateway)
    assert counts["real_samples"] == 0 and counts["salvaged"] == counts["misfit"] > 1600
    assert "--origin-time" in counts["last_misfit"] and "--playback" in counts["last_misfit"]
    return array


def test_live_senders_without_a_start_are_refused_until_their_time_is_given(bed):
    telescope = counter(1 << 19, "unknown").submit(bed)
    array = refused(bed, telescope, -6)
    began = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=array.sent / telescope.rate + 9)
    array.send_to(gateway := start(bed, "gateway", telescope, "--origin-time", began.strftime("%FT%TZ")))
    assert_in_place(bed, telescope, gateway, array.sent + telescope.rate)


def test_a_playback_that_skips_its_beginning_is_refused_until_it_is_declared(bed):
    telescope = counter(1 << 17, "unknown").submit(bed)
    array = refused(bed, telescope, 4)
    array.send_to(gateway := start(bed, "gateway", telescope, "--playback"))
    assert_in_place(bed, telescope, gateway, array.sent + telescope.rate)


def test_control_an_origin_that_lies_just_ahead_without_a_start(bed):
    early_start(bed, 1)


def playback(bed, age):
    """A recording that began so many seconds ago is played from its sample 0. A wrap takes 41 s."""
    began = datetime.datetime.now(datetime.UTC) - datetime.timedelta(seconds=age)
    telescope = counter(1 << 19, began.strftime("%FT%TZ")).submit(bed)
    gateway = start(bed, "gateway", telescope)
    Array(bed, telescope, to(gateway))
    assert_in_place(bed, telescope, gateway, telescope.rate)


def test_a_recent_recording_is_played_into_its_place(bed):
    playback(bed, 30)


def test_control_an_old_recording_is_played_into_its_place(bed):
    playback(bed, 3600)


def rehearsal(bed, seconds):
    """The senders begin at sample 0 now, although `start` lies so many seconds ahead. A wrap takes 41 s."""
    planned = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds)
    telescope = counter(1 << 19, planned.strftime("%FT%TZ"), 1001 << 39).submit(bed)
    Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    require(eventually(lambda: gateway.counts.get("packets", 0) > 600, 30), "packets to be heard")
    counts = stop(gateway)
    assert counts["real_samples"] > 0, f"nothing is stored, and {counts['late']} packets count as late"


def test_a_start_in_the_future_keeps_no_samples_out(bed):
    rehearsal(bed, 3600)


def test_control_a_start_of_now_keeps_no_samples_out(bed):
    rehearsal(bed, 0)


def resume(bed, step):
    """Senders, gateway and controller stop, and the senders later go on where they were."""
    telescope = counter(step, "unknown").submit(bed)
    first, end = start(bed, "first", telescope), 4 * telescope.rate
    Array(bed, telescope, lambda position, _: [first] * (position < end))
    await_flags(bed, telescope, end)
    stop(first)
    time.sleep(11)
    bed.processes["controller"].terminate()
    bed.processes["controller"].wait()
    bed.spawn("controller", *bed._commands["controller"])
    require(eventually(lambda: bed.nodes_that_are("up") == bed.names, 30), "the controller to be back")
    second = start(bed, "second", telescope)
    Array(bed, telescope, to(second), first=end)
    assert_in_place(bed, telescope, second, end + telescope.rate)


def test_a_playback_goes_on_in_its_place_after_a_pause_of_over_half_a_wrap(bed):
    resume(bed, 1 << 20)


def test_control_a_playback_goes_on_after_a_small_part_of_a_wrap(bed):
    resume(bed, 1 << 14)


def test_a_playback_goes_on_in_its_place_although_the_array_clock_has_run_on(bed):
    """A wrap takes 20 s."""
    telescope = counter(1 << 20, "unknown").submit(bed)
    gateway, end = start(bed, "gateway", telescope), 2 * telescope.rate
    Array(bed, telescope, lambda position, _: [gateway] * (position < end))
    await_flags(bed, telescope, end)
    time.sleep(11)
    Array(bed, telescope, to(gateway), first=end)
    assert_in_place(bed, telescope, gateway, end + telescope.rate)
