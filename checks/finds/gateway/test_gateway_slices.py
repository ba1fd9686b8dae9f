"""Gateways of several slices of one input."""

import time

import pytest
from edge_tools import heap, mark
from gateway_kit import Array, FEngines, Plain, audit, await_flags, start, stop
from salvage import Salvage, Sent
from testbed import Reader, eventually, require


def digitiser_restarts(bed, slices):
    """Antenna 0's digitiser says stop, and is back two seconds later. The other three never pause."""
    telescope, hearers = Plain().submit(bed), {}
    for first, end in slices:
        gateway = start(bed, f"from{first}", telescope, "--close", f"--slice=antenna={first}..{end}")
        hearers |= {antenna: [gateway] for antenna in range(first, end)}
    array, reader = Array(bed, telescope, lambda _, lane: hearers[lane]), Reader(bed.cluster, "samples")
    await_flags(bed, telescope, telescope.rate)
    (gateway,), hearers[0] = hearers[0], []
    array.sockets[0].sendto(heap(1 << 20, {6: 2}), gateway.address)
    time.sleep(2)
    hearers[0], wanted = [gateway], array.sent + telescope.rate
    eventually(lambda: reader.tokens >= wanted or reader.call.ends_within(0), 15)
    exits = {name: it.poll() for name, it in bed.processes.items() if name.startswith("from")}
    sources = [(it["range"], it["acknowledged"]) for it in mark(bed, "sources") if it["input"] == "antennas"]
    assert reader.tokens >= wanted, (
        f"the stream ended at {reader.tokens}; acknowledged: {sources}; exits: {exits}"
    )


@pytest.mark.open_bug("B53")
def test_one_digitisers_stop_does_not_end_the_stream_while_other_slices_hear_theirs(bed):
    digitiser_restarts(bed, [(0, 1), (1, 4)])


def test_control_one_digitisers_stop_does_not_end_the_stream_of_one_gateway(bed):
    digitiser_restarts(bed, [(0, 4)])


def other_slice_ends(bed, closes):
    """The gateway of antenna 0 stops, and its slice may be closed. The other three antennas send for four more seconds."""
    telescope = Plain().submit(bed, keep=60)
    short = start(bed, "short", telescope, "--slice=antenna=0")
    long = start(bed, "long", telescope, "--slice=antenna=1..4")
    array = Array(bed, telescope, lambda _, lane: [long if lane else short])
    await_flags(bed, telescope, telescope.rate)
    stop(short)
    for name in ["arrived", "antennas"] if closes else []:
        require(
            bed.run("feed", name, "--slice=antenna=0", "--close").returncode == 0, "the slice to be closed"
        )
    time.sleep(4)
    array.send_to()
    time.sleep(0.5)
    require(long.dropped_packets() == 0, "the system to drop no packet")
    long.process.terminate()
    long.process.wait(30)
    time.sleep(0.5)
    path, heard = bed.folder / "dump.npy", long.counts["packets"] // 3 * telescope.heap
    last = range(heard - telescope.rate, heard)
    sent = [Sent(last.start, lane, telescope.sky(last.start, last.stop)[:, lane]) for lane in [1, 2, 3]]
    is_salvaged = all(Salvage(long.salvage).holds(it).all() for it in sent)
    done = bed.run("dump", f"--from={last.start}", f"--to={last.stop}", "--slice=antenna=1..4", "-o", path)
    counts = {name: long.counts[name] // 3 for name in ["real_samples", "salvaged_samples"]}
    story = f"{heard} tokens were heard: {counts}, exit {long.process.poll()}; a dump of the last second says {done.stderr}"
    assert is_salvaged or done.returncode == 0, story


@pytest.mark.open_bug("B53")
def test_samples_that_are_heard_after_another_slices_end_can_be_dumped_or_are_salvaged(bed):
    other_slice_ends(bed, closes=True)


def test_control_samples_that_are_heard_after_another_slice_has_fallen_silent(bed):
    other_slice_ends(bed, closes=False)


def deafness(bed, slices, slice_of):
    telescope = FEngines().submit(bed)
    active, other, standby = (
        start(bed, f"gateway{n}", telescope, "--slice", slices[n % 2]) for n in range(3)
    )
    hearers = [[active, standby], [other]]
    Array(bed, telescope, lambda _, lane: hearers[slice_of(*lane)])
    await_flags(bed, telescope, telescope.rate)
    require(standby.roles == ["standby"], "no takeover yet")
    hearers[0] = [standby]
    assert eventually(lambda: "active" in standby.roles, 8), (
        "the active gateway has heard nothing for 8 s, and is still active"
    )


@pytest.mark.open_bug("C85")
def test_a_standby_of_a_slice_of_channels_takes_over_from_a_deaf_gateway(bed):
    deafness(bed, ["channel=0..16", "channel=16..32"], lambda antenna, group: group)


def test_control_a_standby_of_a_slice_of_antennas_takes_over_from_a_deaf_gateway(bed):
    deafness(bed, ["antenna=0..2", "antenna=2..4"], lambda antenna, group: antenna // 2)


def pooling(bed, ids):
    """The active gateway still has `ids`, from before antenna 3 got a new engine. Only the standby hears antenna 1."""
    telescope = FEngines().submit(bed)
    active = start(bed, "active", telescope, "--slice=antenna=0..2", f"--antenna-ids={ids}")
    other = start(bed, "other", telescope, "--slice=antenna=2..4", "--antenna-ids=0,1,2,3")
    standby = start(bed, "standby", telescope, "--slice=antenna=0..2", "--antenna-ids=0,1,2,3")
    Array(bed, telescope, lambda _, lane: [[active, standby], [standby], [other], [other]][lane[0]])
    await_flags(bed, telescope, 4 * telescope.rate)
    shares = audit(bed, telescope, telescope.rate, 4 * telescope.rate)[0].mean(axis=(0, 2))
    assert shares[1] > 0.5, (
        f"shares of real samples: {shares}; the standby has salvaged {standby.counts['salvaged_samples']}"
    )


@pytest.mark.open_bug("B62")
def test_gateways_pool_although_another_slice_has_a_new_id(bed):
    pooling(bed, "0,1,2,9")


def test_control_gateways_with_the_same_ids_pool(bed):
    pooling(bed, "0,1,2,3")
