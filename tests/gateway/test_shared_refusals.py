"""A sender that has once contradicted the input is refused by every gateway of its slice, until it is mended."""

import socket
import time

import numpy as np
import pytest
import spead2
import spead2.send
from edge_tools import CHANNELS, RATE, Gateway, heap, stored_by_all_slices, voltages
from salvage import salvaged_packets
from test_senders import HEAP, submit
from testbed import eventually, require

SAMPLES = voltages(32 * HEAP, antennas=2)
OFFSET_BINARY = SAMPLES.view(np.uint8) ^ 0x80
BURST = 8 * HEAP


class Senders:
    """Antenna 0 is sound. Antenna 1 sends offset binary until it is mended, and says so only when it is told to."""

    def __init__(self, has_port_per_gateway=False):
        self.has_port_per_gateway, self.sockets, self.is_mended = has_port_per_gateway, {}, False
        self.position, self.number, self.counts, self.unusable = 0, 0, {}, set()

    def _send(self, antenna, packet, gateways):
        for gateway in gateways:
            key = (antenna, self.has_port_per_gateway and gateway)
            if key not in self.sockets:
                self.sockets[key] = socket.socket(type=socket.SOCK_DGRAM)
            self.sockets[key].sendto(packet, gateway.address)
            self.counts[gateway] = self.counts.get(gateway, 0) + 1
        self.number += 1

    def _await_arrival(self, gateways):
        def have_arrived():
            return all(it.counts.get("packets") == self.counts[it] for it in gateways)

        require(eventually(have_arrived, 60), "every packet to arrive")

    def describe(self, *gateways):
        items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
        for antenna, dtype in enumerate(["i1", "i1" if self.is_mended else "u1"]):
            items.add_item(0x3300, "samples", str(antenna), shape=(HEAP, 2), dtype=dtype)
            (packet,) = spead2.send.PacketGenerator(items.get_heap(data="none"), self.number + 1, 8972)
            self._send(antenna, bytes(packet), gateways)
        self._await_arrival(gateways)

    def send_burst(self, *gateways):
        for position in range(self.position, self.position + BURST, HEAP):
            for antenna, samples in enumerate([SAMPLES, SAMPLES if self.is_mended else OFFSET_BINARY]):
                payload = samples[position : position + HEAP, antenna].tobytes()
                packet = heap(self.number + 1, {0x1600: position, 0x3101: antenna}, payload)
                self._send(antenna, packet, gateways)
                if samples is OFFSET_BINARY:
                    self.unusable.add(packet)
            time.sleep(HEAP / RATE)
        self.position += BURST
        self._await_arrival(gateways)


def start(bed, name, **more):
    return Gateway(bed, name, "--wait", 1, **more)


def stop_and_check(bed, *gateways):
    """Demands that whatever is flagged as real is right, and returns the flags."""
    for gateway in gateways:
        gateway.process.terminate()
    for gateway in gateways:
        gateway.last_counts()
    samples, flags = (it[:, :2] for it in stored_by_all_slices(bed))
    is_real = np.repeat(flags, CHANNELS, axis=0).astype(bool)
    assert np.array_equal(samples, SAMPLES[: len(samples)] * is_real[..., None])
    return is_real


def has_saved_refusal(gateway):
    return any('"found"' in path.read_text() for path in gateway.salvage.glob("refused-*.json"))


@pytest.fixture(autouse=True)
def program(bed):
    bed.start(2)
    submit(bed)


@pytest.mark.parametrize("has_port_per_gateway", [False, True])
def test_a_later_standby_refuses_what_the_active_gateway_does_until_it_is_mended(bed, has_port_per_gateway):
    senders, active = Senders(has_port_per_gateway), start(bed, "active")
    senders.describe(active)
    senders.send_burst(active)
    standby = start(bed, "standby")
    eventually(lambda: has_saved_refusal(standby), 20)
    senders.send_burst(active, standby)

    active.process.terminate()
    active.last_counts()
    senders.send_burst(standby)
    require(eventually(lambda: standby.roles[-1] == "active", 60), "a takeover")
    senders.is_mended = True
    senders.describe(standby)
    senders.send_burst(standby)

    is_real = stop_and_check(bed, standby)
    assert is_real.sum(axis=0).tolist() == [4 * BURST, BURST]
    assert senders.unusable <= set(salvaged_packets(bed.folder / "salvage"))
    assert "another or an earlier gateway has found that its descriptor of the samples" in standby.last_words


