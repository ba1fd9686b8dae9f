"""The standard chain goes on, and loses no sample, when a rack dies with its nodes and active gateways."""

import numpy as np
import pytest
from array_site import ANTENNAS, CHANNELS, Site, wait_for
from digitisers import Array, Gateway
from durability_kit import kill, start
from live_outputs import check, read_outputs

RATE = 50_000


@pytest.mark.parametrize("credentials", ["cluster.toml", "feed.toml"])
def test_standbys_take_over_from_a_dead_rack_and_every_sample_is_stored(bed, credentials):
    start(bed, list("aabbcc"), credentials=True)
    site, feeder = Site(bed.folder, "cluster.toml"), Site(bed.folder, credentials)
    site.submit_to_running("live", "--keep 600", frame=4096, sample_rate=RATE)
    halves = [range(ANTENNAS // 2), range(ANTENNAS // 2, ANTENNAS)] * 2
    gateways = [Gateway(feeder, f"--close --wait 3 --slice antenna={it.start}..{it.stop}") for it in halves]
    assert [it.start["role"] for it in gateways] == ["active", "active", "standby", "standby"]
    readers = read_outputs(site)
    array = Array({it.address: half for it, half in zip(gateways, halves, strict=True)}, RATE)
    site.await_progress()

    for active in gateways[:2]:
        active.process.kill()
    kill(bed, "n0", "n1")
    for standby in gateways[2:]:
        standby.await_role("active")
    later = array.sent + RATE
    wait_for("output of samples that were sent after the loss", lambda: site.mark("floor") > later)

    sent = array.stop()
    for standby in gateways[2:]:
        standby.counts()
    check(site, readers, sent, np.ones((len(sent) // CHANNELS, ANTENNAS), np.uint8))
