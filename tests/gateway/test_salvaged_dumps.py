"""What `dump --salvage` makes of samples that the salvage file has."""

import signal
import socket

import numpy as np
import pytest
from edge_tools import Gateway, copying, stored
from gateway_kit import Array, Plain, await_flags, spead, start, stop
from salvage import Salvage, Sent
from testbed import eventually, require


def late_stretch(bed, fills_buffer, duplicates):
    """One second of antenna 0 comes 1.1 s late. With `duplicates`, the network doubles every tenth timely packet."""
    telescope = Plain().submit(bed)
    rate, heap = telescope.rate, telescope.heap
    gateway = start(bed, "gateway", telescope, "--buffer=512KiB")
    late, arrays = range(5 * rate, 6 * rate), []

    def route(position, lane):
        if lane == 0 and (overdue := position - rate - 5 * heap) in late:
            arrays[0].send(overdue, 0, [gateway])
        return [gateway] * (
            0 if lane == 0 and position in late else 1 + (duplicates and position // heap % 10 == 0)
        )

    arrays.append(array := Array(bed, telescope, route))
    for position, number in [(2 * rate, signal.SIGSTOP), (9 * rate, signal.SIGCONT)]:
        require(eventually(lambda position=position: array.sent >= position, 20), "the array to send")
        bed.signal(bed.names if fills_buffer else [], number)
    await_flags(bed, telescope, 10 * rate)
    require(bool(stop(gateway)["overflowed"]) == fills_buffer, "a full buffer just if the nodes were paused")
    sky = telescope.sky(late.start, late.stop)[:, 0]
    is_stored = stored(bed, "antennas", late.start, late.stop)[:, 0] == sky
    require(
        (is_stored | Salvage(gateway.salvage).holds(Sent(late.start, 0, sky))).all(),
        "all late samples to be heard",
    )
    dump = stored(bed, "antennas", late.start, late.stop, f"--salvage={gateway.salvage}")[:, 0]
    lacking = (dump != sky).any(axis=1).sum()
    assert lacking == 0, f"the dump lacks {lacking} of {len(sky)} samples that the salvage file has"


def test_late_samples_are_dumped_despite_a_full_buffer_and_duplicated_packets(bed):
    late_stretch(bed, fills_buffer=True, duplicates=True)


@pytest.mark.parametrize(("fills_buffer", "duplicates"), [(True, False), (False, True)])
def test_control_late_samples_are_dumped_despite_either_alone(bed, fills_buffer, duplicates):
    late_stretch(bed, fills_buffer, duplicates)


def lost_packet(bed, cut):
    """A heap of 16-bit samples has two packets, which meet after `cut` bytes. The second is lost."""
    bed.start(2).submit(copying(bed, "ci16[antenna=1]", 1))
    gateway = Gateway(bed, "gateway")
    sky = np.random.default_rng(0).integers(-20, 0, (128, 1, 2), np.int16)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(spead(1, {0x1600: 0}, sky[:64].tobytes()[:cut], size=256), gateway.address)
        sender.sendto(spead(2, {0x1600: 64}, sky[64:].tobytes()), gateway.address)
    require(eventually(lambda: gateway.counts.get("real_samples") == 64, 20), "the second heap to be stored")
    stop(gateway)
    dump = stored(bed, "antennas", 0, 128, f"--salvage={gateway.salvage}")
    is_wrong = (dump != sky) & (dump != 0)
    assert not is_wrong.any(), f"the dump has {dump[is_wrong]} where {sky[is_wrong]} was sent"


def test_a_dump_has_no_number_of_which_only_one_byte_arrived(bed):
    lost_packet(bed, 129)


def test_control_a_dump_of_a_packet_that_ends_between_numbers(bed):
    lost_packet(bed, 128)
