"""A request acts at most once, on its own run, and never after its caller was told that it failed."""

import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import retune
from retune.cluster import COMMAND

SAMPLES = np.arange(8 * 2048, dtype=np.float32).reshape(-1, 8)


def copying():
    program = retune.Program(frame=256)
    program.output("y", program.stage("decimate", program.input("x", "f32[channel=8]"), by=1))
    return program


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Relay:
    """Stands between one client and the controller, and can lose what passes either way."""

    def __init__(self, cluster, file):
        self.loses_requests = self.loses_replies = False
        self.connections = 0
        text = cluster.file.read_text()
        [address] = tomllib.loads(text)["controllers"]
        host, port = address.rsplit(":", 1)
        self._controller = (host, int(port))
        self._listener = socket.create_server((host, 0))
        threading.Thread(target=self._accept, daemon=True).start()
        file.write_text(text.replace(address, f"{host}:{self._listener.getsockname()[1]}"))
        self.client = retune.Cluster(file)

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                self.connections += 1
                threading.Thread(target=self._relay, args=[near], daemon=True).start()

    def _relay(self, near):
        with near, contextlib.suppress(OSError), socket.create_connection(self._controller) as far:
            threading.Thread(target=copy, args=[far, near, lambda: self.loses_replies], daemon=True).start()
            copy(near, far, lambda: self.loses_requests)

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()


def copy(source, sink, is_lossy):
    """Once any bytes have been lost, nothing more gets through on that connection."""
    is_broken = False
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if not (is_broken := is_broken or is_lossy()):
                sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def new_relay(cluster, tmp_path):
    names = iter(range(100))
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(
            contextlib.closing(Relay(cluster, tmp_path / f"{next(names)}.toml"))
        )


def test_requests_that_were_given_up_are_not_sent_when_the_partition_heals(cluster, new_relay):
    submitter = new_relay()
    cluster.submit(copying())
    cut_before, cut_during = new_relay(), new_relay()
    submitter.loses_requests = cut_before.loses_requests = True
    wait_until(lambda: submitter.connections > 1 and cut_before.connections > 1)

    with ThreadPoolExecutor() as pool:
        cut_during.loses_requests = True
        calls = [
            pool.submit(cut_during.client.stop, discard_unread=True),
            pool.submit(cut_before.client.stop, discard_unread=True),
            pool.submit(submitter.client.submit, copying()),
        ]
    errors = [type(call.exception()) for call in calls]
    assert errors == [retune.OutcomeUnknown, retune.Unreachable, retune.Unreachable]

    # Requests go in order, so a reply to `status` shows that nothing is left to send.
    cluster.stop()
    submitter.loses_requests = False
    assert submitter.client.status()["state"] == "idle"
    cluster.submit(copying())
    for relay in [cut_before, cut_during]:
        relay.loses_requests = False
        relay.client.status()
    cluster.feed("x", SAMPLES, close=True)
    np.testing.assert_array_equal(cluster.read("y").all(), SAMPLES)


def test_a_switch_whose_reply_is_lost_makes_one_epoch_even_under_a_new_leader(cluster, new_relay):
    cluster.submit(copying(), tune=False)
    relay, before = new_relay(), cluster.status()
    with ThreadPoolExecutor() as pool:
        relay.loses_replies = True
        switch = pool.submit(relay.client.switch)
        wait_until(lambda: cluster.status()["epoch"] > before["epoch"])
        epoch = cluster.status()["epoch"]
        os.kill(before["controller_pid"], signal.SIGKILL)
        wait_until(lambda: relay.connections > 1)
        assert not switch.done()
        relay.loses_replies = False
        cluster.restart()
        assert switch.result() == epoch
    assert cluster.status()["controller_pid"] != before["controller_pid"]
    assert not any("the operator asked" in it["reason"] for it in cluster.why()), (
        "the new leader switched too"
    )


def test_stop_refuses_to_discard_unread_output_or_to_end_another_run(cluster):
    def command(*flags):
        return subprocess.run([*COMMAND, "-c", cluster.file, "stop", *flags], capture_output=True, text=True)

    cluster.submit(copying())
    first = cluster.status()["run"]["id"]
    cluster.feed("x", SAMPLES, close=True)
    with pytest.raises(retune.ClusterError, match="2048 tokens of `y` have not been read.*discard_unread"):
        cluster.stop()
    assert (refused := command()).returncode != 0 and "discard-unread" in refused.stderr
    np.testing.assert_array_equal(cluster.read("y").all(), SAMPLES)
    cluster.stop()

    cluster.submit(copying())
    cluster.feed("x", SAMPLES)
    with pytest.raises(retune.ClusterError, match=f"run {first} was stopped"):
        cluster.stop(discard_unread=True, run=first)
    assert command("--discard-unread", "--run", first).returncode != 0
    cluster.unsubscribe("default")
    cluster.stop()

    cluster.submit(copying(), subscriptions=[])
    cluster.feed("x", SAMPLES)
    with pytest.raises(retune.ClusterError, match="2048 tokens of `y` have not been read by subscription `first-reader`"):
        cluster.stop()
    assert command("--discard-unread").returncode == 0
    assert cluster.status()["state"] == "idle"

    cluster.submit(copying())
    source = cluster.source("x")
    source.send(SAMPLES)
    source.flush()
    with pytest.raises(retune.ClusterError, match="2048 tokens"):
        cluster.stop()


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_switch_that_is_dropped_and_then_refused_leaves_no_node_out(cluster, changes_leader):
    def reasons():
        return "\n".join(decision["reason"] for decision in cluster.why())

    def shares():
        return {node["name"]: node["share"] for node in cluster.status()["nodes"]}

    cluster.submit(copying(), tune=False)
    before = cluster.status()
    *others, last = before["nodes"]
    # The only node that the switch may use never gets ready, and in the end is marked down.
    os.kill(last["pid"], signal.SIGSTOP)
    try:
        with ThreadPoolExecutor() as pool:
            switch = pool.submit(cluster.switch, without=[node["name"] for node in others])
            if changes_leader:
                wait_until(lambda: cluster.status()["run"]["preparing"])
                os.kill(before["controller_pid"], signal.SIGKILL)
                pool.submit(cluster.restart)
            error = switch.exception()
            os.kill(last["pid"], signal.SIGCONT)
    finally:
        os.kill(last["pid"], signal.SIGCONT)
    assert "leaves no node" in str(error)
    wait_until(lambda: "became available" in reasons())
    assert not any(node["name"] in reasons() for node in others), reasons()
    # A share is of the frames that were dealt, so there must be input.
    source = cluster.source("x")
    wait_until(lambda: source.send(SAMPLES) or all(shares().values()))
