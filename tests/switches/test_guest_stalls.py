"""A guest joins a host that has next to nothing to compute. It fills 40% of five nodes. Needs six free cores."""

import pytest

from clocked import Stream, grinding, start_on_own_cores
from testbed import Call

PERIOD = 0.8


def host_and_guest(bed, seconds, stage):
    """Returns the host's stream, and the change that adds the guest."""
    cluster = start_on_own_cores(bed, 5)
    guest = grinding(bed, seconds, stage=stage)

    def join():
        cluster.add(guest, "guest")
        Call(list, cluster.read("guest.out"))

    return Stream(bed, grinding(bed, 0), PERIOD, layout="dealt"), join


@pytest.mark.parametrize("stage", ["grind", "search"], ids=["known cost", "unknown cost"])
@pytest.mark.timed(cores=6)
def test_adding_a_guest_does_not_stall_the_host(bed, stage):
    """A frame of the guest takes one core 1.6 s."""
    stream, join = host_and_guest(bed, 1.6, stage)
    stream.through(join)


@pytest.mark.timed(cores=6)
def test_control_a_light_guest_is_added(bed):
    stream, join = host_and_guest(bed, 0.1, "grind")
    stream.make(join)
