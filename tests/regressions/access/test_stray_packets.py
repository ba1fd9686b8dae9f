"""One stray packet must not cost a gateway real samples."""

import json
import socket
import struct
import subprocess
import time

import numpy as np
import pytest

import retune
from testbed import Reader, eventually, require

STRETCH = 256
PROGRAM = f"""
frame = {STRETCH}
[inputs]
x = "ci8[antenna=1]"
arrived = {{ token = "u8[antenna=1]", every = {STRETCH} }}
[stages.y]
kind = "copy"
from = "x"
[stages.flags]
kind = "copy"
from = "arrived"
[outputs]
out = "y"
real = "flags"
"""


def packet(number, immediates, payload=b""):
    """A whole heap, of flavour 64-48."""
    items = {1: number, 2: len(payload), 3: 0, 4: len(payload)} | immediates
    pointers = [1 << 63 | id << 48 | value for id, value in items.items()] + [0x3300 << 48] * bool(payload)
    return struct.pack(f">4BHH{len(pointers)}Q", 0x53, 4, 2, 6, 0, len(pointers), *pointers) + payload


def stream_with_a_pause(bed, *, stray):
    cluster = bed.start(2)
    (bed.folder / "program.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "program.toml"))
    command = bed.command("gateway", "x", "--listen", "127.0.0.1:0", "--close", "--buffer", "16MiB")
    gateway = bed.processes["gateway"] = subprocess.Popen(command, stdout=subprocess.PIPE)
    host, port = json.loads(gateway.stdout.readline())["listening"].split(":")
    samples = np.random.default_rng(0).integers(-100, 100, (300 * STRETCH, 1, 2), np.int8)
    reader = Reader(cluster, expected=samples)

    digitiser, stranger = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
    for number, heap in enumerate(samples.reshape(300, -1)):
        digitiser.sendto(packet(number + 1, {0x1600: number * STRETCH}, heap.tobytes()), (host, int(port)))
        if number == 10:
            stranger.sendto(stray, (host, int(port)))
        time.sleep(1 if number == 200 else 0.01)

    require(reader.tokens > 100 * STRETCH, "samples to flow")
    eventually(lambda: reader.tokens == len(samples), 5)
    count, state = reader.tokens, cluster.status()["state"]
    assert count == len(samples), f"{count} of {len(samples)} samples came through, and the run is `{state}`"


@pytest.mark.open_bug("B17")
def test_a_stop_that_more_samples_follow_does_not_end_the_stream_at_a_later_pause(bed):
    """Another socket sends one end-of-stream heap. The digitiser goes on for two seconds, pauses for one, and goes on.
    Nobody had stopped, so with `--close` too, all samples must arrive."""
    stream_with_a_pause(bed, stray=packet(1, {0x6: 2}))


def test_control_a_stray_that_is_no_stop(bed):
    stream_with_a_pause(bed, stray=packet(1, {0x6: 0}))
