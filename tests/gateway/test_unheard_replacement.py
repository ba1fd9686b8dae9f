"""A replacement has another `unpack`, and a gateway has taken packets before it hears of that."""

import signal
import time
from itertools import product

import gateway_kit as kit
import numpy as np
import pytest
import test_layout_edges as edges
import test_layouts as layouts
from edge_tools import mark, stored
from files_kit import Shell
from salvage import POSITION, parse_packet, salvaged_packets
from test_cut_from_the_leader import Changing
from testbed import Reader, eventually, require


def test_a_gateway_stops_where_its_samples_would_be_misread(bed):
    edges.submit(bed, layouts.Digitisers, edges.unpacked("bits = 10"))
    shell, telescope = Shell(bed.folder, bed), layouts.Digitisers()
    program = (bed.folder / "layout.toml").read_text()
    (bed.folder / "next.toml").write_text(program.replace("bits = 10", "bits = 4"))
    gateway = layouts.start(bed, telescope, "gateway")
    network = layouts.Network(telescope, gateway)

    def is_heard():
        return any(it["connected"] for it in bed.cluster.status()["run"]["sources"])

    require(eventually(is_heard, 20), "an active gateway")
    gateway.process.send_signal(signal.SIGSTOP)
    require(eventually(lambda: not is_heard(), 30), "a silent gateway")
    shell.does(f"replace next.toml --at {20 * telescope.heap}")
    gateway.process.send_signal(signal.SIGCONT)
    require(eventually(is_heard, 20), "the gateway to be back")
    time.sleep(3)
    real = Reader(bed.cluster, "next.flags", np.ones((9999, 2, 2)))
    network.play()
    assert gateway.process.wait(30) == 1
    assert not eventually(lambda: real.tokens, 2)
    assert eventually(
        lambda: max(it["acknowledged"] for it in mark(bed, "sources")) == 20 * telescope.heap, 20
    )


FOUR_BITS = 'kind = "unpack", bits = 4, bit_order = "little", coding = "offset"'


def replace(bed, telescope, at, stage=FOUR_BITS):
    telescope.stage = stage
    Shell(bed.folder, bed).does(f"replace {telescope.write_program(bed)} --name next --at {at}")


def change_senders(bed, telescope, array):
    """The senders change to 4 bits at last. Returns where, once the stream has samples of theirs."""
    telescope.change = (array.sent // telescope.frame + 2) * telescope.frame
    kit.await_flags(bed, telescope, telescope.change + telescope.rate, 60)
    return telescope.change


def lost_frames(bed, telescope, positions):
    """Those that are in no salvage file, either as they came or decoded."""
    packets = set(salvaged_packets(bed.folder / "salvage", after_kill=True))
    found = np.zeros((positions.stop, telescope.antennas), np.uint8)
    for items, payload in map(parse_packet, packets):
        if POSITION in items:
            part = found[items[POSITION] :][: len(payload), items[0x3101]]
            part[:] = np.frombuffer(payload, np.uint8)[: len(part)]

    def is_salvaged(first, lane):
        end = first + telescope.heap
        is_decoded = np.array_equal(found[first:end, lane], telescope.sky(first, end)[:, lane])
        return is_decoded or telescope.packets(first, lane)[0] in packets

    return [it for it in product(positions[:: telescope.heap], telescope.lanes) if not is_salvaged(*it)]


def test_frames_of_vdif_that_came_before_the_gateway_heard_of_it_are_not_misread(bed):
    telescope = Changing().submit(bed, keep=600)
    array = kit.Array(bed, telescope, kit.to(gateway := kit.start(bed, "gateway", telescope)))
    kit.await_flags(bed, telescope, telescope.rate)
    gateway.process.send_signal(signal.SIGSTOP)
    array.send_to()
    require(eventually(lambda: not any(it["connected"] for it in mark(bed, "sources")), 30), "silence")
    replace(bed, telescope, at := (array.sent // telescope.frame + 1) * telescope.frame)
    array.send_to(gateway)
    heard_from = max(at, array.sent + telescope.heap)
    time.sleep(0.5)
    gateway.process.send_signal(signal.SIGCONT)
    end = change_senders(bed, telescope, array)
    real = stored(bed, "arrived", at, end).sum()
    assert not real, f"misread, and flagged as real: {real} stretches"
    assert stored(bed, "arrived", end, end + telescope.rate).any()
    require(not gateway.dropped_packets(), "the socket to hold all that was sent")
    array.send_to()
    kit.stop(gateway)
    assert lost_frames(bed, telescope, range(heard_from, end)) == []


@pytest.mark.parametrize("standbys", [0, 1])
@pytest.mark.parametrize("is_changed", [False, True])
def test_frames_that_a_gateway_holds_are_stored_only_if_the_new_program_reads_them_rightly(
    bed, is_changed, standbys
):
    """A frame of antenna 3 is lost, so all that follow it stay in the gateways until its wait is over."""
    telescope, wait = Changing().submit(bed, keep=600), 8
    gateways = [kit.start(bed, f"gateway{it}", telescope, f"--wait={wait}") for it in range(1 + standbys)]
    hole, at = 25 * telescope.frame, 35 * telescope.frame
    array = kit.Array(bed, telescope, lambda *place: [] if place == (hole, 3) else gateways)
    held_end = at + 10 * telescope.frame
    require(
        eventually(lambda: all(it.counts.get("heaps", 0) * 256 > held_end for it in gateways), 30), "frames"
    )
    replace(bed, telescope, at, FOUR_BITS if is_changed else telescope.stage)
    end = change_senders(bed, telescope, array) if is_changed else held_end
    kit.await_flags(bed, telescope, end)
    flags, is_wrong = kit.audit(bed, telescope, end=end)
    before, after = np.split(flags, [at // telescope.stretch])
    assert not is_wrong.any() and before[:, :3].all() and (after == (not is_changed)).all()
    if is_changed:
        assert stored(bed, "arrived", end, end + telescope.rate).all()
        array.send_to()
        assert eventually(lambda: not lost_frames(bed, telescope, range(at, end)), 30)
    else:
        assert gateways[0].roles == ["active"], "the gateway was fenced for nothing"


def test_a_scan_of_another_packing_follows_one_whose_gateway_has_stopped(bed):
    telescope = Changing().submit(bed, keep=600)
    array = kit.Array(bed, telescope, kit.to(gateway := kit.start(bed, "gateway", telescope)))
    kit.await_flags(bed, telescope, telescope.rate)
    first_end = kit.stop(gateway)["real_samples"] // telescope.antennas // telescope.frame * telescope.frame
    replace(bed, telescope, (array.sent // telescope.frame + 1) * telescope.frame)
    flags = Reader(bed.cluster, "flags", np.ones((1 << 20, telescope.antennas)))
    assert eventually(lambda: flags.tokens >= first_end // telescope.stretch, 30), "stored input is not read"
    array.send_to(kit.start(bed, "gateway", telescope))
    end = change_senders(bed, telescope, array)
    assert stored(bed, "arrived", end, end + telescope.rate).all()
