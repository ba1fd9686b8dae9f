"""Whatever SPEAD allows a sender to do, its samples are stored rightly or salvaged, and the operator is told."""

import itertools
import socket
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

import numpy as np
import pytest
import spead2
import spead2.send
from edge_tools import CHANNELS, RATE, Gateway, copying, heap, stop_and_audit, voltages
from salvage import Sent, salvaged_packets
from testbed import comes_within, eventually, free_port, require
from witness import assert_in_time

HEAP, HEAPS = 256, 16
SAMPLES = voltages(HEAPS * HEAP, antennas=2)


def submit(bed, kind="ci8"):
    bed.cluster.submit(copying(bed, f"{kind}[antenna=2]", antennas=2), fixed_tables=True)


def start(bed, kind="ci8", options=()):
    bed.start(2)
    submit(bed, kind)
    return Gateway(bed, "gateway", "--wait", 1, *options)


def spead2_heaps(antenna, data="all", timestamp=None, samples=None, packet_bytes=1472):
    """The packets of each heap, as spead2 makes them by default. The first heap has the descriptors too.

    `timestamp` and `samples` describe those items, as for `ItemGroup.add_item`.
    """
    number, items = {"format": [("u", 48)]}, spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x1600, "timestamp", "", shape=(), **(timestamp or number))
    items.add_item(0x3101, "antenna", "", shape=(), value=antenna, **number)
    items.add_item(0x3300, "samples", "", shape=(HEAP, 2), **(samples or {"dtype": np.int8}))
    for index, values in enumerate(np.split(SAMPLES[:, antenna], HEAPS)):
        items["timestamp"].value, items["samples"].value = index * HEAP, values.copy()
        packets = spead2.send.PacketGenerator(items.get_heap(data=data), index + 1, packet_bytes)
        yield [bytes(packet) for packet in packets]


def handmade_heaps(antenna, has_size=True, antenna_item=0x3101, samples_item=0x3300):
    """Heaps of one packet each, with no descriptors."""
    for index, values in enumerate(np.split(SAMPLES[:, antenna], HEAPS)):
        size = {2: values.nbytes} if has_size else {}
        items = {1: index + 1, **size, 3: 0, 4: values.nbytes, 0x1600: index * HEAP, antenna_item: antenna}
        words = [1 << 63 | item << 48 | value for item, value in items.items()] + [samples_item << 48]
        yield [struct.pack(f">4B2H{len(words)}Q", 0x53, 4, 2, 6, 0, len(words), *words) + values.tobytes()]


def send(gateway, *digitisers):
    """Sends each digitiser's heaps from a socket of its own, at the sample rate. Returns all the packets."""
    sockets, sent = [socket.socket(type=socket.SOCK_DGRAM) for _ in digitisers], []
    for heaps in zip(*digitisers, strict=True):
        for sender, packets in zip(sockets, heaps, strict=True):
            for packet in packets:
                sender.sendto(packet, gateway.address)
            sent += packets
        time.sleep(HEAP / RATE)
    require(eventually(lambda: gateway.counts.get("packets") == len(sent), 60), "every packet to arrive")
    return sent


def assert_all_is_stored(bed, gateway):
    flags = stop_and_audit(bed, [Sent(0, antenna, SAMPLES[:, antenna]) for antenna in range(2)], gateway)
    assert flags.sum() * CHANNELS == 2 * len(SAMPLES), gateway.counts
    assert gateway.counts["unusable_senders"] == []


def assert_all_is_salvaged(bed, gateway, packets):
    """Demands that nothing is flagged as real, that each packet is saved as it came, and that both senders are named."""
    assert not stop_and_audit(bed, [], gateway).any()
    assert set(packets) <= set(salvaged_packets(gateway.salvage)), gateway.counts
    assert len({it["sender"] for it in gateway.counts["unusable_senders"]}) == 2, gateway.counts


def test_the_sender_in_the_manual_works(bed):
    gateway, names = start(bed), {}
    example = (
        (Path(__file__).parents[2] / "docs/gateway-reference.md")
        .read_text()
        .split("```python")[1]
        .split("```")[0]
    )
    before, after = example.split('("10.0.0.5", 7148)')

    for antenna in range(2):
        exec(before + repr(gateway.address) + after.replace("value=7", f"value={antenna}"), names)
        names["send"](0, SAMPLES[:, antenna : antenna + 1].copy())

    assert_all_is_stored(bed, gateway)


