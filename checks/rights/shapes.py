"""What the attacker does. Each shape goes on until its process is ended."""

import collections
import contextlib
import functools
import itertools
import os
import random
import socket
import ssl
import struct
import time

import rogue_caller as rogue
from rogue_caller import (
    ADOPT, ASK_STORED, CANCEL, CONFIRM, FETCH, FOLLOW, GATEWAY, MARK, OFFER, OPEN, PING, PUT, RENEW, SECRET, STAGE_TABLE,
    STATUS, SUBSCRIBE, SURVEY, SWITCH, TELL, TUNE, WHY, WRITE, ballot, beat, encode, frame, header, numbers,
)
from wire import dial, endpoint

FRAME, ANTENNAS = 2048, 256
BLOCK_BYTES = FRAME * ANTENNAS * 2
LINKS = {"watch": 256, "read": 1000, "feed": 2000, "control": 250}
HEAD_BYTES = {"watch": 4 << 10, "read": 64 << 10, "feed": 256 << 10, "control": 2 << 20}
SHAPES = collections.defaultdict(list)


def shape(*groups):
    def register(function):
        for group in groups:
            SHAPES[group].append(function)
        return function

    return register


anybody = shape("watch", "read", "feed", "control")


def old_frame(a):
    return max(0, a.frame - random.randrange(200))


@anybody
def pings(a):
    many = frame(encode(PING, 1 << 60)) * 500
    a.crowd(a.nodes, 20, lambda _: many)


@anybody
def whole_views(a):
    many = (frame(encode(TELL, 0, 0, 0)) + frame(encode(FOLLOW, a.run, 0, 0, 0, 0))) * 100
    a.crowd(a.nodes, 20, lambda _: many)


@anybody
def unread_views(a):
    some = frame(encode(TELL, 0, 0, 0)) * 20
    a.crowd(a.nodes[:1], LINKS[a.right], lambda _: some, reads=False, pause=0.05)


@anybody
def unread_first_views(a):
    a.crowd([a.controller], LINKS[a.right], lambda _: beat() * 200, reads=False, pause=0.05)


@anybody
def fetches(a):
    a.crowd(a.nodes, 4, lambda _: b"".join(frame(encode(FETCH, a.run, 0, old_frame(a), 0)) for _ in range(100)))


@anybody
def unread_fetches(a):
    def some(_):
        return b"".join(frame(encode(FETCH, a.run, 0, old_frame(a), 0)) for _ in range(64))

    a.crowd(a.nodes, 50, some, reads=False, pause=0.02)


def want_input(a, tokens, antennas):
    number = old_frame(a)
    tokens = range(number * FRAME + tokens.start, number * FRAME + tokens.stop)
    return rogue.want(random.getrandbits(40), f"{a.run:x}", rogue.block(number), tokens, [antennas], view=1)


@anybody
def unread_blocks(a):
    whole = range(FRAME), range(ANTENNAS)
    a.crowd(a.nodes[:1], LINKS[a.right], lambda _: want_input(a, *whole), reads=False, pause=0.2)


@anybody
def unread_slivers(a):
    def some(_):
        return b"".join(want_input(a, range(1, 20), range(ANTENNAS)) for _ in range(5))

    a.crowd(a.nodes[:1], LINKS[a.right], some, reads=False, pause=0.2)


@anybody
def slivers_of_old_blocks(a):
    a.crowd(a.nodes, 8, lambda _: b"".join(want_input(a, range(1, FRAME), range(1)) for _ in range(20)), pause=0.01)


@anybody
def tasks_asked_and_cancelled(a):
    def one(id):
        task = rogue.task(a.target["epoch"], random.randrange(3), a.frame + random.randrange(-30, 250) + 30)
        want = rogue.want(id, f"{a.run:x}", task, range(1), [range(1)], view=random.choice([1, 1, 1 << 50]))
        return want + frame(encode(CANCEL, random.randrange(500)))

    a.crowd(a.nodes, 8, lambda _: b"".join(one(random.randrange(500)) for _ in range(50)))


@anybody
def statuses(a):
    many = b"".join(a.request(kind) for kind in [STATUS] * 99 + [WHY])
    a.crowd([a.controller], LINKS[a.right], lambda _: many, gathers=True, pause=0.3)


