"""docs/security.md: "a source cannot stop the run or release output"."""

import re
import signal
import struct
import time
from pathlib import Path

import pytest

import rogue_caller as rogue
from testbed import Reader, eventually, noise, require

FRAME, LANES, FRAMES = 1024, 4, 40


def end_the_stream(bed, *, at):
    cluster, tokens = bed.start(3, credentials=True), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    source = cluster.source("x")
    source.send(tokens)
    source.flush()
    require(eventually(lambda: cluster.status()["run"]["ingested"] == len(tokens), 10), "all input to be ingested")

    run, link = cluster.status()["run"]["id"], rogue.Link(f"127.0.0.1:{bed.port}", bed.folder / "feed.toml")
    opened = link.request(run, rogue.OPEN, 0, 0, LANES, False)
    require(opened, "the source to open")
    link.request(run, rogue.MARK, *opened, at, "", True)  # It may be refused.
    time.sleep(3)

    status, reader = cluster.status(), Reader(cluster, expected=tokens)
    blocks = sum(node["blocks"] for node in status["nodes"])
    assert eventually(lambda: reader.tokens == len(tokens), 10) and reader.is_exact, (
        f"{len(tokens)} tokens were acknowledged and held for `default`, but it got {reader.tokens}; "
        f"the floor is at {status['run']['floor']}, and the nodes hold {blocks} blocks"
    )


def test_a_source_cannot_discard_acknowledged_input(bed):
    """40 frames are acknowledged, and nobody has read their output. A caller with only `feed` takes the slice over and
    says that the stream ends at token 0. The subscription must still get the output of all that was acknowledged."""
    end_the_stream(bed, at=0)


def test_control_a_source_may_end_the_stream_where_it_is(bed):
    """The same, with the end at the last acknowledged token."""
    end_the_stream(bed, at=FRAMES * FRAME)


def put(link, run, incarnation, plain_bytes, body):
    """Block 0 of source 0. Returns whether the node stored it."""
    crc = rogue.crc32c(body)
    label = rogue.encode(int(run, 16), 0, 0, 0, incarnation, plain_bytes, crc, crc)
    link.send(rogue.frame(rogue.encode(rogue.PUT, label, 0), body))
    answer = link.receive(rogue.STORED, rogue.REFUSED)
    return bool(answer) and answer[0] == rogue.STORED


def send_other_bytes(bed, *, difference):
    cluster, tokens = bed.start(3, credentials=True), noise(FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens)
    run, holders = cluster.status()["run"]["id"], bed.holders()

    forged = bytearray(tokens.tobytes())
    for place, byte in enumerate(difference):
        forged[place] ^= byte
    for name in holders:
        put(rogue.Link(bed.nodes()[name]["address"], bed.folder / "feed.toml"), run, 2, len(forged), bytes(forged))

    reader = Reader(cluster, expected=tokens)
    require(eventually(lambda: reader.tokens == len(tokens), 15), "the output to come")
    is_exact = reader.is_exact
    assert is_exact, "acknowledged samples were replaced, and the output is that of the new ones"


def test_a_source_cannot_replace_acknowledged_samples(bed):
    """docs/guarantees.md: "A position keeps its content for ever: a source that sends other bytes for it is refused."
    The other bytes differ by CRC-32C's polynomial, and so have the same checksum."""
    send_other_bytes(bed, difference=(0x105EC76F1).to_bytes(5, "little"))


def test_control_other_bytes_with_another_checksum_are_refused(bed):
    send_other_bytes(bed, difference=b"\1\1\1\1\1")


def plant_other_samples(bed, *, acknowledged):
    """The other bytes go to the node that does not hold the block, with the word that they are on two nodes."""
    cluster, tokens = bed.start(3, credentials=True), noise(acknowledged, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens, close=True)
    require(eventually(lambda: cluster.status()["run"]["ingested"] > 0, 10), "the input to be ingested")
    run, holders, forged = cluster.status()["run"]["id"], bed.holders(), bytes(tokens.nbytes)
    (third,) = set(bed.names) - set(holders)

    link, crc = rogue.Link(bed.nodes()[third]["address"], bed.folder / "feed.toml"), rogue.crc32c(forged)
    put(link, run, 1, len(forged), forged)
    label = rogue.encode(int(run, 16), 0, 0, 0, 1, len(forged), crc, crc)
    link.send(rogue.frame(rogue.encode(rogue.SETTLED, label, 0, 0, 1, 0)))

    bed.signal(holders, signal.SIGSTOP)
    reader = Reader(cluster, expected=tokens)
    eventually(lambda: reader.tokens == len(tokens), 6)
    bed.signal(holders, signal.SIGCONT)
    require(eventually(lambda: reader.tokens == len(tokens), 15), "the output to come")
    assert reader.is_exact


def test_a_source_cannot_plant_other_samples_beside_an_acknowledged_frame(bed):
    plant_other_samples(bed, acknowledged=FRAME)


@pytest.mark.open_bug("A20")
def test_a_source_cannot_plant_other_samples_beside_part_of_a_frame(bed):
    plant_other_samples(bed, acknowledged=FRAME // 2)


def send_a_packed_block(bed, *, row_bytes):
    allowance_mib, token_bytes = 256, 448 << 10
    cluster = bed.start(2, credentials=True, memory=f"{allowance_mib}MiB")
    cluster.submit(bed.copying(frame=1, lanes=token_bytes // 4), tune=False)
    run = cluster.status()["run"]["id"]
    opened = rogue.Link(f"127.0.0.1:{bed.port}", bed.folder / "feed.toml").request(
        run, rogue.OPEN, 0, 0, token_bytes // 4, False
    )
    require(opened == [0, 1], "the source to open")
    time.sleep(1)

    # In strips, at one bit a byte. The header may claim more rows than the block has, and then has 2,048.
    rows = max(2048, token_bytes // row_bytes)
    page = b"\1\0\0" + bytes(2048 * 32 // 8)
    body = b"\0\0" + struct.pack("<2I", row_bytes, rows) + page * (row_bytes // 32 * rows // 2048)
    stored = [
        put(rogue.Link(node["address"], bed.folder / "feed.toml"), run, 1, token_bytes, body)
        for node in bed.nodes().values()
    ]
    reader = Reader(cluster)
    eventually(lambda: reader.tokens, 15 if all(stored) else 1)
    require(reader.tokens or not all(stored), "the block to be computed from")
    status = [Path(f"/proc/{bed.processes[name].pid}/status").read_text() for name in bed.names]
    peak_mib = max(int(re.search(r"VmHWM:\s+(\d+)", it)[1]) >> 10 for it in status)
    assert peak_mib <= allowance_mib, (
        f"a block of {token_bytes >> 10} KiB took a node to {peak_mib} MiB, and its allowance is {allowance_mib} MiB"
    )


def test_a_packed_block_cannot_take_a_node_beyond_its_memory(bed):
    """A block of one 448 KiB token comes as a sound body of 112 MiB, and unpacking it fills 448 MiB more."""
    send_a_packed_block(bed, row_bytes=448 << 10)


def test_control_the_same_block_packed_in_narrow_rows(bed):
    send_a_packed_block(bed, row_bytes=32)
