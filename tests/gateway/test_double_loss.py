"""The standard chain goes on by itself when a gateway's home and a worker are lost together with their disks."""

import signal
import time
import tomllib

import numpy as np
import pytest
from array_site import ANTENNAS, CHANNELS, INTEGRATE, Site, wait_for
from digitisers import Array, Gateway
from durability_kit import kill, start
from live_outputs import read_outputs
from testbed import require
from witness import assert_in_time

RATE, FRAME, PATIENCE = 50_000, 4096, 2


@pytest.mark.timed(anywhere=True)
@pytest.mark.parametrize("credentials", ["cluster.toml", "feed.toml"])
def test_output_is_back_soon_after_its_time_is_up_and_exact_outside_the_stretch(bed, credentials):
    start(bed, 6, credentials=True)
    site, feeder = Site(bed.folder, "cluster.toml"), Site(bed.folder, credentials)
    site.submit_to_running("live", f"--give-up-after {PATIENCE}", frame=FRAME, sample_rate=RATE)
    halves = [range(ANTENNAS // 2), range(ANTENNAS // 2, ANTENNAS)]
    gateways = [
        Gateway(feeder, f"--close --wait 3 --host host{host} --slice antenna={half.start}..{half.stop}")
        for host, half in enumerate(halves)
    ]
    readers = read_outputs(site)
    array = Array({it.address: half for it, half in zip(gateways, halves, strict=True)}, RATE)
    site.await_progress()

    # So that every node is the worker of some frame whose output has not been read.
    readers[0].send_signal(signal.SIGSTOP)
    wait_for("a backlog", lambda: site.mark("ingested") > site.mark("floor") + 20 * FRAME)
    lost_at, sent_by_then = time.monotonic(), array.sent
    kill(bed, "n0", "n3", wipe=True)
    readers[0].send_signal(signal.SIGCONT)
    wait_for("output of samples that were sent after the loss", lambda: site.mark("floor") > sent_by_then)
    took = time.monotonic() - lost_at
    print(f"output was back {took - PATIENCE:.1f} s after its time was up")

    sent = array.stop()
    for gateway in gateways:
        gateway.counts()
    told = [site.finish(reader) for reader in readers][0]
    losses = site.mark("losses")
    require(losses, "some input to be lost")
    assert {name for loss in losses for name in loss["nodes"]} == {"n0", "n3"}

    # An output is made from its own samples and the start of the next one's.
    lost = [
        it
        for loss in losses
        for part in loss["input"]
        if part["input"] == "antennas"
        for it in part["tokens"]
    ]
    step = CHANNELS * INTEGRATE
    needed = {token for first, end in lost for token in range(first // step - 1, end // step)}
    recorded = tomllib.loads((bed.folder / ".beams.npy.retune").read_text())["lost"]
    withheld = [token for first, end in recorded["withheld"] for token in range(first, end)]
    assert withheld and set(withheld) <= needed and "withheld tokens" in told
    assert (
        sum(end - first for first, end in lost) <= 16 * FRAME
        and max(end for _, end in lost) <= sent_by_then + 4 * FRAME
    )

    flags = np.ones((len(sent) // CHANNELS, ANTENNAS), np.uint8)
    expected = site.reference(antennas=sent, arrived=flags)
    expected[withheld] = 0
    assert site.load("beams.npy").tobytes() == expected.tobytes()
    assert_in_time(took <= PATIENCE + 5, f"output was back only {took:.1f} s after the loss")
