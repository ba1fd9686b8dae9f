"""Switches do not stall a program whose state is large for its nodes' memory."""

import time

import numpy as np
import pytest

import retune
from gaps import HERE, TimedReader, assert_no_stall, processor_seconds
from testbed import Call, comes_within, require

# Of its one core, on the busiest node, under the first plan.
LOAD = 0.8
TRIAL_FRAMES_A_SECOND = 10


def run_search(bed, layouts):
    cluster = bed.start(4, memory="600MiB", disk="2GiB")
    cluster.submit(retune.Program.load(HERE / "programs/search.toml"), tune=False, layout="dealt", fixed_tables=True)
    frame = np.random.default_rng(0).integers(-20, 20, (131072, 16, 2), np.int8)
    source, spacing = cluster.source("antennas"), 1 / TRIAL_FRAMES_A_SECOND

    def feed():
        due = time.monotonic()
        while not bed.closing.wait(max(0, due - time.monotonic())):
            source.send(frame)
            due += spacing

    Call(feed)
    readers = [
        TimedReader(cluster, "peaks", spacing, len(frame)),
        TimedReader(cluster, "beams", spacing, len(frame), beam=range(4)),
    ]
    require(comes_within(lambda: len(readers[0].arrivals) > 10, 15), "output to flow")
    before = processor_seconds(bed)
    time.sleep(4)
    spacing *= max(processor_seconds(bed) - before) / 4 / LOAD
    for reader in readers:
        reader.spacing = spacing
    print(f"{1 / spacing:.1f} frames a second")
    targets = [["--layout", layout, "--force"] for layout in layouts]
    assert_no_stall(bed, readers, targets, every=2.5, seconds=35, warm_up=1)


@pytest.mark.timed(cores=6)
@pytest.mark.open_bug("E11", shows=r"`\w+` stalled for", timing=True)
def test_switches_do_not_stall_large_state_in_tight_memory(bed):
    """scenarios/switches/large-state-layouts.toml at a quarter of its size, near the limit of its slower plans."""
    run_search(bed, ["corner-turn", "unfused", "dealt"])


@pytest.mark.timed(cores=6)
def test_control_large_state_flows_in_tight_memory(bed):
    run_search(bed, [])
