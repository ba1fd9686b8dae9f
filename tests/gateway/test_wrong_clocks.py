"""A digitiser whose clock is wrong costs the others nothing, and its own samples are salvaged."""

import signal
import time
from functools import partial

import edge_tools
import numpy as np
import pytest
from edge_tools import (
    ANTENNAS,
    CHANNELS,
    HEAP,
    RATE,
    Digitisers,
    chain,
    mark,
    read_by_rare_tokens,
    stop_and_audit,
    take_one_burst,
)
from salvage import assert_conserved
from test_gateways import missing, submit
from testbed import Call, Reader, Shim, eventually, require

Gateway = partial(edge_tools.Gateway, origin=0)
"""The first heaps that it hears are seldom those of sample 0."""


def submit_and_keep(bed, **options):
    """All input stays there to be looked at, although it is read."""
    chain(bed, live=True, **options)
    require(
        bed.run("submit", bed.folder / "chain.toml", "--fixed-tables", "--keep", "600").returncode == 0,
        "a run",
    )


def start_with_one_wrong_clock(bed, head_start):
    submit(bed)
    gateway = Gateway(bed, "gateway")
    array = Digitisers(bed, {0: [gateway]} if head_start else dict.fromkeys(range(ANTENNAS), [gateway]))
    array.errors[0] = 1024 * HEAP
    array.start()
    time.sleep(0.15)
    array.routes = dict.fromkeys(range(ANTENNAS), [gateway])
    time.sleep(2)
    first = array.sent
    time.sleep(3)

    lost = missing(bed, first, array.sent, slice(1, None))

    assert lost < 0.1, f"{lost:.0%} of the seven sound antennas is zeros: {gateway.counts}"
    stop_and_audit(bed, array, gateway)


def test_one_digitiser_with_a_wrong_clock_does_not_cost_the_others_their_samples(bed):
    """Its clock is 42 s ahead, and it starts 0.15 s before the other seven, which is within `--wait`."""
    start_with_one_wrong_clock(bed, head_start=True)


def test_control_a_wrong_clock_that_starts_with_the_others_is_outvoted(bed):
    start_with_one_wrong_clock(bed, head_start=False)


@pytest.mark.parametrize("heaps_ahead", [pytest.param(0, id="control"), 75])
def test_a_clock_that_runs_ahead_for_a_while_gives_no_wrong_samples(bed, heaps_ahead):
    """One clock of eight is 3 s ahead for 2 s. Its right samples for the same places come afterwards."""
    submit(bed)
    gateway = Gateway(bed, "gateway")
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), [gateway]))
    array.start()
    go_on(array, 1)
    array.errors[0] = heaps_ahead * HEAP
    go_on(array, 2)
    array.errors[0] = 0
    right_from = array.sent + HEAP
    go_on(array, 5)

    flags = stop_and_audit(bed, array, gateway)

    assert len(flags) * CHANNELS > right_from + 4 * array.rate
    assert not array.lost(flags)[right_from // CHANNELS :].any()
    assert gateway.counts["early"] >= sum(not it.is_right for it in array.heaps)


def believed_before(position, array):
    """Silences the array, and returns its heaps. Wrong timestamps before `position` count as right.

    Until a majority of the antennas is heard, no receiver can tell a clock that is ahead from a late start.
    """
    array.reroute({})
    return [it._replace(is_right=True) if it.position < position else it for it in array.heaps]


def fall_silent_beside_a_wrong_clock(bed, were_heard, seconds=3):
    """One slice has only one digitiser, whose clock is 42 s ahead. The seven of the other are silent for some seconds."""
    submit(bed)
    lone, rest = (
        Gateway(bed, "lone", "--slice", "antenna=0..1"),
        Gateway(bed, "rest", "--slice", "antenna=1..8"),
    )
    routes = {antenna: [rest if antenna else lone] for antenna in range(ANTENNAS)}
    array = Digitisers(bed, routes if were_heard else {0: [lone]})
    array.errors[0] = 1024 * HEAP
    array.start()
    await_packets(lone)
    for routes_now, lasting in [(array.routes, 3), ({0: [lone]}, seconds)]:
        array.routes, end = routes_now, array.sent + lasting * array.rate
        require(eventually(lambda end=end: array.sent >= end, 60 + lasting), "the digitisers to go on")
    assert eventually(lambda: mark(bed, "ingested") >= end, 60), "output waits for the silent slice"
    array.routes = routes
    first = array.sent + array.rate

    lost = missing(bed, first, first + array.rate, slice(1, None))

    assert lost < 0.1, f"{lost:.0%} of the seven sound antennas is zeros: {rest.counts}"
    stop_and_audit(bed, array if were_heard else believed_before(first, array), lone, rest)


def test_a_slice_that_falls_silent_does_not_follow_a_neighbours_wrong_clock(bed):
    fall_silent_beside_a_wrong_clock(bed, were_heard=True)


def test_a_slice_that_starts_late_does_not_follow_a_neighbours_wrong_clock(bed):
    fall_silent_beside_a_wrong_clock(bed, were_heard=False)


def test_a_slice_that_starts_over_a_minute_late_does_not_follow_a_neighbours_wrong_clock(bed):
    fall_silent_beside_a_wrong_clock(bed, were_heard=False, seconds=62)


def test_a_silent_slice_whose_gateway_is_restarted_goes_on_beside_a_jump_that_it_had_borne_out(bed):
    """All digitisers begin three minutes after the origin, so the lone one's jump is right."""
    submit(bed)
    lone, rest = (
        Gateway(bed, "lone", "--slice", "antenna=0..1"),
        Gateway(bed, "rest", "--slice", "antenna=1..8"),
    )
    array, jump = (
        Digitisers(bed, {antenna: [rest if antenna else lone] for antenna in range(ANTENNAS)}),
        4096 * HEAP,
    )
    for antenna in range(ANTENNAS):
        array.errors[antenna] = jump
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > jump, 60), "samples to flow")
    array.routes = {0: [lone]}
    rest.process.terminate()
    rest.process.wait(60)
    Gateway(bed, "again", "--slice", "antenna=1..8")
    end = jump + array.sent + array.rate

    assert eventually(lambda: mark(bed, "ingested") > end, 60), "output waits for the silent slice"


