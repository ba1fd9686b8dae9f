"""Whatever either of two gateways has heard is stored, or salvaged if the standby cannot supply it in time."""

import os
import signal
import socket
import time

import numpy as np
import pytest

from control_plane import Proxy, cluster_file
from edge_tools import (
    ANTENNAS,
    CHANNELS,
    HEAP,
    Digitisers,
    Gateway,
    chain,
    heap,
    mark,
    read_by_rare_tokens,
    stop_and_audit,
    stored,
    take_one_burst,
)
from salvage import Salvage, assert_conserved
from testbed import Reader, eventually, free_port, require

PATIENCE = 60
NO_LINK = ("--advertise", "127.0.0.1:1")
"""Nobody can call a gateway with these options."""


def start(bed, *options):
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    active, standby = Gateway(bed, "active", *options), Gateway(bed, "standby", *options)
    require(standby.roles == ["standby"], "a standby")
    array = Digitisers(bed, to_all(active, standby))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")
    return active, standby, array


def to_all(*gateways):
    return dict.fromkeys(range(ANTENNAS), gateways)


def send_heaps(array, count):
    end = array.sent + (count + 1) * HEAP
    require(eventually(lambda: array.sent >= end, PATIENCE), "the digitisers to go on")


def let_only_the_standby_hear_some_heaps(active, standby, array, usual=None):
    """Returns those heaps. All others go by the `usual` routes, which by default lead to both gateways."""
    usual = usual or to_all(active, standby)
    first = array.reroute(usual | {3: [standby]})
    send_heaps(array, 2)
    end = array.reroute(usual)
    return [it for it in array.heaps if it.antenna == 3 and first <= it.position < end]


