"""Reads a gateway's salvage files, and checks that no sample was lost or stored wrongly.

The files are parsed here, and not by retune, so that a mistake in writing them cannot cancel out.
"""

import struct
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np

POSITION, SKIPPED_BYTES, ANTENNA_COUNT, ANTENNA = 0x7100, 0x7101, 0x7102, 0x3101
ABSENT = 1000
"""Stands for a byte that a packet does not have. No int8 equals it."""
BUCKET = 4096


class Sent(NamedTuple):
    """Samples of one antenna that were sent to a gateway."""

    position: int
    """Where their timestamp puts them."""
    antenna: int
    samples: np.ndarray
    """int8 [samples, 2]"""
    is_right: bool = True
    """Whether the timestamp is true. If not, they must never be flagged as real."""
    packet: bytes | None = None
    """The packet that carried them, if it has no timestamp and so can only be salvaged whole."""


def parse_packet(packet):
    """Returns the immediate items and the payload of a SPEAD packet, or no items if it is something else."""
    if packet[:2] != b"\x53\x04":
        return {}, packet
    bits, (count,) = 8 * packet[3], struct.unpack_from(">H", packet, 6)
    words = [word - (1 << 63) for word in struct.unpack_from(f">{count}Q", packet, 8) if word >> 63]
    return dict(divmod(word, 1 << bits) for word in words), packet[8 + 8 * count :]


def salvaged_packets(folder, after_kill=False):
    """The UDP payloads in all salvage files under `folder`."""
    packets = []
    for path in sorted(Path(folder).rglob("salvage-*.pcap")):
        data, offset = path.read_bytes(), 24
        order = ">" if data[:2] == b"\xa1\xb2" else "<"
        while offset + 16 <= len(data):
            (length,) = struct.unpack_from(f"{order}I", data, offset + 8)
            start, offset = offset + 16, offset + 16 + length
            # A kill may tear the last packet. The headers of Ethernet, IPv4 and UDP take 42 bytes.
            if offset <= len(data):
                packets.append(data[start + 42 : offset])
        assert offset == len(data) or after_kill, f"{path} ends within a packet"
    return packets


class Salvage:
    """All that the gateways under one folder have salvaged."""

    def __init__(self, folder, locate=None, after_kill=False):
        """`locate` turns a packet's items into its position, skipped bytes, first antenna and number of antennas."""
        self._locate = locate or itemgetter(POSITION, SKIPPED_BYTES, ANTENNA, ANTENNA_COUNT)
        self.packets, self._runs = set(salvaged_packets(folder, after_kill)), defaultdict(list)
        for items, payload in map(parse_packet, self.packets):
            if POSITION in items:
                self._add(items, np.frombuffer(payload, np.int8).astype(np.int16))

    def _add(self, items, values):
        first, skipped, antenna, width = self._locate(items)
        padding = (skipped, -(skipped + len(values)) % (2 * width))
        samples = np.pad(values, padding, constant_values=ABSENT).reshape(-1, width, 2)
        for column in range(width):
            for bucket in _buckets(first, len(samples)):
                self._runs[antenna + column, bucket].append((first, samples[:, column]))

    def holds(self, sent):
        """Which of these samples' bytes were salvaged, with the antenna and position that they were sent for."""
        is_held = np.full(sent.samples.shape, sent.packet in self.packets)
        for bucket in _buckets(sent.position, len(sent.samples)):
            for first, samples in self._runs[sent.antenna, bucket]:
                is_held |= _matches(sent, first, samples)
        return is_held

    def strangers(self, sent):
        """The salvaged runs with a byte that differs from all that was sent for its place, by position and antenna."""
        nearby, found = defaultdict(list), set()
        for item in sent:
            for bucket in _buckets(item.position, len(item.samples)):
                nearby[item.antenna, bucket].append(item)
        for (antenna, _), runs in self._runs.items():
            for first, samples in runs:
                was_sent, is_explained = np.zeros(samples.shape, bool), samples == ABSENT
                for bucket in _buckets(first, len(samples)):
                    for item in nearby[antenna, bucket]:
                        ours, theirs = _overlap(item, first, len(samples))
                        was_sent[theirs] = True
                        is_explained[theirs] |= item.samples[ours] == samples[theirs]
                if (was_sent & ~is_explained).any():
                    found.add((first, antenna))
        return sorted(found)


def _buckets(first, length):
    return range(first // BUCKET, (first + length - 1) // BUCKET + 1)


def _overlap(sent, first, length):
    """Where `sent` meets `length` samples that begin at `first`, as a slice of each."""
    start = max(sent.position, first)
    end = max(start, min(sent.position + len(sent.samples), first + length))
    return slice(start - sent.position, end - sent.position), slice(start - first, end - first)


def _matches(sent, first, samples):
    ours, theirs = _overlap(sent, first, len(samples))
    is_equal = np.zeros(sent.samples.shape, bool)
    is_equal[ours] = sent.samples[ours] == samples[theirs]
    return is_equal


def assert_conserved(
    sent, samples, flags, folder, first=0, unheard=0, locate=None, heard=(), after_kill=False
):
    """Demands that every sample sent is stored as real or salvaged, and that nothing real or salvaged is wrong.

    `samples` and `flags` are the stream from position `first` on. Whatever is not flagged as real must be zeros.
    Up to `unheard` items of `sent` may be missing, if the caller has counted so many packets that never arrived.
    None of those may have a (position, antenna) in `heard`.
    """
    assert len(flags) > 0 or len(samples) == 0, "there are samples without flags"
    is_real = np.repeat(flags, len(samples) // max(len(flags), 1), axis=0).astype(bool)
    assert not samples[~is_real].any(), "samples that are flagged as missing are not zeros"
    real = np.where(is_real[..., None], samples.astype(np.int16), np.int16(ABSENT))
    salvage, is_explained, lost = Salvage(folder, locate, after_kill), ~is_real, []
    for item in sent:
        is_stored = _matches(item, first, real[:, item.antenna])
        if item.is_right:
            ours, theirs = _overlap(item, first, len(real))
            is_explained[theirs, item.antenna] |= is_stored[ours].all(axis=1)
        if not (is_stored.all() or (is_stored | salvage.holds(item)).all()):
            lost.append((item.position, item.antenna))

    wrong = np.argwhere(~is_explained) + (first, 0)
    assert len(wrong) == 0, (
        f"{len(wrong)} wrong samples are flagged as real, from (position, antenna) {wrong[0]} on"
    )
    assert len(lost) <= unheard and set(lost).isdisjoint(heard), (
        f"{len(lost)} of {len(sent)} are neither stored nor salvaged: {lost[:10]}"
    )
    strangers = salvage.strangers(sent)
    assert not strangers, f"bytes that were never sent are salvaged, at (position, antenna) {strangers[:10]}"
