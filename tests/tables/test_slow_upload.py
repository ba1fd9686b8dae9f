"""A table of many chunks arrives, although its upload outlasts the time after which chunks are sent again."""

import time

import numpy as np
from array_site import ROOT
from slow_link import slow_down_clients
from testbed import Call, require


def test_a_table_arrives_over_a_slow_link(bed):
    slow_down_clients(bed, inwards=2e6)
    cluster = bed.start(2, memory="2GiB", disk="2GiB")
    done = bed.run("submit", ROOT / "programs/kestrel.toml", "-Dantennas=256", "-Dbeams=128", seconds=90)
    require(done.returncode == 0, f"a run, not {done.stderr}")
    weights, began = (
        np.random.default_rng(0).integers(-99, 99, (1024, 128, 256, 2), np.int8),
        time.monotonic(),
    )
    call = Call(cluster.set_table, "weights", weights)
    assert call.ends_within(150) and not call.error, (call.error, bed.waiting_for())
    require(time.monotonic() - began > 20, "an upload of over 20 s")
