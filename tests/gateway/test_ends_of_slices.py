"""What ends a stream that has several gateways, and what is left beyond that end."""

import time

import pytest
from edge_tools import heap, mark
from gateway_kit import Array, Plain, await_flags, start, stop, to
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


def test_samples_that_are_heard_after_another_slices_end_can_be_dumped_or_are_salvaged(bed):
    other_slice_ends(bed, closes=True)


def test_control_samples_that_are_heard_after_another_slice_has_fallen_silent(bed):
    other_slice_ends(bed, closes=False)


def deaf_for_a_while(bed, says_stop):
    """Both gateways have `--close`. Antenna 0 falls silent, and the standby then hears nothing for 6.5 s."""
    telescope = Plain().submit(bed)
    active, standby = (start(bed, name, telescope, "--close") for name in ["active", "standby"])
    array, reader = Array(bed, telescope, to(active, standby)), Reader(bed.cluster, "samples")
    await_flags(bed, telescope, telescope.rate)
    array.route = lambda _, lane: [active] if lane else []
    for gateway in [active, standby] if says_stop else []:
        array.sockets[0].sendto(heap(1 << 20, {6: 2}), gateway.address)
    time.sleep(6.5)
    array.send_to(active, standby)
    await_flags(bed, telescope, array.sent + 2 * telescope.rate)
    require(standby.roles == ["standby"], "no takeover yet")
    active.process.kill()
    assert not reader.call.ends_within(5), (
        f"the standby took over and closed the stream at {reader.tokens}, while all digitisers send"
    )


def test_a_standby_that_was_deaf_after_a_stop_heap_does_not_close_the_stream_later(bed):
    deaf_for_a_while(bed, says_stop=True)


def test_control_a_standby_that_was_deaf_takes_over_and_goes_on(bed):
    deaf_for_a_while(bed, says_stop=False)


@pytest.mark.parametrize("lost_heaps", [0, 10])
def test_all_slices_end_once_all_digitisers_are_silent_though_one_hears_no_stop(bed, lost_heaps):
    telescope = Plain().submit(bed)
    gateways = [
        start(bed, f"from{it[0]}", telescope, "--close", f"--slice=antenna={it}") for it in ["0..2", "2..4"]
    ]
    array, reader = (
        Array(bed, telescope, lambda _, lane: [gateways[lane // 2]]),
        Reader(bed.cluster, "samples"),
    )
    await_flags(bed, telescope, telescope.rate)
    end = array.sent + telescope.rate
    ends = [end, end - lost_heaps * telescope.heap]
    array.route = lambda position, lane: [gateways[lane // 2]] * (position < ends[lane // 2])
    require(eventually(lambda: array.sent >= end, 20), "the last heaps to be sent")
    for lane in [0, 1]:
        array.sockets[lane].sendto(heap(1 << 20, {6: 2}), gateways[0].address)
    assert [it.process.wait(60) for it in gateways] == [0, 0]
    assert reader.call.ends_within(30) and reader.tokens == end
