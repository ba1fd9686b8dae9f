"""docs/security.md: "a source cannot stop the run or release output"."""

import itertools
import re
import signal
import struct
import time
from pathlib import Path

import numpy as np
import pytest

import retune
import rogue_caller as rogue
from testbed import Call, Reader, eventually, noise, require

FRAME, LANES, FRAMES = 1024, 4, 40


def take_over(bed, *, lanes=LANES, extent, strays=()):
    """Opens source 0, and says that it found `extent` tokens and the ranges `strays`, unless that is None.
    Returns the link, and the source and its incarnation."""
    run, link = bed.cluster.status()["run"]["id"], rogue.Link(f"127.0.0.1:{bed.port}", bed.folder / "feed.toml")
    opened = link.request(run, rogue.OPEN, 0, 0, lanes, False, rogue.SECRET)
    require(opened, "the source to open")
    if extent is not None:
        found = rogue.encode(0, extent, len(strays), *(end for it in strays for end in (it.start, it.stop)))
        adopted = link.request(run, rogue.ADOPT, *opened, found, 1 << 40, 0, False, True, 0, rogue.SECRET)
        require(adopted is not None, "the adoption to be accepted")
        time.sleep(1)
    return link, opened


def end_the_stream(bed, *, at, adopts=True):
    cluster, tokens = bed.start(3, credentials=True), noise(FRAMES * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    source = cluster.source("x")
    source.send(tokens)
    source.flush()
    require(eventually(lambda: cluster.status()["run"]["ingested"] == len(tokens), 10), "all input to be ingested")

    link, opened = take_over(bed, extent=len(tokens) if adopts else None)
    link.request(cluster.status()["run"]["id"], rogue.MARK, *opened, at, "", True, False, rogue.SECRET)  # It may be refused.
    time.sleep(3)

    status, reader = cluster.status(), Reader(cluster, expected=tokens)
    blocks = sum(node["blocks"] for node in status["nodes"])
    assert eventually(lambda: reader.tokens == len(tokens), 10) and reader.is_exact, (
        f"{len(tokens)} tokens were acknowledged and held for `default`, but it got {reader.tokens}; "
        f"the floor is at {status['run']['floor']}, and the nodes hold {blocks} blocks"
    )


@pytest.mark.parametrize("adopts", [False, True], ids=["at once", "after adopting"])
def test_a_source_cannot_discard_acknowledged_input(bed, adopts):
    """40 frames are acknowledged, and nobody has read their output. A caller with only `feed` takes the slice over and
    says that the stream ends at token 0. The subscription must still get the output of all that was acknowledged."""
    end_the_stream(bed, at=0, adopts=adopts)


def test_control_a_source_may_end_the_stream_where_it_is(bed):
    """The same, with the end at the last acknowledged token."""
    end_the_stream(bed, at=FRAMES * FRAME)


def connect(bed):
    return [rogue.Link(node["address"], bed.folder / "feed.toml") for node in bed.nodes().values()]


def votes(links, label):
    """Those that these nodes give for a block."""
    found = []
    for link in links:
        ballot = rogue.encode(rogue.BALLOT, label, rogue.SECRET, False)
        link.send(rogue.frame(ballot) + rogue.frame(rogue.encode(rogue.PING, 0)))
        while (answer := link.receive(rogue.VOTED, rogue.PONG)) and answer[0] == rogue.VOTED:
            found.append(answer[1:].removeprefix(label)[1:])
    return [vote for vote in found if vote]


def write(bed, link, label, body, *, given=None):
    """Shows the votes that are `given`, or else all that it can get.
    Returns the node's receipt, unless it refuses. That follows a label, which may be of another block."""
    given = votes(connect(bed), label) if given is None else given
    link.send(rogue.frame(rogue.encode(rogue.WRITE, label, rogue.SECRET, len(given), *given, 0, 0), body))
    answer = link.receive(rogue.STORED, rogue.REFUSED)
    return answer[1:].removeprefix(label) if answer and answer[0] == rogue.STORED else None


def put(bed, link, run, incarnation, plain_bytes, body):
    """Block 0 of source 0. Returns whether the node stored it."""
    return bool(write(bed, link, rogue.label(run, incarnation, plain_bytes, body), body))


def send_other_bytes(bed, *, difference):
    cluster, tokens = bed.start(3, credentials=True), noise(FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens)
    run, holders = cluster.status()["run"]["id"], bed.holders()

    take_over(bed, extent=len(tokens))
    forged = bytearray(tokens.tobytes())
    for place, byte in enumerate(difference):
        forged[place] ^= byte
    for name in holders:
        link = rogue.Link(bed.nodes()[name]["address"], bed.folder / "feed.toml")
        put(bed, link, run, 2, len(forged), bytes(forged))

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


def plant(bed, node, incarnation, forged):
    """Gives a block to one node, with the word that it is on two. Returns whether the node stored it."""
    run = bed.cluster.status()["run"]["id"]
    link = rogue.Link(bed.nodes()[node]["address"], bed.folder / "feed.toml")
    is_stored = put(bed, link, run, incarnation, len(forged), forged)
    label = rogue.label(run, incarnation, len(forged), forged)
    # The versions in which two nodes came up are in the view. To try all the early ones is simpler.
    for versions in itertools.product(range(12), repeat=2):
        receipts = [rogue.encode(number, since, 0, 0, 0, bytes(16)) for number, since in enumerate(versions)]
        link.send(rogue.frame(rogue.encode(rogue.ACKNOWLEDGED, label, *receipts)))
    link.exchange(rogue.frame(rogue.encode(rogue.PING, 0)), rogue.PONG)
    return is_stored


def plant_other_samples(bed, *, acknowledged, opens):
    """The other bytes go to the node that does not hold the block."""
    cluster, tokens = bed.start(3, credentials=True), noise(acknowledged, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens, close=True)
    require(eventually(lambda: cluster.status()["run"]["ingested"] > 0, 10), "the input to be ingested")
    holders = bed.holders()
    (third,) = set(bed.names) - set(holders)

    incarnation = take_over(bed, extent=acknowledged)[1][1] if opens else 1
    plant(bed, third, incarnation, bytes(tokens.nbytes))
    read_without(bed, holders, tokens)


def read_without(bed, holders, tokens):
    bed.signal(holders, signal.SIGSTOP)
    reader = Reader(bed.cluster, expected=tokens)
    eventually(lambda: reader.tokens == len(tokens), 6)
    bed.signal(holders, signal.SIGCONT)
    assert eventually(lambda: reader.tokens == len(tokens), 15) and reader.is_exact


def test_a_source_cannot_plant_other_samples_beside_acknowledged_ones(bed):
    """At once, while the stream is open and the nodes may not have heard of the acknowledgement."""
    cluster, tokens = bed.start(3, credentials=True), noise(FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    cluster.feed("x", tokens)
    holders = bed.holders()
    (third,) = set(bed.names) - set(holders)
    plant(bed, third, 1, bytes(tokens.nbytes))
    read_without(bed, holders, tokens)


@pytest.mark.parametrize("opens", [False, True], ids=["posing", "taking over"])
def test_a_source_cannot_plant_other_samples_beside_an_acknowledged_frame(bed, opens):
    plant_other_samples(bed, acknowledged=FRAME, opens=opens)


@pytest.mark.parametrize("opens", [False, True], ids=["posing", "taking over"])
def test_a_source_cannot_plant_other_samples_beside_part_of_a_frame(bed, opens):
    plant_other_samples(bed, acknowledged=FRAME // 2, opens=opens)


def test_a_source_cannot_plant_other_samples_ahead_of_its_successor(bed):
    """The node is paused while the next source surveys the others, so that one does not find the block."""
    cluster, tokens = bed.start(3, credentials=True), noise(FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    take_over(bed, extent=0)
    require(plant(bed, "n0", 1, bytes(tokens.nbytes)), "the block to be stored")
    bed.signal(["n0"], signal.SIGSTOP)
    with cluster.source("x") as source:
        require(source.position == 0, "the block to be missed")
        source.send(tokens)
    bed.signal(["n0"], signal.SIGCONT)
    require(eventually(lambda: "n0" in bed.nodes_that_are("up"), 20), "the node to be back")
    read_without(bed, ["n1", "n2"], tokens)


def test_a_source_cannot_give_its_own_tokens_two_contents(bed):
    cluster, tokens = bed.start(3, credentials=True), noise(FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    link, opened = take_over(bed, extent=0)
    for node in ["n1", "n2"]:
        require(eventually(lambda node=node: plant(bed, node, 1, tokens.tobytes()), 10), "the block to be stored")
    plant(bed, "n0", 1, bytes(tokens.nbytes))
    link.request(cluster.status()["run"]["id"], rogue.MARK, *opened, FRAME, "", True, False, rogue.SECRET)
    read_without(bed, ["n1", "n2"], tokens)


def begin_as_a_rogue(bed, nodes):
    """Returns the run, and a link to each node."""
    cluster = bed.start(nodes, credentials=True)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    take_over(bed, extent=0)
    return cluster.status()["run"]["id"], connect(bed)


def stores(bed, link, label, body):
    """The receipt, if the node gives one. It may refuse at first, if it has yet to hear of the adoption."""
    receipts = []
    eventually(lambda: receipts.append(write(bed, link, label, body)) or receipts[-1], 10)
    return receipts[-1]


def acknowledge(bed, links, run, tokens, *, number, tells=2):
    """Has a block stored on two nodes, and shows the receipts to the first `tells` of them."""
    label = rogue.label(run, 1, tokens.nbytes, tokens.tobytes(), number=number)
    receipts = [stores(bed, link, label, tokens.tobytes()) for link in links]
    for link in links[:tells] if all(receipts) else []:
        link.send(rogue.frame(rogue.encode(rogue.ACKNOWLEDGED, label, *receipts)))
        link.exchange(rogue.frame(rogue.encode(rogue.PING, 0)), rogue.PONG)
    return all(receipts)


@pytest.mark.parametrize("has_digest", [False, True], ids=["no digest", "a false digest"])
def test_two_of_three_nodes_cannot_be_given_other_bytes_under_one_label(bed, has_digest):
    """Each would take the other's block for a copy of its own, and compute from it."""
    (run, links), body = begin_as_a_rogue(bed, 3), noise(FRAME, LANES).tobytes()
    forged = (int.from_bytes(body, "little") ^ 0x105EC76F1).to_bytes(len(body), "little")
    require(rogue.crc32c(forged) == rogue.crc32c(body), "the checksums to be equal")
    require(acknowledge(bed, links[:2], run, noise(FRAME, LANES), number=1), "an honest block to be stored")
    label = rogue.label(run, 1, len(body), body, has_digest=has_digest)
    assert not (write(bed, links[0], label, body) and write(bed, links[1], label, forged))


def test_a_source_cannot_deny_a_block_beyond_a_gap_whose_output_was_read(bed):
    """Frame 1 is on two nodes, one of which knows that, and frame 0 is on none. The next incarnation says that it found
    nothing, so that the other holder would drop its copy."""
    (run, links), tokens = begin_as_a_rogue(bed, 3), noise(FRAME, LANES)
    require(acknowledge(bed, links[:2], run, tokens, number=1, tells=1), "the block to be stored")
    bed.cluster.read("out", subscription="holding")
    reader = Reader(bed.cluster, expected=tokens, start=FRAME)
    require(eventually(lambda: reader.tokens == FRAME, 30) and reader.is_exact, "its output to be read")
    take_over(bed, extent=0)
    zeros = bytes(tokens.nbytes)
    label = rogue.label(run, 2, len(zeros), zeros, number=1)
    assert not all(write(bed, link, label, zeros) for link in links[1:]), "two nodes took other bytes for frame 1"


def test_a_source_cannot_give_two_pairs_of_nodes_two_contents(bed):
    (run, links), tokens = begin_as_a_rogue(bed, 4), noise(FRAME, LANES)
    bed.cluster.read("out", subscription="holding")
    # At once, before repair can tell the other pair of the first content.
    first, second = [(rogue.label(run, 1, len(it), it), it) for it in [tokens.tobytes(), bytes(tokens.nbytes)]]
    require(stores(bed, links[0], *first), "the block to be stored")
    assert not any(write(bed, link, *second) for link in links[2:]), "a node took other bytes"
    require(acknowledge(bed, links[:2], run, tokens, number=0), "the block to be stored")
    acknowledge(bed, links[2:], run, np.zeros_like(tokens), number=0)
    names, readers = list(bed.nodes()), []
    for paused in [names[2:], names[:2]]:
        require(eventually(lambda: bed.nodes_that_are("up") == sorted(names), 30), "all nodes to be up")
        bed.signal(paused, signal.SIGSTOP)
        readers.append(Reader(bed.cluster, expected=tokens, subscription=paused[0]))
        eventually(lambda: readers[-1].tokens == FRAME, 15)
        bed.signal(paused, signal.SIGCONT)
    assert eventually(lambda: all(it.tokens == FRAME for it in readers), 15)
    assert readers[0].is_exact == readers[1].is_exact, "two readers got different output"


def test_a_juror_that_has_restarted_gives_no_vote_for_a_second_content(bed):
    (run, links), tokens = begin_as_a_rogue(bed, 3), noise(FRAME, LANES).tobytes()
    first, second = (rogue.label(run, 1, len(body), body) for body in [tokens, bytes(len(tokens))])
    require(eventually(lambda: len(votes(links[:2], first)) == 2, 10), "two votes for the first content")
    name = list(bed.nodes())[0]
    bed.processes[name].kill()
    bed.processes[name].wait()
    bed.spawn(name, bed.processes[name].args)
    require(eventually(lambda: bed.nodes()[name]["pid"] == bed.processes[name].pid, 30), "the node to be back")
    links = connect(bed)
    require(stores(bed, links[0], rogue.label(run, 1, len(tokens), tokens, number=1), tokens), "it to take blocks")
    assert len(votes(links, second)) == 1


def test_a_node_takes_new_tokens_only_with_the_votes_of_a_majority(bed):
    (run, links), body = begin_as_a_rogue(bed, 3), noise(FRAME, LANES).tobytes()
    label, other = (rogue.label(run, 1, len(body), body, number=number) for number in [0, 1])
    require(eventually(lambda: len(votes(links, label)) == 3, 10), "all to vote")
    ours, theirs = votes(links, label), votes(links, other)
    for given in [[], ours[:1], ours[:1] * 2, ours[:1] + theirs[1:]]:
        assert not write(bed, links[0], label, body, given=given)
    assert write(bed, links[0], label, body, given=ours[1:])


def test_a_new_jury_lets_no_other_bytes_in_beside_a_block_beyond_a_gap(bed):
    """The next incarnation owns up to frame 1, and sends other bytes for it to the two nodes that lack it."""
    (run, links), tokens = begin_as_a_rogue(bed, 4), noise(FRAME, LANES)
    require(acknowledge(bed, links[:2], run, tokens, number=1), "the block to be stored")
    take_over(bed, extent=0, strays=[range(FRAME, 2 * FRAME)])
    zeros = bytes(tokens.nbytes)
    label = rogue.label(run, 2, len(zeros), zeros, number=1)
    assert not any(write(bed, link, label, zeros) for link in links[2:] * 2)


def test_an_honest_source_goes_on_while_all_its_jurors_restart(bed):
    cluster, tokens = bed.start(3, credentials=True), noise(5 * FRAME + 100, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    source, parts = retune.Cluster(bed.folder / "feed.toml").source("x"), np.array_split(tokens, 4)
    reader = Reader(cluster, expected=tokens)
    for name, part in zip(bed.names, parts):
        source.send(part)
        source.flush()
        bed.processes[name].kill()
        bed.processes[name].wait()
        bed.spawn(name, bed.processes[name].args)
    source.send(parts[3])
    source.close()
    assert eventually(lambda: reader.tokens == len(tokens), 30) and reader.is_exact


def packed_zeros(plain_bytes, row_bytes):
    """In strips, at one bit a byte. The header may claim more rows than the block has, and then has 2,048."""
    rows = max(2048, plain_bytes // row_bytes)
    page = b"\1\0\0" + bytes(2048 * 32 // 8)
    return b"\0\0" + struct.pack("<2I", row_bytes, rows) + page * (row_bytes // 32 * rows // 2048)


def send_a_packed_block(bed, *, row_bytes):
    allowance_mib, token_bytes = 256, 448 << 10
    cluster = bed.start(2, credentials=True, memory=f"{allowance_mib}MiB")
    cluster.submit(bed.copying(frame=1, lanes=token_bytes // 4), tune=False)
    run = cluster.status()["run"]["id"]
    require(take_over(bed, lanes=token_bytes // 4, extent=0)[1] == [0, 1], "the source to open")

    body = packed_zeros(token_bytes, row_bytes)
    stored = [
        put(bed, rogue.Link(node["address"], bed.folder / "feed.toml"), run, 1, token_bytes, body)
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


def test_a_bomb_that_is_too_small_to_be_thrown_away_unread_is_refused(bed):
    """Its body has 8 MiB, and would unpack to 64 MiB."""
    cluster, size = bed.start(2, credentials=True), 448 << 10
    cluster.submit(bed.copying(frame=1, lanes=size // 4), tune=False)
    take_over(bed, lanes=size // 4, extent=0)
    run, link = cluster.status()["run"]["id"], rogue.Link(bed.nodes()["n0"]["address"], bed.folder / "feed.toml")
    honest = packed_zeros(size, 32)
    require(stores(bed, link, rogue.label(run, 1, size, honest, number=1), honest), "an honest block to be stored")
    assert not put(bed, link, run, 1, size, packed_zeros(size, 32 << 10))


def leave_messages_unfinished(bed, *, connections, frames):
    """Each connection sends nearly all of the largest message that is allowed, and then trickles."""
    allowance_mib = 256
    cluster = bed.start(2, credentials=True, memory=f"{allowance_mib}MiB", disk="1GiB")
    if frames:
        cluster.submit(bed.copying(frame=8192, lanes=64), tune=False)
        cluster.feed("x", noise(frames * 8192, 64))
    size, address, sent = allowance_mib // 2 << 20, bed.nodes()["n0"]["address"], []
    head = rogue.encode(rogue.PING, 0)

    def send(link):
        if link.send(rogue.header(head, size) + head) and all(link.send(bytes(1 << 19)) for _ in range(255)):
            sent.append(link)
        while not bed.closing.wait(0.1) and link.send(bytes(1024)):
            pass

    for _ in range(connections):
        Call(send, rogue.Link(address, bed.folder / "feed.toml"))
    require(eventually(lambda: sent, 30), "one message to be taken")
    eventually(lambda: len(sent) > 1, 4)
    status = Path(f"/proc/{bed.processes['n0'].pid}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10
    assert peak_mib <= allowance_mib, f"the node took {peak_mib} MiB, and its allowance is {allowance_mib} MiB"


def test_unfinished_messages_do_not_add_up_beyond_a_nodes_memory(bed):
    leave_messages_unfinished(bed, connections=3, frames=0)


def test_an_unfinished_message_does_not_take_a_full_node_beyond_its_memory(bed):
    leave_messages_unfinished(bed, connections=1, frames=100)


def test_honest_sources_go_on_while_nodes_restart_and_another_joins(bed):
    """The other tests feed as members, whose labels have no digests."""
    cluster, tokens = bed.start(3, credentials=True), noise(4 * FRAME, LANES)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    feeder, parts = retune.Cluster(bed.folder / "feed.toml"), np.array_split(tokens, 3)
    first = feeder.source("x")
    first.send(parts[0])
    first.flush()
    for name in bed.names:
        bed.processes[name].kill()
        bed.processes[name].wait()
        bed.spawn(name, bed.processes[name].args)

    second = feeder.source("x")
    assert second.position == len(parts[0])
    identity = ["--name", "n3", "--host", "n3", "--dir", bed.folder / "data" / "n3"]
    bed.spawn("n3", bed.command("node", *identity, "--cores=1", "--memory=256MiB", "--disk=256MiB"))
    require(eventually(lambda: len(bed.nodes_that_are("up")) == 4, 30), "the new node to join")
    second.send(parts[1])
    second.flush()
    with feeder.source("x") as third:
        third.send(parts[2])

    reader = Reader(cluster, expected=tokens)
    assert eventually(lambda: reader.tokens == len(tokens), 30) and reader.is_exact


def test_messages_as_large_as_the_runs_blocks_take_turns_and_honest_ones_are_stored(bed):
    """Blocks have over a quarter of the memory, so such bodies are not thrown away, and two do not fit in its half."""
    frame, lanes = 17 << 10, 1024
    cluster, size = bed.start(2, credentials=True, memory="256MiB", disk="4GiB"), 4 * frame * lanes
    stages = '[stages.out]\nkind = "max"\nfrom = "x"\naxis = "lane"\n[outputs]\nout = "out"\n'
    (bed.folder / "max.toml").write_text(f'frame = {frame}\n[inputs]\nx = "f32[lane={lanes}]"\n{stages}')
    cluster.submit(retune.Program.load(bed.folder / "max.toml"), tune=False)
    tokens = noise(frame, lanes)
    reader = Reader(cluster, expected=tokens.max(axis=1))
    Call(cluster.feed, "x", tokens)
    assert eventually(lambda: reader.tokens == frame, 120) and reader.is_exact

    head, sent, cut_off = rogue.encode(rogue.PING, 0), [], []

    def send(link):
        if link.send(rogue.header(head, size) + head) and all(link.send(bytes(1 << 20)) for _ in range((size >> 20) - 1)):
            sent.append(link)
        while not bed.closing.wait(0.1) and link.send(bytes(1024)):
            pass
        cut_off.append(link)

    for _ in range(2):
        Call(send, rogue.Link(bed.nodes()["n0"]["address"], bed.folder / "feed.toml"))
    require(eventually(lambda: sent, 60), "one message to be taken")
    # One that stalls loses its room, and its sender learns of that a little later.
    assert not eventually(lambda: len(sent) > 1, 4) or eventually(lambda: cut_off, 10), "both messages have room"
