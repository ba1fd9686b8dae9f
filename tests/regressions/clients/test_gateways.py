"""A gateway writes no zeros where it, or its standby, heard samples; and it outlasts an outage."""

import signal
import time

import numpy as np
import pytest

from edge_tools import ANTENNAS, CHANNELS, HEAP, Digitisers, Gateway, chain, heap, mark, stored
from testbed import eventually, require


def submit(bed, nodes=3):
    """Nobody reads, so all input stays there to be looked at."""
    bed.start(nodes).submit(chain(bed, live=True), fixed_tables=True)


def missing(bed, first, end, antennas=slice(None)):
    """The part of these samples that is flagged as missing, once the cluster has them."""
    require(eventually(lambda: mark(bed, "ingested") >= end, 20), "the stream to go on")
    return 1 - stored(bed, "arrived", first, end)[:, antennas].mean()


def deafen_the_active_gateway(bed, deaf_from_the_start):
    submit(bed)
    left = Gateway(bed, "left", "--slice", "antenna=0..4")
    active, standby = (Gateway(bed, name, "--slice", "antenna=4..8") for name in ["active", "standby"])
    require((active.roles, standby.roles) == (["active"], ["standby"]), "one active gateway and a standby")
    routes = lambda right: {antenna: [left] if antenna < 4 else right for antenna in range(ANTENNAS)}
    array = Digitisers(bed, routes([standby] if deaf_from_the_start else [active, standby]))
    time.sleep(1.5)
    array.start()
    time.sleep(2)
    array.routes = routes([standby])
    time.sleep(4)
    first = array.sent
    time.sleep(4)

    lost = missing(bed, first, array.sent, slice(4, 8))

    assert lost < 0.1, f"{lost:.0%} is zeros, seconds later; the standby is {standby.roles}, with {standby.counts}"


@pytest.mark.open_bug("B13", timing=True)
def test_a_standby_takes_over_from_a_gateway_that_never_heard_its_digitisers(bed):
    """Two slices. The active gateway of the second gets no packets, as if it had joined the wrong multicast group.
    Its standby gets them all."""
    deafen_the_active_gateway(bed, deaf_from_the_start=True)


def test_control_a_standby_takes_over_from_a_gateway_that_goes_deaf_later(bed):
    deafen_the_active_gateway(bed, deaf_from_the_start=False)


@pytest.mark.open_bug("B13")
def test_a_gateway_gets_its_place_back_from_a_deaf_standby(bed):
    """ "A takeover by mistake costs only time." The standby gets no packets, and the active gateway is paused for 1.2 s."""
    submit(bed)
    left = Gateway(bed, "left", "--slice", "antenna=0..4")
    sound, deaf = (Gateway(bed, name, "--slice", "antenna=4..8") for name in ["sound", "deaf"])
    array = Digitisers(bed, {antenna: [left if antenna < 4 else sound] for antenna in range(ANTENNAS)})
    array.start()
    time.sleep(3)
    bed.signal(["sound"], signal.SIGSTOP)
    time.sleep(1.2)
    bed.signal(["sound"], signal.SIGCONT)
    time.sleep(5)
    first = array.sent
    time.sleep(4)

    lost = missing(bed, first, array.sent, slice(4, 8))

    assert lost < 0.1, f"{lost:.0%} is zeros, seconds later; the sound gateway was {sound.roles}, with {sound.counts}"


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


@pytest.mark.open_bug("B15")
def test_one_digitiser_with_a_wrong_clock_does_not_cost_the_others_their_samples(bed):
    """Its clock is 42 s ahead, and it starts 0.15 s before the other seven, which is within `--wait`."""
    start_with_one_wrong_clock(bed, head_start=True)


def test_control_a_wrong_clock_that_starts_with_the_others_is_outvoted(bed):
    start_with_one_wrong_clock(bed, head_start=False)


