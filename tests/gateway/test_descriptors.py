"""Descriptors are judged by what their bytes mean, in whichever of the usual ways spead2 is told to write them."""

import socket

import numpy as np
import pytest
import spead2
import spead2.send
from edge_tools import Gateway, stored, voltages
from salvage import salvaged_packets
from test_senders import HEAP, submit
from testbed import eventually, require

PYSPEAD = spead2.BUG_COMPAT_PYSPEAD_0_5_2

# Each case is the samples' shape, their dtype (or None for SPEAD's own i8), and the flavour's address bits and bugs.
TAKEN = {
    "ci8": [
        ((4 * HEAP,), "i1", 48, 0),
        ((4 * HEAP,), "u1", 48, 0),
        ((None,), None, 48, 0),
        ((HEAP, 4), "i1", 48, 0),
        ((HEAP, 2), "i1,i1", 48, 0),
        ((HEAP, 2, 1, 2), None, 40, 0),
        ((HEAP, 2, 2), None, 40, PYSPEAD),
        ((HEAP, 2, 2), None, 48, PYSPEAD),
        ((HEAP, 2, 2), "i1", 48, PYSPEAD),
    ],
    "ci16": [
        ((8 * HEAP,), "u1", 48, 0),
        ((HEAP, 2, 1, 2), "<i2", 40, 0),
        ((HEAP, 2, 2), "<i2", 40, PYSPEAD),
    ],
}
REFUSED = {
    "ci8": [((2 * HEAP, 2), "i1", 48, 0), ((HEAP, 2), "i1,u1", 48, 0), ((HEAP, 4), "u1", 48, 0)],
    "ci16": [
        ((8 * HEAP,), "i1", 48, 0),
        # These are sent big-endian, and described as little-endian.
        ((HEAP, 2, 2), ">i2", 40, PYSPEAD),
        ((HEAP, 2, 2), ">i2", 48, PYSPEAD),
    ],
}


def described_heap(index, samples, shape, dtype, bits, bugs):
    """A packet with the stream's heap number `index`, of both antennas, and its descriptors."""
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, bits, bugs))
    value = np.frombuffer(samples.tobytes(), dtype or "i1").reshape([it or -1 for it in shape])
    item_type = {"dtype": dtype} if dtype else {"format": [("i", 8)]}
    items.add_item(0x1600, "timestamp", "", shape=(), format=[("u", bits)], value=index * HEAP)
    items.add_item(0x3300, "samples", "", shape=shape, value=value, **item_type)
    (packet,) = spead2.send.PacketGenerator(items.get_heap(), index + 1, 8972)
    return bytes(packet)


@pytest.mark.parametrize(("kind", "dtype"), [("ci8", "i1"), ("ci16", "<i2")])
def test_samples_are_stored_only_if_their_described_bytes_mean_what_the_input_has(bed, kind, dtype):
    bed.start(2)
    submit(bed, kind)
    gateway = Gateway(bed, "gateway", "--heap-antennas", 2, "--wait", 1)
    cases, taken = TAKEN[kind] + REFUSED[kind], len(TAKEN[kind])
    samples = voltages(len(cases) * HEAP, antennas=2).astype(dtype)
    packets = [described_heap(it, samples[it * HEAP :][:HEAP], *case) for it, case in enumerate(cases)]

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet in packets:
            sender.sendto(packet, gateway.address)
    require(eventually(lambda: gateway.counts.get("packets") == len(packets), 60), "every packet to arrive")
    gateway.process.terminate()

    counts = gateway.last_counts()
    assert (counts["real_samples"], counts["misdescribed"]) == (2 * taken * HEAP, len(REFUSED[kind]))
    assert np.array_equal(stored(bed, "antennas", 0, taken * HEAP), samples[: taken * HEAP])
    assert set(packets[taken:]) <= set(salvaged_packets(gateway.salvage))
