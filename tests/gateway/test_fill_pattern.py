"""A gateway takes no recorder's fill for samples."""

import struct

import numpy as np
from edge_tools import stop_and_audit
from salvage import salvaged_packets
from test_layouts import HEAPS, Network, Stations, await_flags, start

FILL = struct.pack("<I", 0x11223344)


def test_frames_that_a_recorder_has_filled_are_flagged_and_salvaged(bed):
    telescope = Stations()
    telescope.submit(bed)
    network = Network(telescope, gateway := start(bed, telescope, "gateway"))
    is_real, filled = np.ones((HEAPS, 4), np.uint8), set()
    # Lanes 2 and 3 have serial numbers.
    for heap, lane, words, bytes_after in [(9, 0, 50, 0), (12, 1, 4, 104), (15, 2, 2, 0), (18, 3, 4, 8)]:
        ((frame, _),) = network.packets[heap, lane]
        end = len(frame) - bytes_after
        filled.add(frame := frame[: end - 4 * words] + FILL * words + frame[end:])
        network.packets[heap, lane], is_real[heap, lane] = [(frame, None)], 0
    network.play()
    await_flags(bed, telescope)
    flags = stop_and_audit(bed, network.sent, gateway, layout=telescope)

    wanted = is_real.repeat(telescope.heap, 0).reshape(-1, telescope.stretch, 4).min(axis=1)
    np.testing.assert_array_equal(flags, wanted)
    assert filled <= set(salvaged_packets(gateway.salvage))
    assert gateway.counts["invalid"] == 2 * len(filled), "each is sent twice"
