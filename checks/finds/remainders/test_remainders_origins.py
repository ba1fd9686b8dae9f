"""Samples that a gateway misplaces, and flags as real, because its `--origin` is missing or wrong."""

import pytest
from gateway_kit import Array, Plain, audit, await_flags, start, start_or_refusal, stop, to

ORIGIN = 640


def assert_in_place(bed, telescope, *gateways):
    await_flags(bed, telescope, 2 * telescope.rate)
    stop(*gateways)
    is_wrong = audit(bed, telescope)[1]
    assert not is_wrong.any(), f"{is_wrong.sum()} of {len(is_wrong)} positions are wrong, and flagged as real"


def one_gateway(bed, *options):
    telescope = Plain(origin=ORIGIN).submit(bed)
    if gateway := start_or_refusal(bed, "only", telescope, *options)[0]:
        Array(bed, telescope, to(gateway))
        assert_in_place(bed, telescope, gateway)
    return gateway


@pytest.mark.open_bug("A81")
def test_a_first_gateway_that_lacks_its_origin_misplaces_nothing(bed):
    one_gateway(bed)


def test_control_with_the_origin(bed):
    assert one_gateway(bed, f"--origin={ORIGIN}")


def two_gateways(bed, origin):
    """All the senders share one counter."""
    telescope = Plain(origin=ORIGIN).submit(bed)
    first = start(bed, "first", telescope, "--slice=antenna=0..2", f"--origin={ORIGIN}")
    if second := start_or_refusal(bed, "second", telescope, "--slice=antenna=2..4", f"--origin={origin}")[0]:
        Array(bed, telescope, lambda _, lane: [first if lane < 2 else second])
        assert_in_place(bed, telescope, first, second)
    return second


@pytest.mark.open_bug("A81")
def test_a_gateway_that_states_another_origin_misplaces_nothing(bed):
    two_gateways(bed, 64)


def test_control_with_equal_origins(bed):
    assert two_gateways(bed, ORIGIN)