def lose_the_controller(bed, during_takeover):
    submit(bed)
    active, standby = Gateway(bed, "active"), Gateway(bed, "standby")
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), [active, standby]))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, 10), "samples to flow")
    if during_takeover:
        # Two paused nodes make the takeover's survey last long enough to be hit.
        bed.signal(["n0", "n1"], signal.SIGSTOP)
        bed.signal(["active"], signal.SIGKILL)
    time.sleep(1.5)
    bed.signal(["controller"], signal.SIGSTOP)
    bed.signal(["active"], signal.SIGKILL)
    bed.signal(["n0", "n1"], signal.SIGCONT)
    time.sleep(18)
    bed.signal(["controller"], signal.SIGCONT)
    end = array.sent

    eventually(lambda: standby.process.poll() is not None or mark(bed, "ingested") > end, 20)

    assert standby.process.poll() is None, f"the only gateway left has exited: {standby.last_words}"
    assert missing(bed, 0, end) < 0.1


@pytest.mark.open_bug("C12")
def test_a_standby_outlasts_an_outage_of_the_controller_during_its_takeover(bed):
    lose_the_controller(bed, during_takeover=True)


def test_control_a_standby_outlasts_an_outage_of_the_controller_before_its_takeover(bed):
    lose_the_controller(bed, during_takeover=False)


def start_a_standby_behind_a_backlog(bed, pause):
    """The nodes hang, so the active gateway holds seconds of samples that a new standby never heard."""
    submit(bed)
    active = Gateway(bed, "active")
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), [active]))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, 10), "samples to flow")
    bed.signal(bed.names, signal.SIGSTOP)
    time.sleep(0.5)
    first = array.sent
    time.sleep(4)
    end = array.sent
    standby = Gateway(bed, "standby")
    require(standby.roles == ["standby"], "a standby")
    array.routes = dict.fromkeys(range(ANTENNAS), [active, standby])
    time.sleep(1)
    bed.signal(["active"], signal.SIGSTOP)
    time.sleep(pause)
    bed.signal(["active"], signal.SIGCONT)
    time.sleep(2)
    bed.signal(bed.names, signal.SIGCONT)

    lost = missing(bed, first, end)

    assert lost == 0, f"{lost:.0%} of four seconds is zeros; the gateway that heard them was {active.roles}"


@pytest.mark.open_bug("B14")
def test_a_takeover_by_mistake_keeps_what_the_active_gateway_had_heard(bed):
    """ "A takeover by mistake costs only time." """
    start_a_standby_behind_a_backlog(bed, pause=0.7)


def test_control_a_new_standby_alone_costs_nothing(bed):
    start_a_standby_behind_a_backlog(bed, pause=0)


@pytest.mark.open_bug("B17")
def test_an_old_stop_heap_does_not_end_the_stream_at_a_later_hiccup(bed):
    """One digitiser is restarted, and says that it stops. Seconds later the network drops everything for 0.4 s."""
    submit(bed)
    gateway = Gateway(bed, "gateway", "--close")
    routes = dict.fromkeys(range(ANTENNAS), [gateway])
    array = Digitisers(bed, routes)
    array.start()
    time.sleep(1)
    array.sockets[3].sendto(heap(1 << 30, {6: 2}), gateway.address)
    time.sleep(4)
    array.routes = {}
    time.sleep(0.4)
    array.routes = routes
    end = array.sent + 50_000

    assert eventually(lambda: mark(bed, "ingested") > end, 10), f"the run is {bed.cluster.status()['state']}"


@pytest.mark.open_bug("B16")
def test_timestamps_of_40_bits_may_wrap(bed):
    """Flavour 64-40 has 40 bits for the timestamp, which at 39.0625 MHz wrap every 7.8 hours."""
    submit(bed)
    origin = 2**40 - 32 * HEAP
    gateway = Gateway(bed, "gateway", "--origin", origin)
    Digitisers(bed, dict.fromkeys(range(ANTENNAS), [gateway]), origin=origin, bits=40).start()
    require(eventually(lambda: mark(bed, "ingested") >= 30 * HEAP, 10), "the samples before the wrap")

    assert eventually(lambda: mark(bed, "ingested") > 64 * HEAP, 8), f"the stream has stopped: {gateway.counts}"