def test_a_slice_that_is_silent_for_longer_than_the_longest_gap_takes_its_digitisers_back(bed):
    """The lone digitiser is right, and has three outages while the others are dead. Each is half the longest gap."""
    submit(bed)
    gap = ("--longest-gap", 2 * RATE)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", *gap)
    rest = Gateway(bed, "rest", "--slice", "antenna=1..8", *gap)
    array = Digitisers(bed, {0: [lone]})
    array.start()
    for routes in [{}, {0: [lone]}] * 3:
        go_on(array, 1)
        array.routes = routes
    end = array.sent
    assert eventually(lambda: mark(bed, "ingested") > end, 60), "output waits for the silent slice"

    assert_the_rest_are_taken(bed, array, rest, lone)


def start_a_wrong_clock(bed, error, *gateways):
    """Returns once these gateways of the first antenna have heard it."""
    array = Digitisers(bed, {0: gateways})
    array.errors[0] = error
    array.start()
    await_packets(*gateways)
    return array


def await_packets(*gateways):
    require(eventually(lambda: all(it.counts.get("packets") for it in gateways), 60), "packets to be heard")


def furthest(bed):
    return max(source["acknowledged"] for source in mark(bed, "sources"))


def go_on(array, seconds):
    end = array.sent + seconds * array.rate
    require(eventually(lambda: array.sent > end, 60 + seconds), "the digitisers to go on")


def assert_the_rest_are_taken(bed, array, rest, *others):
    """The other seven digitisers begin. `others` are the gateways of the first."""
    array.routes = array.routes | dict.fromkeys(range(1, ANTENNAS), [rest])
    first = array.sent + array.rate
    assert missing(bed, first, first + array.rate, slice(1, None)) < 0.1
    stop_and_audit(bed, array, rest, *others)


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_slice_does_not_follow_a_wrong_clock_whose_gateway_was_restarted(bed, is_forgotten):
    """If the controller is restarted too, nobody remembers the jump."""
    submit(bed)
    lone, error = Gateway(bed, "lone", "--slice", "antenna=0..1"), 1024 * HEAP
    array = start_a_wrong_clock(bed, error, lone)
    if not is_forgotten:
        go_on(array, 2)
    array.reroute({})
    lone.process.terminate()
    lone.process.wait(60)
    if is_forgotten:
        bed.signal(["controller"], signal.SIGKILL)
        bed.processes["controller"].wait()
        bed.spawn("controller", bed.processes["controller"].args)
    lone, rest = (
        Gateway(bed, "again", "--slice", "antenna=0..1"),
        Gateway(bed, "rest", "--slice", "antenna=1..8"),
    )
    array.routes = {0: [lone]}
    go_on(array, 2)
    assert eventually(lambda: mark(bed, "ingested") > array.rate, 60), "output waits for the silent slice"

    assert_the_rest_are_taken(bed, array, rest, lone)


