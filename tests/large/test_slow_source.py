"""If one source cannot keep up, throughput stays within a tenth of what it can carry (P118).

Four hosts have a node and a source each, and the link of the first carries 6.25 MB/s. Rates are in MB/s for each source.
"""

import signal
import time

import numpy as np
import pytest
from testbed import Call, eventually, require
from uplink_kit import own_network, start_behind_an_uplink

import retune

HOSTS, LANES, FRAME = "abcd", 64, 2048
BEARABLE, TOO_MUCH, SECONDS = 5, 16, 15


@pytest.fixture(autouse=True)
def network():
    with own_network():
        yield


def run_at(bed, on_a, offered):
    """Returns the rate at which input became output, and that output."""
    program, frames = retune.Program(frame=FRAME), []
    x = program.input("x", f"f32[lane={LANES * len(HOSTS)}]")
    program.output("out", program.stage("mean", x, over=FRAME))
    bed.cluster.submit(program, fixed_tables=True)
    reader = Call(lambda: [frames.extend(it) for it in bed.cluster.read("out")])
    for index, host in enumerate(HOSTS):
        lanes = f"--slice=lane={index * LANES}..{(index + 1) * LANES}"
        feed = bed.command("feed", "x", "--sky=1", lanes, f"--host={host}", f"--rate={offered}MB/s")
        bed.spawn(host, (on_a if host == "a" else []) + feed)
    require(eventually(lambda: frames, 30), "output to flow")
    time.sleep(3)
    first = len(frames)
    time.sleep(SECONDS)
    rate = (len(frames) - first) * FRAME * LANES * 4 / 1e6 / SECONDS
    print(f"{rate:.1f} MB/s came through, of {offered}")
    reader.result()
    assert all(it.poll() is None for it in bed.processes.values())
    bed.signal(HOSTS, signal.SIGKILL)
    bed.cluster.stop(discard_unread=True)
    return rate, frames


@pytest.mark.parametrize(
    "link",
    [
        pytest.param(None, id="control"),
        pytest.param("50mbit", marks=pytest.mark.open_bug("F51", shows="throughput fell", timing=True)),
    ],
)
def test_privileged_to_offer_more_than_one_source_can_send_costs_no_throughput(bed, link):
    on_a = start_behind_an_uplink(bed, link, "--memory", "512MiB", "--disk", "1GiB", names="a0 b0 c0 d0")
    carried, expected = run_at(bed, on_a, BEARABLE)
    require(carried > 0.95 * BEARABLE, "all sources to keep up with the lower rate")
    rate, output = run_at(bed, on_a, TOO_MUCH)
    assert np.array_equal(output[: len(expected)], expected[: len(output)])
    assert rate > 0, "output has stopped"
    assert rate >= 0.9 * (carried if link else TOO_MUCH), f"throughput fell to {rate:.1f} MB/s"
