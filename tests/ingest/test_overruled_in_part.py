"""A source is replaced after it has flushed the start of a frame, while one node has the whole frame."""

import contextlib
import math
import signal
import socket
import sys
import threading
import time

import numpy as np
import pytest
from durability_kit import await_state, copying_i32, kill, unpackable
from testbed import Call, Reader, eventually, free_port, require

import retune

FRAME, FLUSHED, LANES = 1024, 64, 256
FRAME_BYTES, FLUSHED_BYTES = (tokens * LANES * 4 for tokens in (FRAME, FLUSHED))
FIRST_SOURCE = f"""
import sys, numpy, retune
source, samples = retune.Cluster(sys.argv[1]).source("x", range({LANES})), numpy.load(sys.argv[2])
source.send(samples[:{FLUSHED}])
source.flush()
source.send(samples[{FLUSHED}:])
source.flush()
"""


class Gate:
    """A relay on loopback to one port. It holds up each connection on which the caller has sent `limit` bytes."""

    def __init__(self, target):
        self.port, self.target, self.limit = free_port(), target, math.inf
        self.answers = threading.Event()
        """While this is clear, nothing reaches any caller."""
        self.answers.set()
        self.held = []
        """For each connection that is held up, an event that lets it go on."""
        threading.Thread(
            target=self._accept, args=(socket.create_server(("127.0.0.1", self.port)),), daemon=True
        ).start()

    def _accept(self, listener):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for ends in ((near, far, True), (far, near, False)):
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink, is_from_caller):
        passed, is_limited = 0, is_from_caller
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14):
                passed += len(data)
                if is_limited and passed > self.limit:
                    is_limited, event = False, threading.Event()
                    self.held.append(event)
                    event.wait()
                if not is_from_caller:
                    self.answers.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def start(bed):
    """Returns the gates in front of n0 and n2, and the one through which n1 calls the controller."""
    gates, to_controller = {name: Gate(free_port()) for name in ("n0", "n2")}, Gate(bed.port)
    bed.write_files(credentials=False)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.cluster = retune.Cluster(bed.file)
    for name in ("n0", "n1", "n2"):
        options = [
            "--name",
            name,
            "--host",
            name,
            "--dir",
            bed._data / name,
            "--cores",
            "1",
            "--memory",
            "256MiB",
        ]
        if gate := gates.get(name):
            options += ["--listen", f"127.0.0.1:{gate.target}", "--advertise", f"127.0.0.1:{gate.port}"]
        else:
            options += ["--controller", f"127.0.0.1:{to_controller.port}"]
        bed.spawn(name, bed.command("node", *options, "--disk", "256MiB"))
        await_state(bed, "up", name)
    # By the ring, n1 computes the first frame.
    copying_i32(FRAME, 2 * LANES).save(bed.folder / "copy.toml")
    require(
        bed.run("submit", bed.folder / "copy.toml", "--no-tune", "--dealing", "ring").returncode == 0, "a run"
    )
    return gates, to_controller


def hold_beyond(gates, limit):
    for gate in gates.values():
        gate.limit, gate.held = limit, []


def held(gates):
    return [event for gate in gates.values() for event in gate.held]


def release(connections):
    for event in connections:
        event.set()


def has_whole_frame(bed, name):
    return bed.nodes()[name]["stored_bytes"] >= FRAME_BYTES


@pytest.mark.parametrize("successor", ["source", "fill", "close"])
def test_a_node_that_the_scan_missed_does_not_compute_from_the_rest_of_its_frame(bed, successor):
    """n1 is paused while its copy of the whole frame is on its way to a partner, and the successor adopts only the
    flushed start. The partner then takes the copy. Its receipt is the first thing that n1 hears when it wakes."""
    (gates, to_controller), samples = start(bed), unpackable(FRAME, 2 * LANES)
    np.save(bed.folder / "first.npy", samples[:, :LANES])
    samples[FLUSHED:, :LANES] = 0 if successor == "fill" else 2
    expected = samples[:FLUSHED] if successor == "close" else samples

    hold_beyond(gates, FRAME_BYTES)
    bed.spawn("first", [sys.executable, "-c", FIRST_SOURCE, bed.file, bed.folder / "first.npy"])
    require(eventually(lambda: has_whole_frame(bed, "n1") and held(gates), 20), "the frame")
    kill(bed, "first")
    hold_beyond(gates, FRAME_BYTES)
    require(eventually(lambda: held(gates), 20), "n1 to send a copy")
    to_controller.answers.clear()
    bed.signal(["n1"], signal.SIGSTOP)
    copies = held(gates)

    hold_beyond(gates, FLUSHED_BYTES)
    opening = Call(bed.cluster.fill if successor == "fill" else bed.cluster.source, "x", range(LANES))
    require(eventually(lambda: held(gates), 20), "the successor to write what it has adopted")
    release(copies)
    require(
        eventually(lambda: any(has_whole_frame(bed, it) for it in gates), 20), "a partner to take the copy"
    )
    bed.signal(["n1"], signal.SIGCONT)
    time.sleep(0.5)
    to_controller.answers.set()
    for gate in gates.values():
        gate.limit = math.inf
    release(held(gates))
    require(opening.ends_within(20), "the successor to begin")
    require(
        "marked down" not in (bed.folder / "controller.log").read_text(),
        "n1 to wake before it is marked down",
    )

    reader = Reader(bed.cluster, expected=expected)
    with bed.cluster.source("x", range(LANES, 2 * LANES)) as other:
        other.send(samples[:, LANES:])
    if successor != "fill":
        source = opening.result()
        require(source.position == FLUSHED, "the scan to find only the flushed start")
        assert not eventually(lambda: reader.tokens > FLUSHED, 1), (
            "output was made from samples that were overruled"
        )
        source.send(expected[FLUSHED:, :LANES])
        source.close()
    bed.assert_gets(reader, len(expected), 20)