def test_a_slice_does_not_follow_a_wrong_clock_that_a_standby_no_longer_hears(bed):
    submit(bed)
    lone, standby = (Gateway(bed, name, "--slice", "antenna=0..1") for name in ["lone", "standby"])
    rest = Gateway(bed, "rest", "--slice", "antenna=1..8")
    array = start_a_wrong_clock(bed, 4096 * HEAP, lone, standby)
    array.routes = {0: [lone]}
    go_on(array, 64)
    end = array.sent - 10 * array.rate
    assert eventually(lambda: mark(bed, "ingested") > end, 60), "output waits for the silent slice"

    assert_the_rest_are_taken(bed, array, rest, lone, standby)


def test_a_slice_does_not_follow_a_wrong_clock_whose_digitiser_has_stopped(bed):
    """Output gets as far as the time for which it sent, and all its samples are salvaged."""
    submit(bed)
    lone, rest = (
        Gateway(bed, "lone", "--slice", "antenna=0..1"),
        Gateway(bed, "rest", "--slice", "antenna=1..8"),
    )
    array = start_a_wrong_clock(bed, 4096 * HEAP, lone)
    go_on(array, 5)
    end = array.reroute({}) - array.rate
    go_on(array, 3)
    assert eventually(lambda: mark(bed, "ingested") > end, 60), "output waits for the silent slice"

    assert_the_rest_are_taken(bed, array, rest, lone)


def test_a_slice_does_not_follow_a_wrong_clock_whose_buffer_fills_while_nodes_hang(bed):
    submit(bed)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", "--buffer", "256KiB")
    array = start_a_wrong_clock(bed, 1024 * HEAP, lone)
    bed.signal(bed.names, signal.SIGSTOP)
    require(eventually(lambda: lone.counts.get("overflowed", 0) > 8, 60), "its buffer to fill")
    bed.signal(bed.names, signal.SIGCONT)
    rest = Gateway(bed, "rest", "--slice", "antenna=1..8")
    go_on(array, 2)
    assert eventually(lambda: mark(bed, "ingested") > array.rate, 60), "output waits for the silent slice"

    assert_the_rest_are_taken(bed, array, rest, lone)


def test_a_slice_does_not_follow_a_wrong_clock_whose_buffer_fills_while_disks_fail(bed):
    """The nodes refuse its blocks, but not for want of room."""
    broken = bed.folder / "broken"
    bed.start(3, shim=Shim(bed.folder, "failing_syncs", FAIL_WHILE=broken))
    submit_and_keep(bed)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", "--buffer", "256KiB")
    rest = Gateway(bed, "rest", "--slice", "antenna=1..8")
    for output in ["beams", "real"]:
        Reader(bed.cluster, output)
    array = start_a_wrong_clock(bed, 4096 * HEAP, lone)
    broken.touch()
    before = lone.counts.get("overflowed", 0)
    require(eventually(lambda: lone.counts.get("overflowed", 0) > before + 8, 60), "its buffer to fill")
    broken.unlink()
    end = array.sent
    require(eventually(lambda: mark(bed, "ingested") > end, 60), "the disks to be used again")

    assert_the_rest_are_taken(bed, array, rest, lone)


def test_a_slice_does_not_follow_a_clock_that_goes_wrong_by_a_few_heaps(bed):
    """So few may also have been lost on the way. Here they last for over three seconds."""
    submit(bed, rate=10_000)
    lone, rest = (
        Gateway(bed, "lone", "--slice", "antenna=0..1"),
        Gateway(bed, "rest", "--slice", "antenna=1..8"),
    )
    array = Digitisers(bed, {0: [lone]}, rate=10_000)
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 0, 60), "the silent slice to follow")
    array.errors[0] = 16 * HEAP
    go_on(array, 3)

    first = array.reroute(array.routes | dict.fromkeys(range(1, ANTENNAS), [rest])) + array.rate
    assert missing(bed, first, first + array.rate, slice(1, None)) < 0.1
    stop_and_audit(bed, believed_before(first, array), lone, rest)


