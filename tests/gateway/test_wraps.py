"""Wraps of the timestamp are counted rightly before the array clock is set."""

import datetime
import time

from gateway_kit import Array, Plain, acknowledged, audit, await_flags, start, stop, to
from testbed import eventually, require


def counter(step, seconds_to_start=0):
    """Timestamps of flavour 64-40. A large step stands for a fast counter: at 1,712 MHz, 40 bits wrap in 642 s."""
    start = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=seconds_to_start + 1)
    options = ("--timestamp-step", step, "--origin", 1 << 39)
    return Plain(bits=40, step=step, origin=1 << 39, options=options, start=start.strftime("%FT%T.%fZ"))


def assert_nothing_wrong(bed, telescope):
    if acknowledged(bed, "arrived") == 0:
        return
    _, is_wrong = audit(bed, telescope)
    assert not is_wrong.any(), (
        f"{is_wrong.sum()} positions have wrong samples that are flagged as real, from {is_wrong.argmax()} on"
    )


def outage(bed, seconds, restarts_controller, **changes):
    """A wrap takes 5.1 s."""
    telescope = counter(1 << 22)
    vars(telescope).update(changes)
    telescope.submit(bed)
    array = Array(bed, telescope, to(first := start(bed, "first", telescope)))
    await_flags(bed, telescope, telescope.rate)
    stop(first)
    time.sleep(seconds)
    if restarts_controller:
        bed.processes["controller"].terminate()
        bed.processes["controller"].wait()
        bed.spawn("controller", *bed._commands["controller"])
        require(eventually(lambda: bed.nodes_that_are("up") == bed.names, 20), "the controller to be back")
    array.send_to(second := start(bed, "second", telescope))
    time.sleep(2)
    assert stop(second)["real_samples"] > 0
    assert_nothing_wrong(bed, telescope)


def test_wraps_are_counted_through_an_outage_of_the_gateway_with_a_new_leader(bed):
    outage(bed, 6, restarts_controller=True)


def test_control_wraps_are_counted_through_an_outage_of_the_gateway_alone(bed):
    outage(bed, 6, restarts_controller=False)


def early_start(bed, seconds):
    """The digitisers run already, and the origin lies so many seconds ahead. A wrap takes 42 s."""
    telescope = counter(1 << 19, seconds).submit(bed)
    gateway = start(bed, "gateway", telescope)
    Array(bed, telescope, to(gateway), first=-seconds * telescope.rate)
    time.sleep(seconds + 3)
    stop(gateway)
    assert_nothing_wrong(bed, telescope)


def test_an_origin_that_lies_a_tenth_of_a_wrap_ahead_is_not_taken_for_a_past_one(bed):
    early_start(bed, 4)


def test_control_an_origin_that_lies_just_ahead(bed):
    early_start(bed, 1)


def test_wraps_are_counted_through_such_an_outage_although_the_start_is_unknown(bed):
    outage(bed, 6, restarts_controller=True, start="unknown")