@pytest.mark.open_bug("A15")
def test_flags_agree_with_the_samples_after_a_fill(bed):
    """A gateway dies with samples stored and their flags still to come, and is filled with zeros.
    A flag is "1 if they are the antenna's own, and 0 if they are zeros in their place"."""
    submit(bed)
    left, right = Gateway(bed, "left", "--slice", "antenna=0..4"), Gateway(bed, "right", "--slice", "antenna=4..8")
    array = Digitisers(bed, {antenna: [left if antenna < 4 else right] for antenna in range(ANTENNAS)})
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, 10), "samples to flow")
    bed.signal(["n0", "n1"], signal.SIGSTOP)
    time.sleep(1.5)
    bed.signal(["right"], signal.SIGKILL)
    bed.signal(["n0", "n1"], signal.SIGCONT)
    require(bed.run("fill", "antennas", "arrived", "--slice", "antenna=4..8").returncode == 0, "a fill")
    end = array.sent + 8 * HEAP
    require(eventually(lambda: mark(bed, "ingested") >= end, 20), "the stream to go on")

    is_real = stored(bed, "antennas", 0, end).reshape(-1, CHANNELS, ANTENNAS, 2).any(axis=(1, 3))

    wrong = np.count_nonzero(stored(bed, "arrived", 0, end) != is_real)
    assert wrong == 0, f"{wrong} stretches have real samples, and are flagged as zeros"


@pytest.mark.open_bug("C12")
def test_gateways_that_contend_for_a_takeover_all_stay_up(bed):
    """ "There may be any number of standbys." There are three, and the active gateway is paused for half a second,
    again and again. The loser of a race to take over must stand by, and not exit."""
    submit(bed)
    gateways = {name: Gateway(bed, name) for name in "abcd"}
    Digitisers(bed, dict.fromkeys(range(ANTENNAS), list(gateways.values()))).start()
    for turn in range(40):
        time.sleep(0.3)
        active = [name for name, gateway in gateways.items() if gateway.roles[-1] == "active"]
        bed.signal(active, signal.SIGSTOP)
        time.sleep(0.5)
        bed.signal(active, signal.SIGCONT)

        for gateway in gateways.values():
            assert gateway.process.poll() is None, f"one exited in takeover {turn + 1}: {gateway.last_words}"


def test_a_gateway_that_waits_for_the_nodes_does_not_count_as_absent(bed):
    """ "One that is waiting for the cluster never does." The second gateway trails the first by `--wait`, since
    one of its digitisers is dead. Then the nodes hang for four seconds."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True, fill_after=1)
    left, right = Gateway(bed, "left", "--slice", "antenna=0..4"), Gateway(bed, "right", "--slice", "antenna=4..8")
    Digitisers(bed, {antenna: [left if antenna < 4 else right] for antenna in range(7)}).start()
    require(eventually(lambda: mark(bed, "ingested") > 50_000, 10), "samples to flow")

    bed.signal(bed.names, signal.SIGSTOP)
    time.sleep(4)
    bed.signal(bed.names, signal.SIGCONT)
    time.sleep(2)

    assert [it["reason"] for it in bed.cluster.why() if "zeros" in it["reason"]] == []


@pytest.mark.open_bug("B14")
def test_a_gateway_that_reports_keeps_its_place_while_nodes_hang(bed):
    """A standby takes over from one that still reports "only while the cluster has room and all its nodes answer"."""
    submit(bed)
    gateways = [Gateway(bed, "first"), Gateway(bed, "second")]
    Digitisers(bed, dict.fromkeys(range(ANTENNAS), gateways)).start()
    for turn in range(8):
        time.sleep(2.5)
        bed.signal(["n0", "n1"], signal.SIGSTOP)
        time.sleep(1.2)
        bed.signal(["n0", "n1"], signal.SIGCONT)

        assert gateways[0].roles == ["active"], f"it was deposed in pause {turn + 1}"
