"""Wrongly stamped packets that a gateway takes for copies, so that a dump has their neighbours' wrong samples."""

from edge_tools import stored
from gateway_kit import Array, Plain, await_flags, spead, start, stop, to

LOST, MISSTAMPED, SLIP = range(100, 150), range(240, 300), 150
"""Heaps of antenna 0. The misstamped ones name ten places that have arrived, and then the lost ones."""


def clock_steps_back(bed, blanked):
    """So many samples at either end of each heap are zeros."""
    telescope = Plain().submit(bed, keep=60)
    heap, sound = telescope.heap, telescope.packets
    heaps = telescope.loop.reshape(-1, heap, telescope.antennas, 2)
    heaps[:, :blanked] = heaps[:, heap - blanked :] = 0

    def packets(position, lane):
        number = position // heap
        if lane == 0 and number in MISSTAMPED:
            payload = telescope.sky(position, position + heap)[:, 0].tobytes()
            return [spead(number + 1, {0x1600: position - SLIP * heap, 0x3101: 0}, payload)]
        return [] if lane == 0 and number in LOST else sound(position, lane)

    telescope.packets = packets
    Array(bed, telescope, to(gateway := start(bed, "gateway", telescope)))
    await_flags(bed, telescope, 9 * telescope.rate)
    stop(gateway)
    dump = stored(bed, "antennas", 0, LOST.stop * heap, "--salvage", gateway.salvage)
    wrong = ((dump != telescope.sky(0, len(dump))) & (dump != 0)).any(axis=2).sum()
    assert not wrong, f"the dump has {wrong} samples of another time"


def test_a_wrong_clock_is_doubted_although_its_packets_have_equal_ends(bed):
    clock_steps_back(bed, 16)


def test_control_a_wrong_clock_whose_packets_differ_at_their_ends(bed):
    clock_steps_back(bed, 15)
