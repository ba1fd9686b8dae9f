"""SPEAD from spead2, through gateways, into a running cluster."""

import os
import signal
import time

import numpy as np
import pytest
from array_site import ANTENNAS, CHANNELS, noise, wait_for
from digitisers import HEAP, Array, BadNetwork, Digitiser, Gateway
from live_outputs import check, read_outputs, stored
from salvage import Sent, assert_conserved, parse_packet, salvaged_packets


def heaps_of(samples, numbers, antennas=range(ANTENNAS)):
    return [Sent(n * HEAP, a, samples[n * HEAP :][:HEAP, a]) for n in numbers for a in antennas]


def samples_in(packet, origin, width):
    """What one packet carries of each of its heap's antennas. Spead2 cuts these heaps between samples."""
    items, payload = parse_packet(packet)
    first, samples = items[0x1600] - origin + items[3] // (2 * width), np.frombuffer(payload, np.int8)
    return [Sent(first, items[0x3101] + a, samples.reshape(-1, width, 2)[:, a]) for a in range(width)]


@pytest.mark.parametrize("width, flavour", [(1, (64, 48)), (2, (64, 40))])
def test_loss_reordering_and_repeats(site, width, flavour):
    site.submit("live", "--keep 600", sample_rate=50_000)
    sent, origin, half = noise(60 * HEAP), 123_456_789, ANTENNAS // 2
    options = f"--origin {origin} --heap-antennas {width} --wait 3 --close"
    gateways = [Gateway(site, f"{options} --slice antenna={a}..{a + half}") for a in [0, half]]
    networks, readers = [BadNetwork(1), BadNetwork(2)], read_outputs(site)
    groups = [range(a, a + width) for a in range(0, ANTENNAS, width)]
    # Packets of this size end inside stretches.
    digitisers = [Digitiser(networks[g.start // half].address, g, origin, 1400, flavour) for g in groups]
    arrived = []
    for digitiser in digitisers:
        digitiser.describe()
        networks[digitiser.antennas.start // half].take()
    for heap, first in enumerate(range(0, len(sent), HEAP)):
        for digitiser in digitisers:
            side = digitiser.antennas.start // half
            # One digitiser is away for a while, and later all of them are.
            is_away = (heap in range(10, 20) and digitiser.antennas.start == 2) or heap in range(30, 35)
            digitiser.send(first, sent[first:])
            loss = 1 if is_away else 0 if first + HEAP == len(sent) else 0.03
            arrived += [it for packet in networks[side].take(loss) for it in samples_in(packet, origin, width)]
            networks[side].deliver(gateways[side], hold=30)
        time.sleep(HEAP / 50_000)
    for digitiser in digitisers:
        digitiser.stop()
    for network, gateway in zip(networks, gateways):
        network.take()
        network.deliver(gateway)

    has_arrived = np.zeros(sent.shape[:2], bool)
    for it in arrived:
        has_arrived[it.position :][: len(it.samples), it.antenna] = True
    flags = has_arrived.reshape(-1, CHANNELS, ANTENNAS).all(axis=1).astype(np.uint8)
    for gateway, own in zip(gateways, np.hsplit(flags, 2)):
        counts = gateway.counts()
        assert counts["real_samples"] == np.count_nonzero(own) * CHANNELS
        assert counts["missing_samples"] == np.count_nonzero(own == 0) * CHANNELS
        assert counts["incomplete"] > 0 and counts["late"] == counts["misfit"] == 0
    check(site, readers, sent, flags)
    assert_conserved(arrived, *stored(site, len(sent)), site.folder)


def test_a_position_is_settled_once(site):
    site.submit("live", "--keep 600", sample_rate=50_000)
    sent, other, readers = noise(8 * HEAP), noise(8 * HEAP, seed=1), read_outputs(site)

    def send(gateway, heaps, samples, antennas=range(ANTENNAS)):
        for heap in heaps:
            for antenna in antennas:
                digitiser = digitisers.setdefault(
                    antenna, Digitiser(gateway.address, range(antenna, antenna + 1), 640)
                )
                digitiser.send(heap * HEAP, samples[heap * HEAP % len(samples) :])
                gateway.catch_up()

    gateway, digitisers = Gateway(site, "--origin 640 --wait 1"), {}
    send(gateway, range(4), sent, antennas=range(1, ANTENNAS))
    send(gateway, [3], other, antennas=[1])
    send(gateway, [10**9], other, antennas=[2])
    wait_for("the first heaps to be settled", lambda: site.mark("ingested") >= 4 * HEAP)
    send(gateway, [0], sent, antennas=[0])
    gateway.process.terminate()
    counts = gateway.counts()
    assert [counts[what] for what in ["conflicting", "late", "misfit"]] == [3, 3, 3], "a heap has 3 packets"
    assert "longest gap" in counts["last_misfit"]

    assert "keeps that origin" in site.refusal("gateway antennas --listen 127.0.0.1:0 --origin 0")
    gateway = Gateway(site, "--wait 1 --close", gateway.port)
    assert gateway.start["first"] == 4 * HEAP
    send(gateway, range(4), other)
    send(gateway, range(4, 8), sent)
    digitisers[0].stop()
    assert gateway.counts()["late"] == 4 * ANTENNAS * 3
    flags = np.ones((len(sent) // CHANNELS, ANTENNAS), np.uint8)
    flags[: len(flags) // 2, 0] = 0
    check(site, readers, sent, flags)
    heard = heaps_of(sent, range(8), range(1, ANTENNAS)) + heaps_of(sent, [0, *range(4, 8)], [0])
    assert_conserved(heard + heaps_of(other, range(4)), *stored(site, len(sent)), site.folder)
    strays = [it for it in map(parse_packet, salvaged_packets(site.folder)) if it[0].get(0x1600, 0) > 10**9]
    assert b"".join(payload for _, payload in strays) == other[:HEAP, 2].tobytes()


def test_one_stray_from_the_future_does_not_turn_all_up_to_there_into_zeros(site):
    site.submit("live", "--keep 600", sample_rate=50_000)
    gateway, sent, began = Gateway(site, "--wait 1"), noise(4 * HEAP), time.monotonic()
    digitisers = [Digitiser(gateway.address, range(a, a + 1)) for a in range(ANTENNAS)]
    for first in range(0, len(sent), HEAP):
        for digitiser in digitisers:
            digitiser.send(first, sent[first:])
            gateway.catch_up()
    digitisers[2].send(10_000 * HEAP, sent)
    wait_for("the first heaps to be settled", lambda: site.mark("ingested") >= len(sent))
    gateway.process.terminate()
    gateway.counts()

    end = site.mark("ingested")
    assert end <= len(sent) + 50_000 * (time.monotonic() - began), "the stream is ahead of the time"
    stray = Sent(10_000 * HEAP, 2, sent[:HEAP, 2], is_right=False)
    assert_conserved([*heaps_of(sent, range(4)), stray], *stored(site, end), site.folder)


def test_gateways_and_nodes_crash_while_the_digitisers_go_on(site):
    site.submit("live", "--keep 600", sample_rate=500_000, nodes=6)
    gateway, readers, seen = Gateway(site, "--close"), read_outputs(site), []
    array = Array(gateway.address, rate=500_000)

    def crash_and_restart(*pids):
        gateway.process.kill()
        gateway.process.wait()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            wait_for("a node to die", lambda: not os.path.exists(f"/proc/{pid}/exe"))
        site.up()
        return Gateway(site, "--close", gateway.port)

    for frozen in [[], ["node1"], ["node0", "node2", "node3", "node5"]]:
        site.await_progress()
        seen.append(stored(site, site.mark("ingested")))
        # Frames whose candidates are all frozen go nowhere, and later ones do. That leaves gaps.
        pids, until = site.pids(*frozen), array.sent + array.rate
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_for("a second of samples", lambda: array.sent > until)
        gateway = crash_and_restart(*pids)
        print(gateway.start)
    site.await_progress()
    site.kill("node4")
    site.await_progress()
    sent = array.stop()
    gateway.counts()

    end = next(source["end"] for source in site.mark("sources") if source["input"] == "antennas")
    samples, flags = stored(site, end)
    for earlier_samples, earlier_flags in seen:
        np.testing.assert_array_equal(samples[: len(earlier_samples)], earlier_samples)
        np.testing.assert_array_equal(flags[: len(earlier_flags)], earlier_flags)
    assert 0.05 < flags.mean() < 1
    check(site, readers, sent[:end], flags)


def test_samples_that_find_the_buffer_full_are_flagged_and_salvaged(site):
    site.submit("live", "--keep 600", sample_rate=1_000_000)
    gateway, readers = Gateway(site, "--close --buffer 2MiB --report 0.1"), read_outputs(site)
    array, pids = Array(gateway.address, rate=1_000_000), site.pids("node0", "node1", "node2")
    site.await_progress()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_for("the buffer to fill", lambda: '"overflowed":0' not in gateway.process.stdout.readline())
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    site.await_progress()
    sent, counts = array.stop(), gateway.counts()

    end = (counts["real_samples"] + counts["missing_samples"]) // ANTENNAS
    _, flags = stored(site, end)
    assert counts["missing_samples"] == np.count_nonzero(flags == 0) * CHANNELS > 0
    check(site, readers, sent[:end], flags)
    heaps = heaps_of(sent, range(len(sent) // HEAP))
    # Each heap is one packet, and each digitiser ends with a stop heap.
    unheard = len(heaps) + ANTENNAS - counts["packets"]
    assert_conserved(heaps, *stored(site, end), site.folder, unheard=unheard)


def test_output_goes_on_when_all_the_digitisers_of_one_gateway_are_silent(site):
    site.submit("live", "--keep 600", sample_rate=250_000)
    heard, deaf = [Gateway(site, f"--close --slice antenna={part}") for part in ["0..6", "6..8"]]
    readers, array = read_outputs(site), Array(heard.address)
    site.await_progress()
    site.await_progress()
    sent, counts = array.stop(), heard.counts()
    for reader in readers:
        site.finish(reader)
    deaf.process.terminate()

    end = (counts["real_samples"] + counts["missing_samples"]) // 6
    _, flags = stored(site, end)
    assert deaf.counts()["missing_samples"] == 2 * end and flags[:, :6].any() and not flags[:, 6:].any()
    check(site, [], sent[:end], flags)


def test_two_gateways_share_a_multicast_group(site):
    site.submit("live", "--keep 600", sample_rate=50_000)
    options, group = "--interface 127.0.0.1 --wait 2 --close --slice antenna=", "239.255.71.48"
    left = Gateway(site, f"{options}0..3", host=group)
    right, readers = Gateway(site, f"{options}3..8", left.port, group), read_outputs(site)
    sent, digitisers = noise(4 * HEAP), [Digitiser(left.address, range(a, a + 1)) for a in range(ANTENNAS)]
    for first in range(0, len(sent), HEAP):
        for digitiser in digitisers:
            digitiser.send(first, sent[first:])
            left.catch_up()
    digitisers[0].stop()
    assert (left.counts()["heaps"], right.counts()["heaps"]) == (12, 20)
    check(site, readers, sent, np.ones((len(sent) // CHANNELS, ANTENNAS), np.uint8))


def test_a_program_without_flags_is_turned_down(site):
    site.submit("kestrel", nodes=2)
    assert "programs/live.toml" in site.refusal("gateway antennas --listen 127.0.0.1:0")