def assert_only_these_are_salvaged(bed, array, heaps, active, standby):
    """Demands flagged zeros for these heaps and for no others, and their exact bytes in the standby's salvage file."""
    end = array.sent
    assert eventually(lambda: mark(bed, "ingested") >= end, PATIENCE), "the stream has stopped"
    flags = stop_and_audit(bed, array, active, standby)[: end // CHANNELS]
    is_lost, salvage = array.lost(flags), Salvage(standby.salvage)
    require(heaps, "heaps that only the standby heard")
    for it in heaps:
        place = slice(it.position // CHANNELS, (it.position + HEAP) // CHANNELS), it.antenna
        assert not flags[place].any(), f"the heap at {it.position} was awaited"
        assert salvage.holds(it).all(), f"the heap at {it.position} is lost"
        is_lost[place] = False
    assert not is_lost.any(), "heaps that the active gateway heard are zeros"


def assert_all_is_stored(bed, array, end):
    assert eventually(lambda: mark(bed, "ingested") >= end, PATIENCE), "the stream has stopped"
    flags = stored(bed, "arrived", 0, end)
    assert len(flags) * CHANNELS == end
    assert not (lost := np.count_nonzero(array.lost(flags))), f"{lost} stretches are zeros"
    assert np.array_equal(stored(bed, "antennas", 0, end), array.expected(flags))


def require_supplies(*gateways):
    """Shows that the case happened. A takeover is the other way for a standby's samples to get in."""
    has_helped = lambda: any(it.counts["supplied_samples"] > 0 or len(it.roles) > 1 for it in gateways)
    require(eventually(has_helped, PATIENCE), "heaps to be missed")


def test_a_short_pause_that_overflows_the_active_gateways_socket_loses_nothing(bed):
    """The pause is too short for a takeover. Rubbish fills the socket, as a faster stream would."""
    active, _, array = start(bed)
    with open("/proc/sys/net/core/rmem_max") as limit:
        socket_bytes = 2 * min(int(limit.read()), 256 << 20)

    bed.signal(["active"], signal.SIGSTOP)
    # The thread that reads the socket goes on until another has had a core, and has taken the signal.
    os.waitid(os.P_PID, active.process.pid, os.WSTOPPED)
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        for size in [60_000] * (socket_bytes // 50_000) + [1000] * 100:
            stranger.sendto(bytes(size), active.address)
    send_heaps(array, 1)
    bed.signal(["active"], signal.SIGCONT)

    require_supplies(active)
    assert_all_is_stored(bed, array, array.sent)


class Stalling:
    """A digitiser's socket that stands still once, before it sends the heap at `position`."""

    def __init__(self, array, antenna, position):
        self.array, self.socket, self.position = array, array.sockets[antenna], position

    def sendto(self, *arguments):
        if self.array.sent == self.position:
            self.position = None
            time.sleep(0.5)
        self.socket.sendto(*arguments)


def test_control_a_sender_that_stands_still_costs_only_the_heaps_that_it_sent_late(bed):
    """It does so before one heap and again within it, as it may on a crowded machine."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    array = Digitisers(bed, to_all(Gateway(bed, "active"), Gateway(bed, "standby")))
    for antenna in [0, 5]:
        array.sockets[antenna] = Stalling(array, antenna, 25 * HEAP)
    array.start()

    assert_all_is_stored(bed, array, 50 * HEAP)
    assert (25 * HEAP, 5) in array.late


def test_gateways_that_each_miss_other_antennas_make_whole_samples(bed):
    active, standby, array = start(bed)

    array.routes = {antenna: [standby if antenna % 2 else active] for antenna in range(ANTENNAS)}
    send_heaps(array, 25)
    array.routes = to_all(active, standby)

    require_supplies(active, standby)
    assert_all_is_stored(bed, array, array.sent)


def test_a_standby_that_is_told_to_stop_first_hands_over_what_only_it_has_heard(bed):
    active, standby, array = start(bed)

    let_only_the_standby_hear_some_heaps(active, standby, array)
    send_heaps(array, 1)
    standby.process.terminate()

    require_supplies(active)
    assert standby.process.wait(PATIENCE) == 0
    assert_all_is_stored(bed, array, array.sent)


def test_a_standby_that_is_told_to_stop_salvages_what_the_cluster_has_not_taken(bed):
    _, standby, array = start(bed)

    bed.signal([name for name in bed.processes if name not in ["active", "standby"]], signal.SIGSTOP)
    send_heaps(array, 10)
    array.reroute({})
    standby.process.terminate()

    assert standby.last_counts()["salvaged_samples"] >= 5 * ANTENNAS * HEAP
    salvage = Salvage(standby.salvage)
    assert all(salvage.holds(it).all() for it in array.heaps[-5 * ANTENNAS :])


def test_the_stream_ends_with_the_last_heaps_that_either_gateway_heard(bed):
    """The active gateway misses them, and hears the stop."""
    active, standby, array = start(bed, "--close")

    array.routes = to_all(standby)
    send_heaps(array, 2)
    end, array.routes = array.sent, {}
    send_heaps(array, 1)
    for sender in array.sockets:
        for gateway in [active, standby]:
            sender.sendto(heap(1 << 30, {6: 2}), gateway.address)

    assert [gateway.process.wait(PATIENCE) for gateway in [active, standby]] == [0, 0]
    assert min(source["end"] for source in mark(bed, "sources") if source["input"] == "antennas") >= end
    assert_all_is_stored(bed, array, end)


def test_a_gateway_that_is_paused_for_seconds_keeps_what_only_it_has_heard(bed):
    """The nodes hang, so it holds samples from before its standby was started. Nobody waits for those."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    first = Gateway(bed, "first")
    array = Digitisers(bed, to_all(first))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")
    stored_before = mark(bed, "ingested")
    bed.signal(bed.names, signal.SIGSTOP)
    send_heaps(array, 50)
    second = Gateway(bed, "second")
    shared_from = array.reroute(to_all(first, second))
    send_heaps(array, 10)

    bed.signal(["first"], signal.SIGSTOP)
    send_heaps(array, 25)
    bed.signal(bed.names, signal.SIGCONT)
    require(eventually(lambda: "active" in second.roles, PATIENCE), "a takeover")
    send_heaps(array, 50)
    bed.signal(["first"], signal.SIGCONT)

    end = array.sent
    assert eventually(lambda: mark(bed, "ingested") >= end, PATIENCE), "the stream has stopped"
    flags = stop_and_audit(bed, array, first, second)
    assert not array.lost(flags)[shared_from // CHANNELS : end // CHANNELS].any()
    assert not array.lost(flags)[: stored_before // CHANNELS].any()
    # In between, a frame is real if it had reached the nodes' sockets, and then for all antennas.
    assert not (array.lost(flags).any(axis=1) & flags.any(axis=1))[: shared_from // CHANNELS].any()
    # These came before the pause, so an overflow of its socket excuses none of them.
    its_own = [it for it in array.heaps if it.position < shared_from]
    assert_conserved(its_own, stored(bed, "antennas", 0, shared_from), flags[: shared_from // CHANNELS], first.salvage)


def test_samples_that_are_to_be_pooled_outlast_a_restart_of_the_controller(bed):
    active, standby, array = start(bed)

    bed.signal(["controller"], signal.SIGKILL)
    bed.processes["controller"].wait()
    let_only_the_standby_hear_some_heaps(active, standby, array)
    send_heaps(array, 75)
    bed.spawn("controller", bed.processes["controller"].args)

    require_supplies(active)
    assert_all_is_stored(bed, array, array.sent)


@pytest.mark.parametrize("heaps", [1, 150])
def test_a_standby_that_is_paused_salvages_what_only_it_has_heard(bed, heaps):
    """No receiver can tell it from a dead one, so output goes on. The buffer holds 128 heaps of each antenna."""
    *gateways, array = start(bed, "--buffer", "4MiB")
    active, standby = by_role(*gateways)

    standby.process.send_signal(signal.SIGSTOP)
    missed = let_only_the_standby_hear_some_heaps(active, standby, array, to_all(active))
    send_heaps(array, heaps)
    end = array.sent
    assert eventually(lambda: mark(bed, "ingested") >= end, 20), "output waits for the standby"
    standby.process.send_signal(signal.SIGCONT)

    assert_only_these_are_salvaged(bed, array, missed, active, standby)
    merged = stored(bed, "antennas", 0, end, "--salvage", standby.salvage, "--salvage", active.salvage)
    assert np.array_equal(merged, np.resize(array.LOOP, merged.shape)), "`dump --salvage` has left holes"


def wait_beside_a_smaller_buffer(bed, buffer):
    """The first of two slices misses a heap while its standby is paused. The cluster has room for seconds."""
    bed.start(3, disk="8MiB").submit(chain(bed, live=True), fixed_tables=True)
    pair = [Gateway(bed, name, "--slice", "antenna=0..4") for name in ["active", "standby"]]
    other = Gateway(bed, "other", "--slice", "antenna=4..8", "--buffer", buffer)
    routes = {antenna: pair if antenna < 4 else [other] for antenna in range(ANTENNAS)}
    array = Digitisers(bed, routes)
    for output in ["beams", "real"]:
        Reader(bed.cluster, output)
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")
    _, standby = by_role(*pair)
    standby.process.send_signal(signal.SIGSTOP)
    array.routes = routes | {3: [standby]}
    send_heaps(array, 2)
    array.routes = routes
    return array, other


def test_a_gateway_does_not_wait_for_its_standby_while_the_buffer_of_another_slice_overflows(bed):
    """That buffer lasts for under three seconds, and its own for far more than the minute."""
    array, _ = wait_beside_a_smaller_buffer(bed, "1MiB")
    end = array.sent

    assert eventually(lambda: mark(bed, "ingested") > end, 50), "it is still waiting"


def test_a_gateway_does_not_wait_for_its_standby_behind_a_reader_that_waits_for_a_rare_output(bed):
    """That output has a token for 256 heaps. The cluster holds more, and another slice's buffer holds 32."""
    bed.start(3, disk="24MiB").submit(chain(bed, live=True, rare=512), fixed_tables=True)
    pair = [Gateway(bed, name, "--slice", "antenna=0..4") for name in ["active", "standby"]]
    other = Gateway(bed, "other", "--slice", "antenna=4..8", "--buffer", "1MiB")
    routes = {antenna: pair if antenna < 4 else [other] for antenna in range(ANTENNAS)}
    array = Digitisers(bed, routes)
    read_by_rare_tokens(bed, 512)
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 192 * HEAP, PATIENCE), "samples to flow")
    _, standby = by_role(*pair)
    standby.process.send_signal(signal.SIGSTOP)
    array.routes = routes | {3: [standby]}
    send_heaps(array, 2)
    array.routes, end = routes, array.sent

    assert eventually(lambda: mark(bed, "ingested") > end, 50), "it is still waiting"


def test_a_standby_is_given_up_for_another_slice_before_the_next_burst_of_a_reader(bed):
    """That slice's buffer has room for 512 heaps of each antenna, and is crowded at 448."""
    bed.start(3, disk="12MiB").submit(chain(bed, live=True), fixed_tables=True)
    pair = [Gateway(bed, name, "--slice", "antenna=0..4") for name in ["active", "standby"]]
    other = Gateway(bed, "other", "--slice", "antenna=4..8", "--buffer", "8MiB")
    routes = {antenna: pair if antenna < 4 else [other] for antenna in range(ANTENNAS)}
    beams, array = iter(bed.cluster.read("beams")), Digitisers(bed, routes)
    Reader(bed.cluster, "real")
    array.start()
    send_heaps(array, 170)
    _, standby = by_role(*pair)
    standby.process.send_signal(signal.SIGSTOP)
    array.routes = routes | {3: [standby]}
    send_heaps(array, 2)
    array.routes, limit = routes, mark(bed, "limit")
    send_heaps(array, (limit - array.sent) // HEAP + 490)
    take_one_burst(bed, beams)
    send_heaps(array, 230)

    assert other.counts["overflowed"] == 0


def test_a_gateway_that_is_told_to_stop_does_not_wait_a_minute_for_one_that_hangs(bed):
    """It no longer listens, so all that is sent until it has been started again is lost."""
    *gateways, array = start(bed)
    active, standby = by_role(*gateways)

    standby.process.send_signal(signal.SIGSTOP)
    let_only_the_standby_hear_some_heaps(active, standby, array)
    active.process.terminate()

    assert eventually(lambda: active.process.poll() == 0, 45), "it is still waiting"


def test_a_standby_that_is_cut_off_from_the_controller_supplies_what_only_it_has_heard(bed):
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    active, proxy, direct = Gateway(bed, "active"), Proxy(bed, bed.port), bed.file
    bed.file = cluster_file(bed, "indirect", [proxy.port])
    standby, bed.file = Gateway(bed, "standby"), direct
    array = Digitisers(bed, to_all(active, standby))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")

    proxy.cut()
    send_heaps(array, 75)
    let_only_the_standby_hear_some_heaps(active, standby, array)

    assert_all_is_stored(bed, array, array.sent)


def test_gateways_with_no_link_store_or_salvage_what_either_has_heard(bed):
    active, standby, array = start(bed, *NO_LINK)

    first = array.reroute({antenna: [standby if antenna % 2 else active] for antenna in range(ANTENNAS)})
    send_heaps(array, 25)
    end = array.reroute(to_all(active, standby))
    assert eventually(lambda: mark(bed, "ingested") >= end, PATIENCE), "the stream has stopped"

    flags = stop_and_audit(bed, array, active, standby)[first // CHANNELS : end // CHANNELS]

    # They may change places, but whichever is active stores its half.
    is_lost = array.lost(flags, first)
    even, odd = (~is_lost[:, it::2].any(axis=1) & ~flags[:, 1 - it :: 2].any(axis=1) for it in [0, 1])
    assert (even if standby.roles == ["standby"] else even | odd).all()


def crowd_the_buffer(bed, *options):
    """It has room for 512 heaps of each antenna, and fills if a missed heap waits for a paused controller."""
    *gateways, array = start(bed, "--buffer", "16MiB", *options)
    pause_the_controller(bed, array)
    gateways = by_role(*gateways)
    missed = let_only_the_standby_hear_some_heaps(*gateways, array)
    send_heaps(array, 550)
    bed.signal(["controller"], signal.SIGCONT)
    return array, missed, *gateways


def test_a_standby_that_cannot_be_reached_does_not_make_the_buffer_overflow(bed):
    assert_only_these_are_salvaged(bed, *crowd_the_buffer(bed, *NO_LINK))


def test_a_gateway_with_a_crowded_buffer_writes_no_zeros_for_what_its_standby_holds(bed):
    array, *_ = crowd_the_buffer(bed)

    assert_all_is_stored(bed, array, array.sent)


@pytest.mark.timed
def test_a_buffer_that_hanging_nodes_have_crowded_is_made_whole_as_it_drains(bed):
    """It has room for 256 heaps of each antenna. Each gateway misses another antenna, so a takeover is no help."""
    active, standby, array = start(bed, "--buffer", "8MiB")

    bed.signal(bed.names, signal.SIGSTOP)
    first = array.sent
    send_heaps(array, 100)
    array.routes = to_all(active, standby) | {3: [standby], 4: [active]}
    send_heaps(array, 126)
    array.routes = to_all(active, standby)
    send_heaps(array, 1)
    end, array.routes = array.sent, {}
    bed.signal(bed.names, signal.SIGCONT)
    require(end - first < 256 * HEAP, "the digitisers to be stopped before the buffer overflows")

    assert_all_is_stored(bed, array, end)


def pause_the_controller(bed, array):
    """Returns whether output, which goes on meanwhile, has passed a position."""
    reader = Reader(bed.cluster, "beams")
    has_passed = lambda position: reader.tokens * CHANNELS * 16 >= position
    require(eventually(lambda: has_passed(50_000), PATIENCE), "output to flow")

    incarnations = lambda: [source["incarnation"] for source in mark(bed, "sources")]
    while True:
        before, end = incarnations(), array.sent
        require(eventually(lambda: has_passed(end), PATIENCE), "output to flow")
        bed.signal(["controller"], signal.SIGSTOP)
        end = array.sent + 8 * HEAP
        if eventually(lambda: has_passed(end), 10):
            return has_passed
        # Syncs that take over half a second bring on a takeover, and that needs the controller to its end.
        bed.signal(["controller"], signal.SIGCONT)
        require(incarnations() != before, "output to go on while nothing is missed")


def by_role(first, second):
    """The active gateway and then the standby. Slow syncs may have made them change places."""
    return (first, second) if first.roles[-1] == "active" else (second, first)


def test_with_no_controller_output_goes_on_past_a_heap_that_the_active_gateway_missed(bed):
    *gateways, array = start(bed)
    has_passed = pause_the_controller(bed, array)
    active, standby = by_role(*gateways)

    let_only_the_standby_hear_some_heaps(active, standby, array)
    end = array.sent + 8 * HEAP

    assert eventually(lambda: has_passed(end), 15), "output has stopped"
    bed.signal(["controller"], signal.SIGCONT)
    assert_all_is_stored(bed, array, end)


def test_a_gateway_that_was_paused_asks_its_standby_before_it_writes_zeros(bed):
    """With no controller, the pause brings no takeover."""
    *gateways, array = start(bed, "--wait", 1)
    has_passed = pause_the_controller(bed, array)
    active, standby = by_role(*gateways)

    active.process.send_signal(signal.SIGSTOP)
    let_only_the_standby_hear_some_heaps(active, standby, array)
    send_heaps(array, 40)
    active.process.send_signal(signal.SIGCONT)
    end = array.sent

    assert eventually(lambda: has_passed(end), PATIENCE), "output has stopped"
    bed.signal(["controller"], signal.SIGCONT)
    assert_all_is_stored(bed, array, end)


@pytest.mark.parametrize("rights", [("feed", "cluster"), ("cluster", "feed")])
def test_one_way_between_gateways_is_enough_whatever_their_credentials(bed, rights):
    bed.start(3, credentials=True).submit(chain(bed, live=True), fixed_tables=True)
    usual, gateways = bed.file, []
    for right, options in zip(rights, [(), NO_LINK]):
        bed.file = bed.folder / f"{right}.toml"
        gateways.append(Gateway(bed, right, *options))
    bed.file, array = usual, Digitisers(bed, to_all(*gateways))
    array.start()
    has_passed = pause_the_controller(bed, array)

    let_only_the_standby_hear_some_heaps(*gateways, array)
    end = array.sent + 8 * HEAP

    assert eventually(lambda: has_passed(end), PATIENCE), "output has stopped"
    bed.signal(["controller"], signal.SIGCONT)
    assert_all_is_stored(bed, array, end)


def test_with_no_controller_output_goes_on_without_a_standby_that_has_died(bed):
    *gateways, array = start(bed)
    has_passed = pause_the_controller(bed, array)
    active, standby = by_role(*gateways)

    standby.process.kill()
    let_only_the_standby_hear_some_heaps(active, standby, array)
    end = array.sent + 8 * HEAP

    assert eventually(lambda: has_passed(end), PATIENCE), "output has stopped"


def test_with_no_controller_each_of_three_standbys_supplies_what_only_it_has_heard(bed):
    active, standby, array = start(bed)
    standbys = [standby, Gateway(bed, "second"), Gateway(bed, "third")]
    array.routes = to_all(active, *standbys)
    send_heaps(array, 75)
    has_passed = pause_the_controller(bed, array)

    array.routes = to_all(active, *standbys) | {antenna: [standbys[antenna]] for antenna in range(3)}
    send_heaps(array, 25)
    array.routes = to_all(active, *standbys)
    end = array.sent + 8 * HEAP

    assert eventually(lambda: has_passed(end), PATIENCE), "output has stopped"
    bed.signal(["controller"], signal.SIGCONT)
    assert_all_is_stored(bed, array, end)


def test_with_no_controller_output_goes_on_without_a_standby_that_is_paused(bed):
    """To the active gateway this is the same as a link that is cut, or a machine that has lost its power."""
    *gateways, array = start(bed)
    has_passed = pause_the_controller(bed, array)
    active, standby = by_role(*gateways)

    standby.process.send_signal(signal.SIGSTOP)
    missed = let_only_the_standby_hear_some_heaps(active, standby, array, to_all(active))
    end = array.sent + 8 * HEAP

    assert eventually(lambda: has_passed(end), 15), "output has stopped"
    bed.signal(["controller", "active", "standby"], signal.SIGCONT)
    assert_only_these_are_salvaged(bed, array, missed, active, standby)


@pytest.mark.parametrize("heaps", [75, 325])
def test_with_no_controller_a_link_that_is_cut_for_seconds_loses_nothing(bed, heaps):
    ports = [free_port(), free_port()]
    proxies = [Proxy(bed, port) for port in ports]
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    active, standby = (
        Gateway(bed, name, "--link", f"127.0.0.1:{port}", "--advertise", f"127.0.0.1:{proxy.port}")
        for name, port, proxy in zip(["active", "standby"], ports, proxies)
    )
    array = Digitisers(bed, to_all(active, standby))
    array.start()
    has_passed = pause_the_controller(bed, array)

    for proxy in proxies:
        proxy.hold()
    missed = let_only_the_standby_hear_some_heaps(active, standby, array)
    send_heaps(array, heaps)
    for proxy in proxies:
        proxy.holds_new_connections = False
    end = array.sent

    assert eventually(lambda: has_passed(end), PATIENCE), "output has stopped"
    bed.signal(["controller"], signal.SIGCONT)
    assert_only_these_are_salvaged(bed, array, missed, active, standby)


def test_a_standby_with_no_link_salvages_its_samples_after_a_pause_of_the_controller(bed):
    active, standby, array = start(bed, *NO_LINK)

    bed.signal(["controller"], signal.SIGSTOP)
    missed = let_only_the_standby_hear_some_heaps(active, standby, array)
    send_heaps(array, 75)
    bed.signal(["controller"], signal.SIGCONT)

    assert_only_these_are_salvaged(bed, array, missed, active, standby)


def test_a_standby_with_no_link_that_is_the_last_to_be_back_from_an_outage_salvages_its_samples(bed):
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    active, proxy, direct = Gateway(bed, "active", *NO_LINK), Proxy(bed, bed.port), bed.file
    bed.file = cluster_file(bed, "indirect", [proxy.port])
    standby, bed.file = Gateway(bed, "standby", *NO_LINK), direct
    array = Digitisers(bed, to_all(active, standby))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, PATIENCE), "samples to flow")

    bed.signal(["controller"], signal.SIGSTOP)
    proxy.delay = 0.3
    send_heaps(array, 10)
    missed = let_only_the_standby_hear_some_heaps(active, standby, array)
    send_heaps(array, 300)
    bed.signal(["controller"], signal.SIGCONT)
    send_heaps(array, 10)
    proxy.delay = 0

    assert_only_these_are_salvaged(bed, array, missed, active, standby)
