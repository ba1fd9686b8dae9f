"""A standby does not take the packets of a clock that has slipped back a little for repeats."""

from gateway_kit import Array, Plain, await_flags, spead, start, stop

SLIP, SINCE = 5 * Plain.heap, 2 * Plain.rate


class Slipping(Plain):
    def packets(self, position, lane):
        timestamp = position - SLIP * (lane == 0 and position >= SINCE)
        payload = self.sky(position, position + self.heap)[:, lane].tobytes()
        return [spead(position // self.heap + 1, {0x1600: timestamp, 0x3101: lane}, payload)]


def test_a_standby_salvages_what_only_it_hears_of_a_clock_that_slips_by_less_than_the_wait(bed):
    telescope = Slipping().submit(bed)
    active, standby = start(bed, "active", telescope), start(bed, "standby", telescope)
    Array(bed, telescope, lambda position, lane: [standby] + [active] * (lane > 0 or position < SINCE))
    await_flags(bed, telescope, 2 * SINCE)
    counts = stop(standby)
    assert counts["repeated"] == 0 and counts["salvaged_samples"] >= SLIP
