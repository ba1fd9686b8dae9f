"""A replacement with another `unpack` is accepted while the leader does not hear the gateway."""

import signal
import time

import gateway_kit as kit
import numpy as np
import pytest
import test_layout_edges as edges
import test_layouts as layouts
from edge_tools import mark, stored
from files_kit import Shell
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


@pytest.mark.open_bug("A111", shows="misread, and flagged as real", timing=True)
def test_frames_of_vdif_that_came_before_the_gateway_heard_of_it_are_not_misread(bed):
    telescope = kit.PackedVdif().submit(bed, keep=600)
    array = kit.Array(bed, telescope, kit.to(gateway := kit.start(bed, "gateway", telescope)))
    kit.await_flags(bed, telescope, telescope.rate)
    gateway.process.send_signal(signal.SIGSTOP)
    array.send_to()
    require(eventually(lambda: not any(it["connected"] for it in mark(bed, "sources")), 30), "silence")
    telescope.stage = 'kind = "unpack", bits = 4, bit_order = "little", coding = "offset"'
    at = (array.sent // telescope.frame + 1) * telescope.frame
    Shell(bed.folder, bed).does(f"replace {telescope.write_program(bed)} --name next --at {at}")
    array.send_to(gateway)
    time.sleep(0.5)
    gateway.process.send_signal(signal.SIGCONT)
    kit.await_flags(bed, telescope, end := max(array.sent, at + telescope.frame), 60)
    real = stored(bed, "arrived", at, end).sum()
    assert not real, f"misread, and flagged as real: {real} stretches"
