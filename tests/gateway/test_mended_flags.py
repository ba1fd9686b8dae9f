"""The flags that a gateway makes up for its predecessor's samples say what arrived."""

import signal
import time

import numpy as np
from gateway_kit import (
    Array,
    Plain,
    acknowledged,
    audit,
    await_flags,
    start,
    start_or_refusal,
    to,
)
from testbed import eventually, require


def takeovers(bed, value):
    """Antenna 0 sends only `value`. No packet is lost, and a standby always hears them all."""
    telescope = Plain(rate=1_024_000, frame=4096, heap=4096).submit(bed)
    telescope.loop[:, 0] = value
    hearers = [start(bed, "gateway0", telescope)]
    array = Array(bed, telescope, lambda *_: hearers[-2:])
    for number in range(1, 6):
        hearers.append(start(bed, f"gateway{number}", telescope))
        time.sleep(0.5)
        hearers[-2].process.kill()
        await_flags(bed, telescope, array.sent)
    flags = audit(bed, telescope)[0]
    unflagged = np.flatnonzero(flags[:, 1:].all(axis=1) & (flags[:, 0] == 0))
    assert not len(unflagged), (
        f"{len(unflagged)} stretches of antenna 0 arrived and are stored, but are flagged as missing"
    )


def test_real_samples_that_are_zeros_keep_their_flags_through_takeovers(bed):
    takeovers(bed, 0)


def test_control_other_real_samples_keep_their_flags_through_takeovers(bed):
    takeovers(bed, 1)


def follow_a_file(bed, samples):
    telescope = Plain().submit(bed)
    np.save(bed.folder / "part.npy", telescope.sky(0, samples))
    require(bed.run("feed", "antennas", "--from", bed.folder / "part.npy").returncode == 0, "the feed")
    if gateway := start_or_refusal(bed, "gateway", telescope)[0]:
        Array(bed, telescope, to(gateway))
        await_flags(bed, telescope, telescope.rate)
        wrong = np.flatnonzero(audit(bed, telescope, 0, telescope.rate)[1])
        assert not len(wrong), f"positions {wrong[0]} to {wrong[-1]} are zeros, and are flagged as real"


def test_a_stretch_that_a_file_has_begun_is_not_flagged_as_real_with_zeros_in_it(bed):
    follow_a_file(bed, 1000)


def test_control_a_gateway_follows_a_file_of_whole_stretches(bed):
    follow_a_file(bed, 1024)


def test_a_gateway_outlives_a_pause_of_the_nodes_while_it_mends_flags(bed):
    telescope, fed = Plain().submit(bed, 2), 2048 * 1000
    np.save(file := bed.folder / "part.npy", telescope.sky(0, fed))
    require(bed.run("feed", "antennas", "--from", file, seconds=120).returncode == 0, "samples with no flags")
    gateway = start(bed, "gateway", telescope, "--origin", "0")
    time.sleep(0.1)
    bed.signal(bed.names, signal.SIGSTOP)
    Array(bed, telescope, to(gateway), first=fed)
    time.sleep(35)
    bed.signal(bed.names, signal.SIGCONT)
    assert eventually(
        lambda: gateway.process.poll() is not None or acknowledged(bed, "arrived") * 64 > fed, 90
    )
    assert gateway.process.poll() is None, "the gateway has ended"
