"""Frames that are large enough to be packed several at once, and a rate that needs a large socket buffer."""

import re
from pathlib import Path

from edge_tools import stored
from gateway_kit import Array, Plain, audit, await_flags, start, stop

FRAME = 1 << 17


def test_whole_frames_of_zeros_take_the_place_of_nothing_that_came(bed):
    telescope = Plain(rate=2 * FRAME, frame=FRAME, heap=4096, stretch=4096).submit(bed)
    gateway, silences = start(bed, "gateway", telescope, "--wait=2"), [range(2, 9), range(11, 16)]

    def route(position, lane):
        return [gateway] * all(2 * position // FRAME not in halves for halves in silences)

    Array(bed, telescope, route)
    await_flags(bed, telescope, end := 10 * FRAME)
    flags, is_wrong = audit(bed, telescope, end=end)
    came = [bool(route(position, 0)) for position in range(0, end, telescope.stretch)]
    assert not is_wrong.any() and flags.all(axis=1).tolist() == flags.any(axis=1).tolist() == came
    assert not stored(bed, "antennas", FRAME, 4 * FRAME).any()


def test_a_privileged_gateway_enlarges_its_socket_buffer_and_another_says_how_to(bed):
    limit = int(Path("/proc/sys/net/core/rmem_max").read_text())
    telescope = Plain(rate=4 * limit).submit(bed)
    stop(gateway := start(bed, "first", telescope, "--buffer=64MiB"))
    assert "rmem_max" not in gateway.last_words
    command = bed.command
    bed.command = lambda *words: ["setpriv", "--bounding-set=-net_admin", *command(*words)]
    stop(gateway := start(bed, "second", telescope, "--buffer=64MiB"))
    assert re.search(r"holds only 31\.\d ms of packets.*rmem_max", gateway.last_words)