def test_descriptors_that_only_a_standby_hears_bind_the_active_gateway(bed):
    senders, active, standby = Senders(), start(bed, "active"), start(bed, "standby")
    senders.describe(standby)
    eventually(lambda: has_saved_refusal(active), 20)
    senders.send_burst(active, standby)
    senders.is_mended = True
    senders.describe(standby)
    eventually(lambda: not has_saved_refusal(active), 20)
    senders.send_burst(active)

    assert stop_and_check(bed, active, standby).sum(axis=0).tolist() == [2 * BURST, BURST]


def test_a_refusal_outlives_a_restart_and_so_does_its_end(bed):
    senders, first = Senders(), start(bed, "gateway")
    senders.describe(first)
    eventually(lambda: has_saved_refusal(first), 20)
    first.process.kill()
    first.process.wait()

    second = start(bed, "gateway")
    senders.send_burst(second)
    senders.is_mended = True
    senders.describe(second)
    stop_and_check(bed, second)

    third = start(bed, "gateway")
    senders.send_burst(third)
    assert stop_and_check(bed, third).sum(axis=0).tolist() == [2 * BURST, BURST]


def test_a_refusal_by_antenna_outlives_a_restart(bed):
    senders, active = Senders(has_port_per_gateway=True), start(bed, "active")
    senders.describe(active)
    senders.send_burst(active)
    standby = start(bed, "standby")
    require(eventually(lambda: has_saved_refusal(standby), 60), "the refusal to be saved")
    senders.send_burst(active, standby)
    require(not stop_and_check(bed, active, standby)[:, 1].any(), "both to refuse the sender")

    again = start(bed, "standby")
    senders.sockets[1, again] = senders.sockets[1, standby]
    senders.send_burst(again)
    assert not stop_and_check(bed, again)[:, 1].any()


@pytest.mark.parametrize("cure", ["descriptors", "deletion"])
def test_either_cure_ends_a_saved_refusal_of_a_sender_on_a_new_port(bed, cure):
    senders, first = Senders(has_port_per_gateway=True), start(bed, "gateway")
    senders.describe(first)
    senders.send_burst(first)
    stop_and_check(bed, first)

    senders.is_mended, second = True, start(bed, "gateway")
    senders.send_burst(second)
    assert not stop_and_check(bed, second)[:, 1].any()
    assert "delete refused-*.json from their --salvage folders" in second.last_words

    if cure == "deletion":
        (path,) = second.salvage.glob("refused-*.json")
        path.unlink()
    third = start(bed, "gateway")
    if cure == "descriptors":
        senders.describe(third)
    senders.send_burst(third)
    assert stop_and_check(bed, third).sum(axis=0).tolist() == [3 * BURST, BURST]


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("has_changed", [False, True])
def test_wrong_descriptors_from_another_socket_are_named_and_bind_no_other(bed, has_changed, is_restarted):
    """A stray cannot be told from a digitiser that announces a new layout from a socket of its own.

    If that can happen, the layout is not stated, and then no sample is believed. If it is stated, a stray costs none.
    """
    senders, stray = Senders(), Senders()
    first = gateway = start(bed, "gateway", states_layout=not has_changed)
    senders.is_mended, stray.counts = True, senders.counts
    senders.send_burst(gateway)
    stray.describe(gateway)
    senders.is_mended = not has_changed
    senders.send_burst(gateway)
    if is_restarted:
        gateway.process.terminate()
        gateway.last_counts()
        gateway = start(bed, "gateway", states_layout=not has_changed)
    senders.send_burst(gateway)

    if has_changed:
        gateway.process.terminate()
        assert gateway.last_counts()["real_samples"] == 0
        salvaged = b"".join(salvaged_packets(bed.folder / "salvage"))
        for position in range(0, 3 * BURST, HEAP):
            sent = [SAMPLES[:, 0], (SAMPLES if position < BURST else OFFSET_BINARY)[:, 1]]
            assert all(it[position : position + HEAP].tobytes() in salvaged for it in sent)
    else:
        assert stop_and_check(bed, gateway).sum(axis=0).tolist() == [3 * BURST] * 2
    port = stray.sockets[1, False].getsockname()[1]
    assert f"127.0.0.1:{port}: its descriptor of the samples says" in first.last_words
