"""Copies of the control store, and of a folder of `retune up`."""

import json
import shutil
import subprocess
import time

import numpy as np
import pytest
from operating_kit import NEW, Plant, noise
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


def restart_on_an_old_store(folder, times):
    with Plant(folder) as plant:
        store, backup = folder / "data/controller", folder / "data/backup"
        plant.start(3)
        plant.write("gain.toml", GAIN)
        plant.save("x.npy", noise(10 * 4096))
        plant.save("two.npy", np.full(16, 2, np.float32))
        plant.run("submit gain.toml --subscription first --subscription second")
        plant.kill("controller")
        shutil.copytree(store, backup)
        plant.controller()
        plant.run("set gains=two.npy --at 8192")
        plant.run("feed x --from x.npy --close")
        plant.run("read out --to first.npy --subscription first")

        plant.kill(*plant.processes)
        shutil.rmtree(store)
        shutil.copytree(backup, store)
        plant.controller()
        for name in plant.options:
            plant.node(name)

        def has_refused(name):
            return "rolled back" in plant.log(name)

        require(
            eventually(lambda: all(map(has_refused, plant.options)), 20),
            "the nodes to refuse the store at first",
        )
        for _ in range(times):
            plant.kill("controller")
            plant.controller()
            plant.status()

        if eventually(lambda: any(it["state"] == "up" for it in plant.nodes().values()), 8):
            plant.attempt("feed x --from x.npy --close", 20)
            plant.attempt("read out --to second.npy --subscription second", 20)
            first, second = plant.load("first.npy"), plant.load("second.npy")
            differ = (first[: len(second)] != second).any(axis=1).sum()
            raise AssertionError(
                f"the nodes follow the old store, and two readers disagree on {differ} tokens"
            )


@pytest.mark.open_bug("A74")
def test_nodes_go_on_refusing_an_old_store_after_many_terms(tmp_path):
    restart_on_an_old_store(tmp_path, 100)


def test_control_they_refuse_it_after_a_few_terms(tmp_path):
    restart_on_an_old_store(tmp_path, 40)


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


@pytest.mark.open_bug("F39")
def test_up_on_a_copy_of_a_folder_leaves_the_running_cluster_alone(tmp_path):
    start_a_second_cluster(tmp_path, is_a_copy=True)


def test_control_up_on_a_new_folder_does(tmp_path):
    start_a_second_cluster(tmp_path, is_a_copy=False)
