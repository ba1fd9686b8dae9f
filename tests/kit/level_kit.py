"""Four antennas at known levels, behind two gateways."""

import itertools
import json
import socket
import subprocess
from contextlib import contextmanager

import numpy as np
from deployment import wait_for
from edge_tools import heap

AMPLITUDES = np.array([[20, 20], [20, 127], [20, 20], [2, 20]], np.int8)
"""Of each antenna and polarisation. Antenna 2 is never sent."""


@contextmanager
def four_antennas(site):
    """Gives a function like `wait_for`, which sends samples while it waits."""
    (site.folder / "live.toml").write_text("""
        frame = 64
        inputs = { antennas = "i8[antenna=4, pol=2]", arrived = { token = "u8[antenna=4, pol=2]", every = 64 } }
        stages = { copy = { from = "antennas" }, mean = { from = "arrived", over = 1 } }
        outputs = { samples = "copy", real = "mean" }
    """)
    site.run("submit", "live.toml")
    ports, numbers = [], itertools.count()
    for antennas in "0..3", "3..4":
        options = f"--slice antenna={antennas} --layout plain --listen 127.0.0.1:0 --origin 0 --trust-clocks"
        gateway = site.start("gateway", "antennas", *options.split(), stdout=subprocess.PIPE)
        ports.append(int(json.loads(gateway.stdout.readline())["listening"].split(":")[1]))

    def while_sending(what, look):
        def send_and_look():
            number = next(numbers)
            for antenna in 0, 1, 3:
                samples = np.outer([1, -1] * 32, AMPLITUDES[antenna]).astype(np.int8).tobytes()
                packet = heap(number + 1, {0x1600: 64 * number, 0x3101: antenna}, samples)
                sender.sendto(packet, ("127.0.0.1", ports[antenna // 3]))
            return look()

        return wait_for(what, send_and_look)

    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        yield while_sending
