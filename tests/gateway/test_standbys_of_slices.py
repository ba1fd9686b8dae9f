"""A standby's work does not depend on the input's other slices."""

from gateway_kit import Array, FEngines, audit, await_flags, start
from testbed import eventually, require


def deafness(bed, slices, slice_of):
    telescope = FEngines().submit(bed)
    active, other, standby = (
        start(bed, f"gateway{n}", telescope, "--slice", slices[n % 2]) for n in range(3)
    )
    hearers = [[active, standby], [other]]
    Array(bed, telescope, lambda _, lane: hearers[slice_of(*lane)])
    await_flags(bed, telescope, telescope.rate)
    require(standby.roles == ["standby"], "no takeover yet")
    hearers[0] = [standby]
    assert eventually(lambda: "active" in standby.roles, 8), (
        "the active gateway has heard nothing for 8 s, and is still active"
    )


def test_a_standby_of_a_slice_of_channels_takes_over_from_a_deaf_gateway(bed):
    deafness(bed, ["channel=0..16", "channel=16..32"], lambda antenna, group: group)


def test_control_a_standby_of_a_slice_of_antennas_takes_over_from_a_deaf_gateway(bed):
    deafness(bed, ["antenna=0..2", "antenna=2..4"], lambda antenna, group: antenna // 2)


def pooling(bed, ids):
    """The active gateway still has `ids`, from before antenna 3 got a new engine. Only the standby hears antenna 1."""
    telescope = FEngines().submit(bed)
    active = start(bed, "active", telescope, "--slice=antenna=0..2", f"--antenna-ids={ids}")
    other = start(bed, "other", telescope, "--slice=antenna=2..4", "--antenna-ids=0,1,2,3")
    standby = start(bed, "standby", telescope, "--slice=antenna=0..2", "--antenna-ids=0,1,2,3")
    Array(bed, telescope, lambda _, lane: [[active, standby], [standby], [other], [other]][lane[0]])
    await_flags(bed, telescope, 4 * telescope.rate)
    shares = audit(bed, telescope, telescope.rate, 4 * telescope.rate)[0].mean(axis=(0, 2))
    assert shares[1] > 0.5, (
        f"shares of real samples: {shares}; the standby has salvaged {standby.counts['salvaged_samples']}"
    )


def test_gateways_pool_although_another_slice_has_a_new_id(bed):
    pooling(bed, "0,1,2,9")


def test_control_gateways_with_the_same_ids_pool(bed):
    pooling(bed, "0,1,2,3")
