"""Copies of the control store, and of a folder of `retune up`."""

import json
import shutil
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from operating_kit import NEW
from testbed import eventually, require

GAIN = """frame = 4096
[inputs]
x = "f32[lane=16]"
[tables]
gains = 1.0
[stages.gain]
from = "x"
[outputs]
out = "gain"
"""


def start_a_second_cluster(folder, is_a_copy):
    def retune(line):
        return subprocess.run([NEW, *line.split()], cwd=folder, capture_output=True, text=True, timeout=150)

    def members():
        return {
            it["name"]: it["state"]
            for it in json.loads(retune("-c a/cluster.toml status --json").stdout)["store_members"]
        }

    sound, small = {f"etcd{index}": "up" for index in range(3)}, "--cores 1 --memory 128MiB --disk 32MiB"
    try:
        require(retune(f"up --dir a --etcd --nodes 2 {small}").returncode == 0, "the first cluster to start")
        (folder / "gain.toml").write_text(GAIN)
        retune("-c a/cluster.toml submit gain.toml")
        require(eventually(lambda: members() == sound, 20), "all members to vote")
        if is_a_copy:
            (folder / "b").mkdir()
            for path in sorted((folder / "a").iterdir()):
                subprocess.run(["cp", "-a", "--sparse=always", path, folder / "b"], check=True)
                time.sleep(0.3)
        retune(f"up --dir b --etcd --nodes 2 {small}")
        time.sleep(4)
        assert members() == sound, f"`up --dir b` has harmed the cluster in a: {members()}"
    finally:
        for name in "ab":
            retune(f"down --dir {name}")
            for member in folder.glob(f"{name}/etcd?"):
                shutil.rmtree(member)


def test_up_on_a_copy_of_a_folder_leaves_the_running_cluster_alone(tmp_path):
    start_a_second_cluster(tmp_path, is_a_copy=True)


def test_control_up_on_a_new_folder_does(tmp_path):
    start_a_second_cluster(tmp_path, is_a_copy=False)


def test_up_on_a_copy_without_etcd_starts_no_node(tmp_path):
    def retune(line):
        return subprocess.run([NEW, *line.split()], cwd=tmp_path, capture_output=True, text=True, timeout=150)

    try:
        up = retune("up --dir a --nodes 2 --cores 1 --memory 128MiB --disk 32MiB")
        require(up.returncode == 0, "the first cluster to start")
        subprocess.run(["cp", "-a", "--sparse=always", "a", "b"], cwd=tmp_path, check=True)
        refusal = retune("up --dir b --nodes 4").stderr
        nodes = json.loads(retune("-c a/cluster.toml status --json").stdout)["nodes"]
        assert len(nodes) == 2 and "does not run from this folder" in refusal
    finally:
        for name in "ab":
            retune(f"down --dir {name}")


@pytest.mark.parametrize("attempt", range(6))
def test_of_two_copies_that_are_brought_up_together_one_starts_nothing(tmp_path, attempt):
    def retune(line):
        return subprocess.run([NEW, *line.split()], cwd=tmp_path, capture_output=True, text=True, timeout=150)

    try:
        up = retune("up --dir a --nodes 2 --cores 1 --memory 128MiB --disk 32MiB")
        require(up.returncode == 0 and retune("down --dir a").returncode == 0, "a stopped cluster")
        for log in tmp_path.glob("a/logs/*"):
            log.unlink()
        subprocess.run(["cp", "-a", "--sparse=always", "a", "b"], cwd=tmp_path, check=True)
        host, port = tomllib.loads((tmp_path / "a/cluster.toml").read_text())["controllers"][0].split(":")
        with ThreadPoolExecutor(2) as pool:
            # Both wait for this port, and so go on at the same moment.
            with socket.create_server((host, int(port))):
                ups = pool.map(retune, ["up --dir a", "up --dir b"])
                time.sleep(1)
            ups = sorted(ups, key=lambda it: it.returncode)
        assert len({log.parent for log in tmp_path.glob("?/logs/*")}) == 1, "both have started processes"
        assert ups[0].returncode == 0 and "does not run from this folder" in ups[1].stderr
    finally:
        for name in "ab":
            retune(f"down --dir {name}")
