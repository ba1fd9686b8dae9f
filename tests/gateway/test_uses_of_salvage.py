"""The salvage file: who can read it, what `dump --salvage` takes from it, and what happens when it fails."""

import resource
import signal
import socket

import numpy as np
import pytest
import spead2
import spead2.recv
import spead2.send
from edge_tools import Gateway, copying, heap, stored
from salvage import ANTENNA, POSITION, parse_packet, salvaged_packets
from testbed import eventually, require

HEAP, STRETCH, ANTENNAS, ORIGIN = 256, 64, 4, 5000
SAMPLES = np.random.default_rng(0).integers(1, 100, (8 * HEAP, ANTENNAS, 2, 2), np.int8)
UDP_SEGMENT = 103
"""Linux's socket option for sending several datagrams as one."""


def submit(bed, stretch=STRETCH):
    bed.cluster.submit(copying(bed, "ci8[antenna=4, pol=2]", ANTENNAS, stretch))


def start(bed, *options, name="gateway"):
    return Gateway(bed, name, "--heap-antennas", 2, "--origin", ORIGIN, *options)


@pytest.fixture
def running(bed):
    bed.start(2)
    submit(bed)
    return bed


@pytest.fixture
def sender():
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        yield sender


def heap_at(first, antenna, samples=SAMPLES):
    payload = samples[first : first + HEAP, antenna : antenna + 2].tobytes()
    return heap(1, {0x1600: ORIGIN + first, 0x3101: antenna}, payload)


def send(sender, gateway, packets):
    count = gateway.counts.get("packets", 0) + len(packets)
    for packet in packets:
        sender.sendto(packet, gateway.address)
    require(eventually(lambda: gateway.counts.get("packets") == count, 60), "every packet to arrive")


def finish(gateway):
    gateway.process.terminate()
    return gateway.last_counts()


PLACES = [(first, antenna) for first in range(0, len(SAMPLES), HEAP) for antenna in [0, 2]]


def test_coalesced_datagrams_are_all_stored_and_leave_no_salvage_file(running, sender):
    gateway, packets = start(running, "--wait", 2), [heap_at(*place) for place in PLACES]

    sender.sendto(packets[0], gateway.address)
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(packets[0]))
    sender.sendto(b"".join(packets), gateway.address)

    assert finish(gateway)["packets"] == 1 + len(packets)
    assert np.array_equal(stored(running, "antennas", 0, len(SAMPLES)), SAMPLES)
    assert list(gateway.salvage.iterdir()) == []


@pytest.mark.parametrize("has_conflict", [False, True])
def test_a_dump_fills_only_holes_and_only_from_its_own_run(running, sender, has_conflict):
    """A second content for a real place never gets in, and puts the late heap of its own antennas in doubt."""
    late = [(HEAP, 2), (4 * HEAP, 0)]
    with_holes = SAMPLES.copy()
    for first, antenna in late:
        with_holes[first : first + HEAP, antenna : antenna + 2] = 0

    def feed_with_holes(name):
        gateway = start(running, "--wait", 1, name=name)
        send(sender, gateway, [heap_at(*place) for place in PLACES if place not in late])
        require(eventually(lambda: gateway.counts["missing_samples"] == 4 * HEAP, 60), "the holes to close")
        return gateway

    gateway = feed_with_holes("first")
    send(sender, gateway, [heap_at(*place) for place in late] + [heap_at(0, 0, -SAMPLES)] * has_conflict)
    assert finish(gateway)["late"] == 2 + has_conflict
    expected = SAMPLES.copy()
    if has_conflict:
        expected[:, :2] = with_holes[:, :2]

    def dump(first, end, *options):
        return stored(running, "antennas", first, end, "--salvage", gateway.salvage, *options)

    assert np.array_equal(stored(running, "antennas", 0, len(SAMPLES)), with_holes)
    assert np.array_equal(dump(0, len(SAMPLES)), expected)
    part = dump(HEAP + 3, 4 * HEAP + 70, "--slice", "antenna=1..3", "--slice", "pol=1..2")
    assert np.array_equal(part, expected[HEAP + 3 : 4 * HEAP + 70, 1:3, 1:2])

    running.cluster.stop(discard_unread=True)
    submit(running)
    finish(feed_with_holes("second"))
    assert np.array_equal(dump(0, len(SAMPLES)), with_holes)


def test_a_dump_does_not_wait_for_flags_that_nobody_will_send(running, sender):
    """The feed leaves samples without flags, as a gateway does that is killed between the two."""
    gateway = start(running, "--wait", 2)
    send(sender, gateway, [heap_at(*place) for place in PLACES] + [b"rubbish"])
    require(finish(gateway)["salvaged"] == 1, "a salvage file")
    np.save(running.folder / "more.npy", SAMPLES)
    require(running.run("feed", "antennas", "--from", running.folder / "more.npy").returncode == 0, "a feed")

    done = running.run("dump", "--from", "0", "--salvage", gateway.salvage, "-o", running.folder / "dump.npy")

    assert f"the last {len(SAMPLES)} tokens have no flags" in done.stderr
    assert np.array_equal(np.load(running.folder / "dump.npy"), np.concatenate([SAMPLES, SAMPLES]))


