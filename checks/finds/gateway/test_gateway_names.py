"""Heaps that name no antenna, from a socket whose heap numbers hide that another name was lost."""

import socket

import pytest
from gateway_kit import Plain, audit, spead, start, stop
from testbed import eventually, require


def wrong_positions(bed, later_antenna):
    """Only the first heap names its antenna, which is 1."""
    telescope = Plain().submit(bed)
    gateway = start(bed, "gateway", telescope, "--wait=1")
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.sendto(telescope.packets(0, 1)[0], gateway.address)
        for number in range(1, 4):
            first = number * telescope.heap
            payload = telescope.sky(first, first + telescope.heap)[:, later_antenna].tobytes()
            sender.sendto(spead(number + 1, {0x1600: first}, payload), gateway.address)
    require(eventually(lambda: gateway.counts.get("packets") == 4, 30), "all packets to come")
    require(stop(gateway)["real_samples"], "samples to be stored")
    return audit(bed, telescope)[1].sum()


@pytest.mark.open_bug("A102", shows="stored under another antenna")
def test_a_heap_is_not_stored_under_the_only_antenna_whose_name_arrived(bed):
    assert wrong_positions(bed, 0) == 0, "stored under another antenna"


def test_control_the_socket_sends_for_one_antenna(bed):
    assert wrong_positions(bed, 1) == 0
