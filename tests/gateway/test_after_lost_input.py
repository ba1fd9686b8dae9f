"""Input is lost with two disks. A standby must go on running, a new gateway must start, and no flag may vouch for the zeros."""

import signal
import socket
import time
from contextlib import suppress

import numpy as np
import pytest
from durability_kit import kill, restart, start
from gateway_kit import Array, Plain, acknowledged, await_flags, start_or_refusal, to
from gateway_kit import start as start_gateway
from testbed import Call, eventually, require

import retune


def lose_with_both_disks(bed, gateway):
    bed.signal([gateway, "n0", "n1"], signal.SIGKILL)
    kill(bed, "n0", "n1", wipe=True)
    restart(bed, "n0", "n1")
    require(eventually(lambda: bed.cluster.status()["run"]["missing"], 60), "input to be missing")


def test_a_standby_outlives_a_refused_takeover(bed):
    telescope = Plain()
    start(bed, 2).submit(retune.Program.load(telescope.write_program(bed)), tune=False)
    active, standby = (start_gateway(bed, name, telescope, "--origin=0") for name in ["active", "standby"])
    array = Array(bed, telescope, to(active, standby))
    await_flags(bed, telescope, telescope.rate)
    lose_with_both_disks(bed, "active")
    # It prints its role again after each refusal.
    require(eventually(lambda: standby.roles[1:] or standby.last_words, 60), "its takeover to be refused")
    assert standby.process.poll() is None, standby.last_words
    bed.cluster.give_up()
    await_flags(bed, telescope, array.sent, seconds=60)


class Relay:
    """A way to the controller. A connection whose number is in `held` passes nothing more on, as after a lost packet."""

    def __init__(self, port):
        self.held, self.listener = set(), socket.create_server(("127.0.0.1", 0))
        Call(self.accept, port)

    def accept(self, port):
        for number in range(100):
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            Call(self.pass_on, near, far, number), Call(self.pass_on, far, near, None)

    def pass_on(self, source, sink, number):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            while data := source.recv(1 << 16):
                number in self.held or sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def test_a_gateway_starts_although_more_flags_than_samples_were_given_up(bed):
    """The last reports of the samples' source do not get through."""
    telescope, direct = Plain(), bed.file
    start(bed, 2)
    # Its two sources call at the same time, so it may take a few tries to hold the right one up.
    for attempt in range(16):
        bed.cluster.submit(retune.Program.load(telescope.write_program(bed)), tune=False)
        relay, bed.file = Relay(bed.port), bed.folder / "relayed.toml"
        bed.write_cluster_file(bed.file, relay.listener.getsockname()[1])
        array = Array(bed, telescope, to(start_gateway(bed, "first", telescope, "--origin=0")))
        bed.file = direct
        await_flags(bed, telescope, telescope.frame)
        relay.held = {1 + attempt % 2}
        time.sleep(0.15)
        lose_with_both_disks(bed, "first")
        if acknowledged(bed, "arrived") * telescope.stretch > acknowledged(bed, "antennas"):
            break
        array.send_to()
        bed.cluster.stop(discard_unread=True)
    require(bed.cluster.status()["run"], "the flags to have been reported further than their samples")
    bed.cluster.give_up()
    gateway, refusal = start_or_refusal(bed, "second", telescope)
    assert gateway, refusal
    array.send_to(gateway)
    await_flags(bed, telescope, array.sent + telescope.rate, seconds=60)


@pytest.mark.filterwarnings("ignore:input was lost")
def test_the_flags_of_samples_that_are_given_up_are_not_ones_although_their_nodes_have_them(bed):
    cluster, telescope = start(bed, 5), Plain()
    cluster.submit(retune.Program.load(telescope.write_program(bed)), give_up_after=1, tune=False)
    end = 100 * telescope.frame
    ones = np.ones((end // telescope.stretch, 4), np.uint8)
    for name, tokens, host in [("antennas", telescope.sky(0, end), "host0"), ("arrived", ones, "host2")]:
        with cluster.source(name, host=host) as source:
            source.send(tokens)
            source.close()
    kill(bed, "n0", "n1", wipe=True)
    require(eventually(lambda: cluster.status()["run"]["losses"], 60), "input to be given up")
    samples, flags = (Call(cluster.read(it).all) for it in ["samples", "flags"])
    require(samples.ends_within(60) and flags.ends_within(60), "output to go on")
    is_zero = (samples.result() == 0).all(axis=-1, keepdims=True)
    assert is_zero.any() and flags.result().any() and not (is_zero & telescope.widen(flags.result())).any()
