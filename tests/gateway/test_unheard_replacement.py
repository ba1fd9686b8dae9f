"""A replacement with another `unpack` is accepted while the leader does not hear the gateway."""

import signal
import time

import numpy as np
import test_layout_edges as edges
import test_layouts as layouts
from edge_tools import mark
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
