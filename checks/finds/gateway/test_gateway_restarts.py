"""A gateway's memory, and what its successor does."""

import signal
import time
from pathlib import Path

import numpy as np
import pytest
from edge_tools import heap
from gateway_kit import Array, Plain, audit, await_flags, start, to
from testbed import Reader, eventually, require


def full_buffer(bed, frame):
    """One antenna, as in the example of layouts.md. The nodes are paused until the buffer is full."""
    telescope = Plain(antennas=1, frame=frame, heap=16384, rate=8_192_000).submit(bed)
    gateway = start(bed, "gateway", telescope, "--buffer=128MiB", "--salvage-limit=50MB")
    bed.signal(bed.names, signal.SIGSTOP)
    Array(bed, telescope, to(gateway))
    require(eventually(lambda: gateway.counts.get("overflowed"), 40), "the buffer to fill")
    peak = int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    assert peak <= 128 + 64 + 48, (
        f"it took {peak} MiB: 128 are for the buffer, 64 for queues, and 48 are ample for the rest"
    )


@pytest.mark.open_bug("C90")
def test_a_gateway_with_small_frames_stays_within_its_buffer(bed):
    full_buffer(bed, 512)


def test_control_a_gateway_with_large_frames_stays_within_its_buffer(bed):
    full_buffer(bed, 16384)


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


@pytest.mark.open_bug("A69")
def test_real_samples_that_are_zeros_keep_their_flags_through_takeovers(bed):
    takeovers(bed, 0)


def test_control_other_real_samples_keep_their_flags_through_takeovers(bed):
    takeovers(bed, 1)


def deaf_for_a_while(bed, says_stop):
    """Both gateways have `--close`. Antenna 0 falls silent, and the standby then hears nothing for 6.5 s."""
    telescope = Plain().submit(bed)
    active, standby = (start(bed, name, telescope, "--close") for name in ["active", "standby"])
    array, reader = Array(bed, telescope, to(active, standby)), Reader(bed.cluster, "samples")
    await_flags(bed, telescope, telescope.rate)
    array.route = lambda _, lane: [active] if lane else []
    for gateway in [active, standby] if says_stop else []:
        array.sockets[0].sendto(heap(1 << 20, {6: 2}), gateway.address)
    time.sleep(6.5)
    array.send_to(active, standby)
    await_flags(bed, telescope, array.sent + 2 * telescope.rate)
    require(standby.roles == ["standby"], "no takeover yet")
    active.process.kill()
    assert not reader.call.ends_within(5), (
        f"the standby took over and closed the stream at {reader.tokens}, while all digitisers send"
    )


@pytest.mark.open_bug("B53")
def test_a_standby_that_was_deaf_after_a_stop_heap_does_not_close_the_stream_later(bed):
    deaf_for_a_while(bed, says_stop=True)


def test_control_a_standby_that_was_deaf_takes_over_and_goes_on(bed):
    deaf_for_a_while(bed, says_stop=False)
