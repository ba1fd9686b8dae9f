"""A gateway's port is open only to those whom docs/security.md names."""

import json
import socket
import subprocess

import numpy as np
import pytest

import retune
from test_stray_packets import PROGRAM, STRETCH, packet
from testbed import Reader, eventually


def start_gateway(bed, *options, credentials=False):
    """Returns it with its first line, which is empty if it has exited."""
    (bed.folder / "program.toml").write_text(PROGRAM)
    bed.start(2, credentials=credentials).submit(retune.Program.load(bed.folder / "program.toml"))
    command = bed.command("gateway", "x", "--layout=plain", "--buffer", "16MiB", *options)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    gateway = bed.processes["gateway"] = subprocess.Popen(command, cwd=bed.folder, **pipes)
    return gateway, gateway.stdout.readline()


@pytest.mark.parametrize("address", ["0.0.0.0:0", "239.255.71.51:0"])
def test_without_credentials_a_gateway_keeps_to_loopback(bed, address):
    gateway, line = start_gateway(bed, "--listen", address)

    assert not line, f"it listens: {line}"
    assert "credentials" in gateway.stderr.read()


@pytest.mark.parametrize("options", [[], ["--senders", "0.0.0.0/0,::/0"]])
def test_beyond_loopback_a_gateway_must_be_told_who_may_send(bed, options):
    gateway, line = start_gateway(bed, "--listen", "0.0.0.0:0", *options, credentials=True)

    assert bool(line) == bool(options)
    assert line or "--senders" in gateway.stderr.read()


def test_so_must_one_that_joins_a_multicast_group(bed):
    gateway, line = start_gateway(bed, "--listen", "239.255.71.52:0", "--interface", "127.0.0.1", credentials=True)

    assert not line and "--senders" in gateway.stderr.read()


def test_a_stranger_cannot_put_samples_in(bed):
    """Its heaps come first, so they would stand."""
    options = ["--listen", "127.0.0.1:0", "--senders", "127.0.1.0/24"]
    gateway, line = start_gateway(bed, *options, credentials=True)
    address = ("127.0.0.1", int(json.loads(line)["listening"].split(":")[1]))
    samples = np.random.default_rng(0).integers(-100, 100, (8 * STRETCH, 1, 2), np.int8)
    reader = Reader(bed.cluster, expected=samples)

    for host, values in [("127.0.2.1", -samples), ("127.0.1.1", samples)]:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind((host, 0))
            for number, heap in enumerate(values.reshape(8, -1)):
                sender.sendto(packet(number + 1, {0x1600: number * STRETCH}, heap.tobytes()), address)

    assert eventually(lambda: reader.tokens == len(samples), 60)
    assert reader.is_exact, "the stranger's samples were stored"
    gateway.terminate()
    assert json.loads(gateway.stdout.readlines()[-1])["foreign_packets"] == 8
