"""The procedures of docs/operations.md, on a stream that flows."""

import os
import shutil
import signal
import subprocess

import numpy as np
from deployment import DEFINES, PATIENCE, ROOT, wait_for


def test_every_process_can_be_restarted_and_nodes_added_replaced_and_retired(site):
    site.up_with_credentials("--nodes", 3, "--etcd").write_input(3_000_000)
    site.run("submit", ROOT / "programs/kestrel.toml", *DEFINES)
    feed = ["feed", "antennas", "--from", "in.npy"]
    source, reader = site.start(*feed, "--rate", "1MB/s"), site.start("read", "beams", "--to", "beams.npy")

    def stop(name):
        pattern = f"--dir {site.folder}/cluster/{name}( |$)"
        pid = int(subprocess.check_output(["pgrep", "-f", "--", pattern]))
        os.kill(pid, signal.SIGTERM)
        wait_for(f"{name} to end", lambda: subprocess.run(["pgrep", "-f", "--", pattern]).returncode)

    def is_whole():
        status = site.status()
        nodes = status["nodes"]
        return not status["single_copies"] and all(
            it["state"] == "up" and not it["catching_up"] for it in nodes
        )

    for index in range(3):
        stop(f"controller{index}")
        site.up()
    site.up("--nodes", 4)
    for name in ["node0", "node1", "node2"]:
        wait_for("the cluster to be whole", is_whole)
        site.run("drain", name)
        stop(name)
        if name == "node1":
            shutil.rmtree(site.folder / "cluster" / name)
        site.up()
    wait_for("the cluster to be whole", is_whole)
    site.run("drain", "node0")
    stop("node0")
    wait_for("node0 to be down", lambda: site.status()["nodes"][0]["state"] == "down")
    site.run("forget", "node0")
    wait_for("the cluster to be whole", is_whole)

    assert source.poll() is None, "the feed was over before the maintenance was"
    source.kill()
    site.run(*feed, "--close")
    assert reader.wait(PATIENCE) == 0
    assert np.array_equal(np.load(site.folder / "beams.npy"), site.reference("kestrel.toml"))