@anybody
def censuses(a):
    many = a.request(ASK_STORED, 0, 0, ANTENNAS) * 100
    a.crowd([a.controller], LINKS[a.right], lambda _: many, gathers=True, pause=0.3)


@anybody
def beats(a):
    many = (beat() + frame(encode(FOLLOW, a.run, 0, 0, 0, 0))) * 100
    a.crowd([a.controller], 100, lambda _: many)


@anybody
def connections(a):
    while True:
        with contextlib.suppress(OSError), a.connect(random.choice([*a.nodes, a.controller])) as link:
            link.sendall(beat())


@anybody
def unfinished_heads(a):
    head = bytes(HEAD_BYTES[a.right])
    first = header(head, 0) + head[:-2000]
    a.crowd([a.nodes[0], a.controller], LINKS[a.right], lambda _: b"\0", first=first, pause=0.5)


@anybody
def mutations(a):
    """Sound frames, in whose heads some numbers are extreme. None can take over or release the honest stream."""
    extremes = [0, 1, 2, 3, 255, 1 << 16, (1 << 32) - 1, (1 << 44) - 1, (1 << 56) - 1, 1 << 63, (1 << 64) - 1]

    def some(*values):
        return [random.choice(extremes) if isinstance(it, int) and random.random() < 0.2 else it for it in values]

    run = encode(a.run)

    def to_node():
        number = old_frame(a)
        label = [run, b"\0", number, 0, 1, BLOCK_BYTES, 0, 0, b"\1" + bytes(32), rogue.NO_FLAGS]
        via = random.choice([[b"\0\0", number, 0], [b"\1", a.target["epoch"], 0, a.frame, 0], [b"\0\1", 0, 0, 0]])
        name = [random.randrange(4), number * FRAME, number * FRAME + 5, b"\1", 0, 5]
        choices = [[b"\4", 1, run, 1, *name, *via, b"\1", 0, b"\0"], [encode(FETCH), run, b"\0", number, 0]]
        if a.right == "feed":
            choices += [
                [encode(OFFER), *label, b"\2", 0, 1, 1, 0],
                [encode(SURVEY), run, 0, 1, number, 0],
                [encode(WRITE), *label, SECRET, b"\1", 0, bytes(16), b"\1", 0, 1, 1, 1, bytes(16), b"\1", 1, 0],
                [encode(rogue.BALLOT), *label, SECRET, b"\0"],
                [encode(rogue.ACKNOWLEDGED), *label, *[0, 1, 1, 1, bytes(16), 1, 1, 1, 1, bytes(16)]],
            ]
        return frame(encode(*some(*random.choice(choices))))

    def to_controller():
        choices = [a.request(ASK_STORED, *some(0, 0, 5))]
        if a.right == "read":
            waiting = [b"\1", 5, "what", b"\2", 0, 1, 5, b"\0"]
            at = a.frame * FRAME
            choices += [beat(2, run, "nobody", *some(0, 0, at, at, at, 1), 0, *some(*waiting))] * 3
        if a.right == "feed":
            choices += [a.request(GATEWAY, *some(0, 1, 0, 1), False, False, *some(7), "", False, 0, 0)]
            choices += [beat(1, run, *some(0, 1), SECRET, *some(5), True, *some(5), 0, True, *some(0))]
        return random.choice(choices)

    places = [*a.nodes, a.controller]
    a.crowd(places, 2, lambda it: to_node() if it % len(places) < len(a.nodes) else to_controller())


def subscribe(a, number):
    return a.request(SUBSCRIBE, a.run, f"s{number}", 0, 0, 0, True)


@shape("read")
def many_names(a):
    a.crowd([a.controller], 40, lambda _: b"".join(subscribe(a, random.randrange(1300)) for _ in range(100)), pause=0.1)


def reader_beat(a, name):
    at = a.frame * FRAME
    waiting = encode(1, at, "w" * 4000, 4096, bytes(4096), 100, 0)
    return beat(2, a.run, name, 0, 0, at, at, at, a.target["epoch"], 0, waiting)


@shape("read")
def many_readers(a):
    a.crowd([a.controller], 1000, lambda it: reader_beat(a, f"s{it}") + a.request(STATUS) * 5, pause=0.3)


