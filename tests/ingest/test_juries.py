"""Gateways and sources with only the right to feed need a jury, and ride out the faults that a member does."""

import subprocess

import numpy as np
import pytest

import retune
from edge_tools import ANTENNAS, Digitisers, Gateway, chain, mark, stored
from testbed import Call, Reader, eventually, noise, require

SECONDS = 120
"""Every step takes a second or two, unless it hangs."""


def stop(bed, name):
    bed.processes[name].kill()
    bed.processes[name].wait()


def restart(bed, name, *, folder=None):
    stop(bed, name)
    command = list(bed.processes[name].args)
    if folder:
        command[command.index("--dir") + 1] = bed.folder / "data" / folder
    bed.spawn(name, command)
    if name in bed.names:
        require(eventually(lambda: bed.nodes()[name]["pid"] == bed.processes[name].pid, SECONDS), "it to be back")


def await_repair(bed):
    def is_repaired():
        return not any(node["in_doubt"] for node in bed.nodes().values())

    assert eventually(is_repaired, SECONDS), bed.waiting_for()


def feeding_gateway(bed, name):
    member, bed.file = bed.file, bed.folder / "feed.toml"
    gateway = Gateway(bed, name)
    bed.file = member
    return gateway


@pytest.mark.parametrize("has_standby", [False, True], ids=["alone", "pair"])
def test_a_gateway_loses_nothing_while_its_jurors_are_replaced_in_turn(bed, has_standby):
    bed.start(3, credentials=True).submit(chain(bed, live=True), fixed_tables=True)
    gateways = [feeding_gateway(bed, name) for name in ["active", "standby"][: 1 + has_standby]]
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), gateways))
    array.start()

    def go_on():
        end = array.sent
        assert eventually(lambda: mark(bed, "ingested") > end, SECONDS), bed.waiting_for()
        return end

    go_on()
    for name, folder in [("n0", None), ("n1", "empty"), ("controller", None), ("n2", None)]:
        restart(bed, name, folder=folder)
        await_repair(bed)
        go_on()
    if has_standby:
        # The takeover races with a renewal.
        restart(bed, "n0")
        stop(bed, "active")
    end = go_on()

    flags = stored(bed, "arrived", 0, end)
    assert np.array_equal(stored(bed, "antennas", 0, end), array.expected(flags))
    assert not array.lost(flags).any(), [gateway.counts for gateway in gateways]


def test_a_source_goes_on_after_the_loss_of_one_of_two_hosts(bed):
    cluster, tokens = bed.start(0, credentials=True), noise(2500, 4)
    bed.names = ["a0", "a1", "b0", "b1"]
    for name in bed.names:
        identity = ["--name", name, "--host", name[0], "--dir", bed.folder / "data" / name]
        bed.spawn(name, bed.command("node", *identity, "--cores=1", "--memory=256MiB", "--disk=256MiB"))
    require(eventually(lambda: bed.nodes_that_are("up") == bed.names, SECONDS), "all nodes to come up")
    cluster.submit(bed.copying(frame=1024, lanes=4), tune=False)
    source = retune.Cluster(bed.folder / "feed.toml").source("x")
    for name in ["a0", "a1"]:
        stop(bed, name)
    reader, feeding = Reader(cluster, expected=tokens), Call(lambda: (source.send(tokens), source.close()))
    assert feeding.ends_within(SECONDS) and not feeding.error, bed.waiting_for()
    assert reader.call.ends_within(SECONDS) and reader.tokens == len(tokens) and reader.is_exact


def test_a_running_source_keeps_its_buffer_while_nodes_that_were_given_up_are_away(bed):
    cluster, tokens = bed.start(5, credentials=True), noise(40 * 1024, 4)
    cluster.submit(bed.copying(frame=1024, lanes=4), tune=False)
    source, gone = retune.Cluster(bed.folder / "feed.toml").source("x"), bed.names[:3]
    source.send(tokens[:-1024])
    require(eventually(lambda: mark(bed, "ingested") == len(tokens) - 1024, SECONDS), "the input to be known")
    for name in gone:
        stop(bed, name)
    feeding = Call(lambda: (source.send(tokens[-1024:]), source.close()))
    require(eventually(lambda: bed.nodes_that_are("down") == gone, SECONDS), "the nodes to be marked down")
    for name in gone:
        subprocess.run(bed.command("forget", name, "--accept-loss"), check=True, timeout=SECONDS)
    if not feeding.ends_within(3):
        reasons = [it for it in bed.waiting_for() if "given up" in it or "input that was lost with" in it]
        assert any(name in reason for name in gone for reason in reasons), bed.waiting_for()
    for name in gone:
        bed.spawn(name, bed.processes[name].args)
    reader = Reader(cluster, expected=tokens)
    assert feeding.ends_within(SECONDS) and not feeding.error, feeding.error
    assert reader.call.ends_within(SECONDS) and reader.tokens == len(tokens) and reader.is_exact