@pytest.mark.parametrize("data", ["all", "stale"], ids=["control", "default"])
def test_an_antenna_that_is_named_once_keeps_its_samples(bed, data):
    """In SPEAD an item keeps its value until it is sent again, and `get_heap()` leaves out what has not changed."""
    gateway = start(bed, options=["--inherit-antennas"])

    send(gateway, spead2_heaps(1, data), spead2_heaps(0, data))

    assert_all_is_stored(bed, gateway)


@pytest.mark.parametrize("has_size", [True, False], ids=["control", "no size"])
def test_a_heap_need_not_state_its_size(bed, has_size):
    gateway = start(bed)

    send(gateway, *(handmade_heaps(antenna, has_size) for antenna in range(2)))

    assert_all_is_stored(bed, gateway)


@pytest.mark.parametrize(
    ("kind", "description"),
    [
        pytest.param("ci16", {"samples": {"format": [("i", 16)]}}, id="big-endian samples"),
        pytest.param("ci8", {"samples": {"dtype": "<i2"}}, id="wider samples"),
        pytest.param("ci8", {"samples": {"dtype": np.int8, "order": "F"}}, id="Fortran order"),
        pytest.param("ci8", {"timestamp": {"dtype": "<u4"}}, id="a little-endian timestamp"),
    ],
)
def test_heaps_that_are_described_otherwise_than_the_input_are_salvaged(bed, kind, description):
    gateway = start(bed, kind)

    packets = send(gateway, *(spead2_heaps(antenna, **description) for antenna in range(2)))

    assert_all_is_salvaged(bed, gateway, packets)
    assert gateway.counts["misdescribed"] >= 2 * HEAPS


def test_heaps_with_none_of_the_expected_items_are_counted_and_salvaged(bed):
    """These are the items of a MeerKAT F-engine."""
    gateway = start(bed)

    packets = send(
        gateway, *(handmade_heaps(it, antenna_item=0x4101, samples_item=0x4300) for it in range(2))
    )

    assert_all_is_salvaged(bed, gateway, packets)
    assert gateway.counts["unknown"] == 2 * HEAPS


def test_a_gateway_whose_salvage_file_is_full_says_so_and_exits_with_a_failure(bed):
    bed.start(2)
    submit(bed)
    gateway = Gateway(bed, "gateway", "--salvage-limit", "4KiB")

    packets = send(gateway, handmade_heaps(0, samples_item=0x4300))
    gateway.process.terminate()

    assert gateway.process.wait(60) == 1
    saved = salvaged_packets(gateway.salvage)
    assert saved and saved == packets[: len(saved)]
    assert sum(path.stat().st_size for path in gateway.salvage.iterdir()) <= 4096
    assert eventually(lambda: gateway.counts["unsaved"] == len(packets) - len(saved), 10), gateway.counts


@pytest.mark.timed(anywhere=True)
def test_a_sender_that_cannot_be_used_is_named_with_the_cure_within_a_second(bed):
    """Its heaps take several packets, and it does not repeat their pointers."""
    http, spawn = f"127.0.0.1:{free_port()}", bed.spawn
    bed.spawn = lambda name, words, *rest: spawn(
        name, words + ["--http", http] * (name == "controller"), *rest
    )
    gateway = start(bed)

    def unusable():
        return [sender for it in bed.cluster.status()["run"]["gateways"] for sender in it["unusable_senders"]]

    def metrics():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{http}/metrics"
        ) as page:
            return page.read().decode()

    with socket.socket(type=socket.SOCK_DGRAM) as sender, socket.socket(type=socket.SOCK_DGRAM) as sound:
        sound.sendto(heap(1, {0x1600: 0, 0x3101: 1}, SAMPLES[:HEAP, 1].tobytes()), gateway.address)
        for packet in itertools.chain(*spead2_heaps(0, packet_bytes=256)):
            sender.sendto(packet, gateway.address)
        address = f"127.0.0.1:{sender.getsockname()[1]}"
    is_in_time = comes_within(lambda: unusable() and address in metrics(), 1)

    (named,) = unusable()
    assert named["sender"] == address and "repeat_pointers" in named["cure"]
    (series,) = [
        line for line in metrics().splitlines() if line.startswith("retune_gateway_unusable_sender{")
    ]
    assert 'retune_gateway_counts_total{count="unstamped",' in metrics()
    subprocess.run(["promtool", "check", "metrics"], input=metrics(), text=True, check=True)
    status = bed.run("status").stdout
    gateway.process.terminate()
    gateway.last_counts()
    for text in [series, status, gateway.last_words]:
        assert all(named[part] in text for part in ["sender", "cause", "cure"]), text
    assert_in_time(is_in_time, "it took over a second")
