"""A drain whose blocks have nowhere to go must be refused or undone, even if its command has been killed."""

import subprocess
import time

from durability_kit import (
    allow,
    await_state,
    copying_i32,
    disk_fault,
    kill,
    on_own_file_system,
    start,
    unpackable,
)
from testbed import Call, Reader, eventually, require

import retune

FRAME, LANES = 4096, 16


def begin_a_drain_and_interrupt_it(bed):
    bed.spawn("drain", bed.command("drain", "n2"))
    time.sleep(3)
    kill(bed, "drain")


def feed_beside_a_failed_disk(bed, drains):
    allow(150)
    cluster, tokens = start(bed, 3, faulty_disks=True), unpackable(200 * FRAME, LANES)
    cluster.submit(copying_i32(FRAME, LANES), tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=tokens)
    source.send(tokens[: 100 * FRAME])
    source.flush()
    disk_fault(bed, "n1", "full").touch()

    def feed():
        for at in range(100 * FRAME, len(tokens), FRAME):
            source.send(tokens[at : at + FRAME])
            time.sleep(0.1)
        source.close()

    Call(feed)
    require(
        eventually(lambda: "the disk of n1" in str(cluster.status()["waiting_for"]), 30), "n1 to be named"
    )
    if drains:
        begin_a_drain_and_interrupt_it(bed)
    bed.assert_gets(reader, len(tokens), 60)


def test_a_drain_beside_a_failed_disk(bed):
    feed_beside_a_failed_disk(bed, drains=True)


def test_control_a_failed_disk_alone(bed):
    feed_beside_a_failed_disk(bed, drains=False)


def drain_behind_a_backlog(bed, megabytes):
    """The backlog is 110 MiB. Each node's file system has this much room, and it counts on more."""
    allow(150)
    require(subprocess.run(["unshare", "-rm", "true"]).returncode == 0, "mount namespaces")
    bed.write_files(credentials=False)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.names = ["n0", "n1", "n2"]
    for name in bed.names:
        (folder := bed.folder / name).mkdir()
        mount = on_own_file_system(folder, megabytes, seems=500)
        limits = ["--cores", "1", "--memory", "256MiB", "--disk", "400MiB"]
        bed.spawn(name, mount + bed.command("node", "--name", name, "--host", name, "--dir", folder, *limits))
    cluster = bed.cluster = retune.Cluster(bed.file)
    await_state(bed, "up", *bed.names)
    cluster.submit(copying_i32(FRAME, LANES), tune=False)
    feed = Call(cluster.feed, "x", unpackable(440 * FRAME, LANES))
    require(feed.ends_within(40) and not feed.error, "the backlog to fit on three nodes")
    begin_a_drain_and_interrupt_it(bed)
    is_over = eventually(lambda: not bed.nodes_that_are("draining"), 60)
    assert is_over, f"n2 is still draining: {cluster.status()['waiting_for']}"


def test_privileged_a_drain_that_fills_the_other_file_systems(bed):
    drain_behind_a_backlog(bed, 100)


def test_privileged_control_a_drain_with_room(bed):
    drain_behind_a_backlog(bed, 160)