@shape("read")
def confirmations(a):
    def some(it):
        return a.request(CONFIRM, a.run, f"s{it}", 0, a.frame * FRAME) * 100

    a.crowd([a.controller], 40, some, pause=0.05)


def take_spare_slices(a, count=None):
    """Opens slices of the input that has ended, which holds no output back. Returns sources and incarnations."""
    lanes = range(1, count or a.target["spare_lanes"])
    replies = a.ask([a.request(OPEN, a.run, 1, lane, lane + 1, False, SECRET) for lane in lanes])
    opened = [fields[-2:] for fields in map(numbers, replies) if fields[2:4] == [0, 3]]
    a.ask([a.request(ADOPT, a.run, *it, 0, 0, 0, 1 << 40, 0, False, True, 0, SECRET) for it in opened])
    time.sleep(1)
    return opened


@shape("feed")
def surveys(a):
    """The second source has no blocks, so all the others are passed over."""
    many = b"".join(frame(encode(SURVEY, a.run, source, 1, 0, 0)) for source in [0, 1]) * 100
    a.crowd(a.nodes, 20, lambda _: many)


@shape("feed")
def offers_of_old_frames(a):
    """A node that lacks a block fetches a copy to compare the offer with."""
    labels = [a.label(number, 0, 1, BLOCK_BYTES) for number in range(max(0, a.frame - 220), a.frame - 8)]
    many = b"".join(frame(encode(OFFER, label, 0, 0, 0)) for label in labels)
    a.crowd(a.nodes, 2, lambda _: many, pause=0.01)


def gateway_report(a, id, inputs=(1, 1), is_full=False):
    """Of a standby for antenna 0, with no votes. A full one has all that a report may have."""
    text = "a" * 512
    counts = [field for number in range(64) for field in [f"{number:032}", 1 << 60]]
    health = [1, text, 64, *counts, 16, *[text, text, text, 1] * 16] if is_full else [0]
    return a.request(GATEWAY, *inputs, 0, 1, False, False, id, a.target["nodes"][0], False, 0, *health)


@shape("feed")
def unread_gateway_replies(a):
    a.ask([gateway_report(a, id) for id in range(17)])
    a.crowd([a.controller], 300, lambda id: gateway_report(a, id) * 100, reads=False, pause=1)


@shape("feed")
def many_gateways(a):
    a.crowd([a.controller], 20, lambda _: gateway_report(a, random.getrandbits(60), is_full=True))


@shape("feed")
def ballots_of_many_sources(a):
    opened = take_spare_slices(a)
    batches = [
        b"".join(ballot(a.label(a.frame + ahead, source, incarnation, 1)) for ahead in range(256))
        for source, incarnation in opened[:1]
    ]
    sources = itertools.cycle(opened)

    def some(_):
        source, incarnation = next(sources)
        tail = encode(source, incarnation, 1, 0, 0, 1, bytes(32))
        return b"".join(ballot(encode(a.run, 0, a.frame + ahead, tail)) for ahead in range(256))

    a.crowd(a.nodes[:1], 1, some, first=batches[0])