def test_output_goes_on_past_a_lone_jump_while_a_reader_waits_for_a_rare_output(bed):
    """No other digitiser bears the jump out, so its samples are salvaged. The rare token is due after 6.6 s."""
    bed.start(3, disk="80MiB")
    submit_and_keep(bed, rare=128, rate=20_000)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", "--buffer", "512KiB")
    rest = Gateway(bed, "rest", "--slice", "antenna=1..8")
    tokens, array = read_by_rare_tokens(bed, 128), Digitisers(bed, {0: [lone]}, rate=20_000)
    array.start()
    go_on(array, 2)

    jumped_at, array.errors[0] = array.sent, 3072 * HEAP

    assert eventually(lambda: tokens, 60), f"output has stopped: {lone.counts}"
    flags = stop_and_audit(bed, array, lone, rest)
    assert not array.lost(flags)[: jumped_at // CHANNELS, 0].any(), "samples from before the jump are zeros"


@pytest.mark.parametrize("heaps_ahead", [128, 1024])
def test_a_slice_does_not_follow_a_wrong_clock_whose_gateway_is_short_of_room(bed, heaps_ahead):
    """The clock is 5 s or 42 s ahead. Neither the cluster nor the buffer holds more than 3 s."""
    bed.start(3, disk="4MiB").submit(chain(bed, live=True, copies=True), fixed_tables=True)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", "--buffer", "256KiB")
    rest, samples, flags = Gateway(bed, "rest", "--slice", "antenna=1..8"), [], []
    for output, parts in dict(beams=[], real=[], stored_antennas=samples, stored_arrived=flags).items():
        Call(parts.extend, bed.cluster.read(output))
    array = start_a_wrong_clock(bed, heaps_ahead * HEAP, lone)
    require(eventually(lambda: lone.counts["overflowed"] > 0, 60), "its buffer to fill")
    full_at = array.sent
    assert eventually(lambda: mark(bed, "ingested") > full_at, 60), "output waits for the silent slice"

    first = array.reroute(array.routes | dict.fromkeys(range(1, ANTENNAS), [rest])) + array.rate
    go_on(array, 2)
    end = array.reroute(dict.fromkeys(range(1, ANTENNAS), [rest]))

    def read():
        return min(sum(map(len, samples)), sum(map(len, flags)) * CHANNELS)

    assert eventually(lambda: read() >= end, 60), "output has stopped"
    sent = [it for it in believed_before(first, array) if it.antenna == 0 or it.position < end]
    for gateway in [lone, rest]:
        gateway.process.terminate()
        gateway.last_counts()
    samples, flags = np.concatenate(samples[:])[:end], np.concatenate(flags[:])[: end // CHANNELS]
    assert flags[first // CHANNELS :, 1:].mean() > 0.9
    assert_conserved(sent, samples, flags, bed.folder / "salvage")


def test_a_slice_does_not_follow_a_wrong_clock_while_a_reader_has_just_stopped(bed):
    """Its digitisers begin before the reader goes on, so the zeros have freed no room."""
    bed.start(3, disk="16MiB").submit(chain(bed, live=True), fixed_tables=True)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", "--buffer", "256KiB")
    rest, beams = Gateway(bed, "rest", "--slice", "antenna=1..8"), bed.cluster.read("beams")
    Reader(bed.cluster, "real")
    array = Digitisers(bed, {0: [lone]})
    array.errors[0] = 1024 * HEAP
    array.start()
    go_on(array, 5)
    array.routes = array.routes | dict.fromkeys(range(1, ANTENNAS), [rest])
    Call(list, beams)

    assert eventually(lambda: rest.counts["heaps"] > 0, 5), f"all its heaps are late: {rest.counts}"


def test_a_lone_jump_that_overflows_the_buffer_between_the_bursts_of_a_reader_is_salvaged(bed):
    """No receiver can tell whether the jump is right, so the stream gets flagged zeros at the sample rate."""
    bed.start(3, disk="80MiB")
    submit_and_keep(bed)
    lone = Gateway(bed, "lone", "--slice", "antenna=0..1", "--buffer", "512KiB")
    rest = Gateway(bed, "rest", "--slice", "antenna=1..8")
    beams, array = iter(bed.cluster.read("beams")), Digitisers(bed, {0: [lone]})
    Reader(bed.cluster, "real")
    array.start()
    go_on(array, 2)
    array.errors[0] = 6400 * HEAP
    jumped_at = array.sent + HEAP
    go_on(array, 1)
    take_one_burst(bed, beams)
    require(eventually(lambda: lone.counts["overflowed"] > 0, 60), "its buffer to fill")

    after_the_jump = stop_and_audit(bed, array, lone, rest)[jumped_at // CHANNELS :]

    assert len(after_the_jump) * CHANNELS > array.rate and not after_the_jump.any()


def test_the_last_samples_of_a_lone_digitiser_come_out_although_its_gateway_is_restarted(bed):
    """Its clock is right, and it begins a second after the origin. Output trails by that second, which is salvaged."""
    submit(bed)
    lone, rest = (
        Gateway(bed, "lone", "--slice", "antenna=0..1"),
        Gateway(bed, "rest", "--slice", "antenna=1..8"),
    )
    array = Digitisers(bed, {0: [lone]}, first=24 * HEAP)
    array.start()
    go_on(array, 3)
    array.reroute({})
    lone.process.terminate()
    lone.process.wait(60)
    again = Gateway(bed, "again", "--slice", "antenna=0..1")
    end = furthest(bed)

    assert eventually(lambda: mark(bed, "ingested") >= end, 120), "their output still waits"
    assert stop_and_audit(bed, array, rest, again)[:, 0].sum() * CHANNELS > array.rate
