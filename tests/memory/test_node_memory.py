"""A node's `--memory` is for the whole process, so one that the package starts cannot afford the package."""

import subprocess
import sys
import time
from pathlib import Path

import retune


def test_no_node_holds_numpy_however_it_was_started(tmp_path):
    with retune.LocalCluster(nodes=2, memory="48MiB", disk="32MiB", cores=1) as cluster:
        options = ["--dir", tmp_path / "node", "--name=by-hand", "--memory=48MiB", "--disk=32MiB", "--cores=1"]
        by_hand = subprocess.Popen([sys.executable, "-P", "-m", "retune", "-c", cluster.file, "node", *options])
        try:
            while len(nodes := cluster.status()["nodes"]) < 3:
                assert by_hand.poll() is None
                time.sleep(0.1)
            assert by_hand.pid in [node["pid"] for node in nodes]
            for node in nodes:
                holds_numpy = "_multiarray_umath" in Path(f"/proc/{node['pid']}/maps").read_text()
                assert not holds_numpy, node["name"]
        finally:
            by_hand.kill()
            by_hand.wait()