@shape("feed")
def shown_ballots(a):
    (source, incarnation), *_ = take_spare_slices(a, 3)
    page = b"\1\0\0" + bytes(2048 * 32 // 8)
    body = b"\0\0" + struct.pack("<2I", 32, BLOCK_BYTES // 32) + page * (BLOCK_BYTES // 32 // 2048)
    many = ballot(a.label(a.frame + 200, source, incarnation, BLOCK_BYTES, body), body) * 4
    a.crowd(a.nodes, 8, lambda _: many)


@shape("feed")
def marks_that_wait(a):
    """They claim more than the nodes have, so each is tried again with every tick."""
    (source, incarnation), *_ = take_spare_slices(a)
    tokens = (a.target["limit"] // FRAME) * FRAME
    many = b"".join(a.request(MARK, a.run, source, incarnation, tokens, "note", True, False, SECRET) for _ in range(120))
    a.crowd([a.controller], 66, lambda _: b"", first=many, pause=0.1)


@shape("feed")
def huge_adoptions(a):
    replies = a.ask([a.request(OPEN, a.run, 1, 1, 2, False, SECRET)])
    source, incarnation = numbers(replies[0])[-2:]

    def some(_):
        count = random.randrange(20_000, 30_000)
        return a.request(ADOPT, a.run, source, incarnation, 0, 0, count, bytes(2 * count), 1 << 40, 0, False, True, 0, SECRET)

    batch = b"".join(map(some, range(100)))
    a.crowd([a.controller], 60, lambda _: b"", first=batch, pause=0.01)


@shape("feed")
def openings(a):
    def some(_):
        lanes = [random.randrange(1, a.target["spare_lanes"]) for _ in range(50)]
        opens = [a.request(OPEN, a.run, 1, lane, lane + 1, False, SECRET) for lane in lanes]
        return b"".join(opens) + a.request(RENEW, a.run, 2, 1, True, SECRET) * 50

    a.crowd([a.controller], 80, some, pause=0.1)


@shape("feed", "control")
def unfinished_bodies(a):
    head, size = encode(PING, 0), {"feed": 7 << 20, "control": 4 << 20}[a.right]
    first = header(head, size) + head + bytes(size - (64 << 10))
    a.crowd(a.nodes[:1], 100, lambda _: bytes(600), first=first, pause=0.2)


@shape("feed")
def discarded_bodies(a):
    head = encode(PING, 0)
    message = frame(head, bytes(40 << 20))
    a.crowd(a.nodes[:1], 100, lambda _: message)


@shape("control")
def orders(a):
    a.crowd([a.controller], 8, lambda _: b"".join(a.request(TUNE, False) for _ in range(100)), pause=0.02)


@shape("control")
def switches(a):
    a.crowd([a.controller], 8, lambda _: a.request(SWITCH, 0, 0, False, False), pause=1)


@shape("control")
def staged_tables(a):
    def some(_):
        entry = encode(random.getrandbits(60), 0, os.urandom(32), 0, 1 << 20, "o" * 4000, 0, False)
        label = encode(a.run, 2, os.urandom(32), 0, 0, 1 << 20, 0, 0, 0, 0, rogue.NO_FLAGS)
        return [frame(encode(PUT, label), bytes(1 << 20)), a.request(STAGE_TABLE, a.run, entry) * 20]

    a.crowd([a.nodes[0], a.controller], 8, lambda it: some(it)[it % 2], pause=0.02)


def https(a, text, *, reads, count, source="127.0.0.2"):
    tls = ssl.create_default_context(cafile=a.folder / "authority.pem")
    a.connect = lambda address, is_deaf: tls.wrap_socket(
        dial(address, is_deaf=is_deaf, source=source), server_hostname="127.0.0.1"
    )
    a.crowd([a.target["http"]], count, text, reads=reads, pause=0.01)


def get(a, path, token=None):
    token = token or (a.folder / "watch.token").read_text().strip()
    return f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode()


PATHS = ["/", "/metrics", *(f"/api/{it}" for it in ["status", "why", "history", "program", "tables", "session"])]


@shape("watch")
def http_polls(a):
    https(a, lambda it: get(a, PATHS[it % len(PATHS)]) * 5, reads=True, count=250)


@shape("watch")
def http_unread(a):
    https(a, lambda it: get(a, PATHS[it % len(PATHS)]) * 50, reads=False, count=250)


@shape("watch")
def waterfalls(a):
    https(a, lambda it: get(a, "/api/outputs/out/waterfall"), reads=True, count=12)


def ports(a):
    return [*a.nodes, a.controller, a.target["http"], *a.target["links"]]


def strangers(a, opening, addresses=None):
    held = collections.deque(maxlen=6000)
    while True:
        with contextlib.suppress(OSError):
            held.append(dial(random.choice(addresses or ports(a)), source=f"127.0.3.{random.randrange(1, 20)}"))
            a.connected += 1
            opening(held[-1])


@shape("none")
def silent_strangers(a):
    strangers(a, lambda _: None)


@shape("none")
def garbage(a):
    strangers(a, lambda link: link.sendall(os.urandom(random.choice([1, 16, 60_000]))))


def greeting(a):
    return dial(a.controller).recv(16)


@shape("none")
def unfinished_handshakes(a):
    """Nearly all of the longest first message that TLS allows."""
    hello = b"\1" + (65_000).to_bytes(3) + bytes(63_000)
    records = b"".join(b"\x16\3\1" + (15_000).to_bytes(2) + hello[at:][:15_000] for at in range(0, 63_000, 15_000))
    opening, http = greeting(a), endpoint(a.target["http"])
    strangers(a, lambda link: link.sendall(records if link.getpeername() == http else opening + records))


@shape("none")
def replayed_hellos(a, addresses=None):
    """Each costs the server a key exchange and a signature, and the caller nothing."""
    tls, outgoing = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="retune").do_handshake()
    hello, opening, http = outgoing.read(), greeting(a), endpoint(a.target["http"])
    strangers(a, lambda link: link.sendall(hello if link.getpeername() == http else opening + hello), addresses)


@shape("none")
def hellos_at_the_controller(a):
    replayed_hellos(a, [a.controller])


@shape("none")
def wrong_tokens(a):
    https(a, lambda it: get(a, "/" + "x" * 60_000 * (it % 2), "wrong"), reads=True, count=300)


@shape("none")
def slow_requests(a):
    https(a, lambda _: b"G", reads=False, count=400)


def heap(number, items, payload):
    words = [1 << 63 | id << 48 | value % (1 << 48) for id, value in ({1: number} | items).items()]
    return struct.pack(f">4BHH{len(words) + 1}Q", 0x53, 4, 2, 6, 0, len(words) + 1, *words, 0x3300 << 48) + payload


def packets(a, source, make):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind((source, 0))
        for number in itertools.count():
            a.sent += sender.sendto(make(number), endpoint(random.choice(a.target["ports"])))
            time.sleep(0.001 if number % 20 == 0 else 0)


@shape("none")
def foreign_heaps(a):
    def make(number):
        return heap(number, {2: 4096, 3: 0, 4: 4096, 0x1600: (a.frame + number % 9) * FRAME, 6: 2}, bytes(4096))

    packets(a, "127.0.2.1", make)


@shape("none")
def forged_rubbish(a):
    """From a digitiser's address: damaged packets, and parts of heaps that are huge or far from the stream."""

    def make(number):
        length, offset = random.choice([1, 5000, 1 << 30, (1 << 48) - 1]), random.choice([0, 7, 1 << 29])
        items = {2: length, 3: offset, 4: 100, 0x1600: random.getrandbits(48), 0x3101: random.randrange(4)}
        return random.choice([os.urandom(200), heap(number << 8, items, bytes(100))])

    packets(a, "127.0.1.2", make)


def gateway_ids(a):
    """In a reply, each gateway's id is followed by the address of its link."""
    (reply,) = a.ask([gateway_report(a, 1, inputs=(0, 1))])
    ids = {}
    for link in a.target["links"]:
        before = reply[: reply.index(link.encode()) - 1]
        ids[link] = numbers(before[-16:])[-1]
    return ids


def link_body(holes=0, supplies=0):
    """It asks for the first byte so many times, and supplies so many empty runs. Neither changes the stream."""
    summary = encode(1, 0, 1, 0, holes, b"\0\0\1" * holes) if holes else encode(0)
    return encode(summary, supplies, b"\0\0\0" * supplies, False)


def call_gateways(a, body, count):
    ids, links = gateway_ids(a), a.target["links"]

    def some(number):
        return frame(encode(number + 1, ids[links[number % len(links)]], 1, rogue.crc32c(body)), body)

    a.crowd(links, count, functools.cache(some), pause=0.01)


@shape("gateway")
def many_standbys(a):
    call_gateways(a, link_body(), 70)


@shape("gateway")
def huge_summaries(a):
    call_gateways(a, link_body(holes=2_500_000), 30)


@shape("gateway")
def many_supplies(a):
    call_gateways(a, link_body(supplies=2_500_000), 30)


@shape("gateway")
def reported_standbys(a):
    a.crowd([a.controller], 2, lambda _: gateway_report(a, random.getrandbits(60), inputs=(0, 1)), pause=0.1)


@shape("gateway")
def unfinished_summaries(a):
    head = encode(1, 1, 1, 0)
    a.crowd(a.target["links"], 70, lambda _: bytes(600), first=header(head, 4 << 20) + head + bytes(3 << 20), pause=0.2)
