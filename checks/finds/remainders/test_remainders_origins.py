"""Samples that a gateway misplaces, and flags as real, because its `--origin` is missing."""

import pytest
from gateway_kit import Array, Plain, audit, await_flags, start_or_refusal, stop, to

ORIGIN = 5 * Plain.heap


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


@pytest.mark.open_bug("A81", shows=r"\d+ of \d+ positions are wrong")
def test_a_first_gateway_that_lacks_an_origin_of_whole_heaps_misplaces_nothing(bed):
    one_gateway(bed)


def test_control_with_the_origin(bed):
    assert one_gateway(bed, f"--origin={ORIGIN}")
