"""Nodes that were given no `--disk`, as in deploy/systemd, must come back from a power cut with a backlog.

Each node gets a small file system of its own, so this needs `unshare -rm` to work.
"""

import subprocess
import time

import numpy as np
import pytest

import retune
from durability_kit import allow, await_all_clear, await_state, kill, restart
from testbed import Call, Reader, eventually, require

FRAME, LANES = 16, 4096


def start_on_own_file_systems(bed, *options):
    """Returns once two nodes are up, each on a tmpfs of 200 MiB that outlasts its process."""
    require(subprocess.run(["unshare", "-rm", "true"]).returncode == 0, "mount namespaces")
    bed.write_cluster_file(bed.file, bed.port)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.names = ["n0", "n1"]
    for name in bed.names:
        folder = bed.folder / name
        folder.mkdir()
        keep = f"mount -t tmpfs -o size=200m disk {folder} && touch {bed.folder}/{name}.ready && exec sleep 300"
        bed.spawn(f"{name}-disk", ["unshare", "-rm", "sh", "-c", keep])
        require(eventually((bed.folder / f"{name}.ready").exists, 5), "a file system")
        enter = ["nsenter", "--user", "--mount", "--preserve-credentials", "-t", str(bed.processes[f"{name}-disk"].pid)]
        identity = ["--name", name, "--host", name, "--dir", folder, "--cores", "1", "--memory", "256MiB"]
        bed.spawn(name, enter + bed.command("node", *identity, *options))
    bed.cluster = retune.Cluster(bed.file)
    await_state(bed, "up", *bed.names)
    return bed.cluster


def power_cut_behind_a_backlog(bed, *options):
    allow(120)
    cluster, program = start_on_own_file_systems(bed, *options), retune.Program(frame=FRAME)
    program.output("out", program.stage("accumulate", program.input("x", f"i32[lane={LANES}]"), overflow="wrap"))
    cluster.submit(program, tune=False)
    tokens = np.random.default_rng(0).integers(-(2**31), 2**31, (600 * FRAME, LANES), np.int32)
    source = cluster.source("x")
    Call(source.send, tokens)
    held_at = None
    while held_at != (held_at := source.acknowledged):
        time.sleep(2)

    kill(bed, *bed.names)
    restart(bed, *bed.names)
    time.sleep(1)
    await_state(bed, "up", *bed.names)
    await_all_clear(bed)
    reader = Reader(cluster, expected=tokens.cumsum(axis=0, dtype=np.int32))
    is_complete = eventually(lambda: reader.tokens == len(tokens), 40)
    run = cluster.status()["run"]
    assert is_complete, (
        f"stuck at frame {reader.tokens // FRAME} of 600, with the floor at {run['floor'] // FRAME}: {bed.waiting_for()}"
    )
    assert reader.is_exact


def test_privileged_the_stream_goes_on_after_a_power_cut_behind_a_backlog(bed):
    """The reader is away until ingress is held. All nodes restart, with their files intact, and the reader comes."""
    power_cut_behind_a_backlog(bed)


def test_control_privileged_it_goes_on_if_the_same_allowance_is_stated(bed):
    power_cut_behind_a_backlog(bed, "--disk", "100MiB")