def test_spead2_gets_whole_heaps_out_of_the_unstamped_packets_in_the_file(running, sender):
    gateway, number = start(running), {"shape": (), "format": [("u", 48)]}
    items, packets = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0)), []
    items.add_item(0x1600, "timestamp", "", **number)
    items.add_item(0x3101, "antenna", "", **number, value=2)
    items.add_item(0x3300, "samples", "", shape=(HEAP, 2, 2, 2), dtype=np.int8)
    for first in range(0, len(SAMPLES), HEAP):
        items["timestamp"].value = ORIGIN + first
        items["samples"].value = SAMPLES[first : first + HEAP, 2:].copy()
        packets += spead2.send.PacketGenerator(items.get_heap(data="all"), first + 1, 1000)
    send(sender, gateway, packets)
    path = finish(gateway)["salvage_file"]

    stream, items, found = spead2.recv.Stream(spead2.ThreadPool()), spead2.ItemGroup(), {}
    stream.add_udp_pcap_file_reader(path)
    for received in stream:
        if all(item.id != POSITION for item in received.get_items()):
            items.update(received)
            found[items["timestamp"].value - ORIGIN] = items["samples"].value

    assert list(found) == list(range(0, len(SAMPLES), HEAP))
    assert np.array_equal(np.concatenate(list(found.values())), SAMPLES[:, 2:])


@pytest.mark.parametrize("end", ["a second signal", "the run is stopped"])
def test_a_gateway_that_cannot_hand_over_its_samples_salvages_them(running, sender, end):
    """Half of the antennas are silent, so no frame closes within its long wait."""
    gateway = start(running, "--wait", 600)
    send(sender, gateway, [heap_at(*place) for place in PLACES[1::2]])

    if end == "a second signal":
        gateway.process.send_signal(signal.SIGTERM)
        gateway.process.send_signal(signal.SIGINT)
    else:
        running.cluster.stop(discard_unread=True)

    assert gateway.process.wait(60) == 1
    fragments = sorted(map(parse_packet, salvaged_packets(gateway.salvage)), key=lambda it: it[0][POSITION])
    assert {items[ANTENNA] for items, _ in fragments} == {2}
    assert b"".join(payload for _, payload in fragments) == SAMPLES[:, 2:].tobytes()


def test_a_disk_that_fails_stops_no_samples_but_makes_the_exit_a_failure(running, sender):
    gateway, rubbish = start(running, "--wait", 2), [bytes([it]) * 1000 for it in range(10)]
    resource.prlimit(gateway.process.pid, resource.RLIMIT_FSIZE, (3500, 3500))

    send(sender, gateway, rubbish[:3])
    require(eventually(lambda: gateway.counts["salvaged"] == 3, 60), "the first to be written")
    send(sender, gateway, rubbish[3:] + [heap_at(*place) for place in PLACES])
    gateway.process.terminate()

    assert gateway.process.wait(60) == 1
    assert "7 packets are lost" in gateway.last_words
    assert salvaged_packets(gateway.salvage) == rubbish[:3]
    assert np.array_equal(stored(running, "antennas", 0, len(SAMPLES), "--salvage", gateway.salvage), SAMPLES)


def test_a_gateway_takes_what_retune_itself_sends(running, sender):
    """An output of one run is caught, and played to the gateway of the next. Each token is a heap."""
    tokens, packets = SAMPLES[:STRETCH], []
    for name, values in [("antennas", tokens), ("arrived", np.ones((1, ANTENNAS), np.uint8))]:
        np.save(running.folder / "in.npy", values)
        require(
            running.run("feed", name, "--from", running.folder / "in.npy", "--close").returncode == 0,
            "a feed",
        )
    sender.bind(("127.0.0.1", 0))
    sender.settimeout(60)
    running.run("read", "samples", "--to", f"spead://127.0.0.1:{sender.getsockname()[1]}")
    while not packets or 6 not in parse_packet(packets[-1])[0]:
        packets.append(sender.recv(1 << 16))
    running.cluster.stop(discard_unread=True)
    submit(running, stretch=1)
    gateway = Gateway(running, "gateway", "--heap-antennas", ANTENNAS, states_layout=False)

    send(sender, gateway, packets)

    assert finish(gateway)["salvaged"] == 0
    assert np.array_equal(stored(running, "antennas", 0, len(tokens)), tokens)
