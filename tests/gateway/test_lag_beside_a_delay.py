"""Clocks lag by a second, and the rest of the array is then delayed by as much for a while."""

import pytest
from gateway_kit import Array, Plain, audit, await_flags, spead, start, stop, to

SECOND = Plain.rate


class LaggingAndDelayed(Plain):
    wrong = 1

    def heap_of(self, taken, timestamp, lane):
        payload = self.sky(taken, taken + self.heap)[:, lane].tobytes()
        return spead(taken // self.heap + 1, {0x1600: timestamp, 0x3101: lane}, payload)

    def packets(self, position, lane):
        if position < SECOND:
            return super().packets(position, lane)
        if lane < self.wrong:
            return [self.heap_of(position, position - SECOND, lane)] * (position >= 2 * SECOND)
        # The path holds a second's packets from 4 s on, and lets them go at 7 s.
        taken = [position] if not 4 * SECOND <= position <= 7 * SECOND else [position - SECOND]
        if position == 7 * SECOND:
            taken = range(6 * SECOND, position + 1, self.heap)
        return [self.heap_of(it, it, lane) for it in taken if not 4 * SECOND <= position < 5 * SECOND]


@pytest.mark.parametrize("wrong", [1, 2])
def test_lagging_clocks_are_not_believed_even_if_they_are_half_of_all(bed, wrong):
    telescope = LaggingAndDelayed(wrong=wrong).submit(bed)
    Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    await_flags(bed, telescope, 9 * SECOND)
    assert stop(gateway)["late"] >= 5 * SECOND // telescope.heap
    flags, is_wrong = audit(bed, telescope, end=9 * SECOND)
    assert flags[: SECOND // telescope.stretch].any() and not is_wrong.any()
