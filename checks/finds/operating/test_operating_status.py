"""`status` must tell the truth about the control store."""

import shutil
import subprocess
import time

import pytest
from etcd_kit import Members
from operating_kit import COPY, Plant


def add_a_used_node(folder, empties_its_folder):
    with Plant(folder / "other") as other, Plant(folder / "ours") as plant:
        other.start(2)
        time.sleep(1)
        other.kill(*other.processes)
        if empties_its_folder:
            shutil.rmtree(other.folder / "data/n0")
        plant.start(2)
        plant.write("copy.toml", COPY)
        plant.run("submit copy.toml")
        plant.node("used", dir=other.folder / "data/n0")
        time.sleep(3)
        waits = plant.status()["waiting_for"]
        assert not any("control store has lost" in line for line in waits), (
            f"the store is sound, but: {waits}"
        )


@pytest.mark.open_bug("F35")
def test_a_node_of_another_cluster_is_not_taken_for_a_loss_in_the_control_store(tmp_path):
    add_a_used_node(tmp_path, empties_its_folder=False)


def test_control_an_emptied_node_is_not(tmp_path):
    add_a_used_node(tmp_path, empties_its_folder=True)


def look_after_stopping_a_member(bed, seconds):
    with Members(bed) as members:

        def leads(index):
            return ", true, " in subprocess.getoutput(
                f"etcdctl --endpoints {members.clients[index]} endpoint status"
            )

        follower = next(index for index in (2, 1) if not leads(index))
        members.kill(follower)
        time.sleep(seconds)
        assert members.states()[f"etcd{follower}"] == "down", (
            "a member that has ended is shown as up, in a confirmed status"
        )


@pytest.mark.open_bug("F35")
def test_status_names_a_member_of_etcd_that_ended_before_it_was_asked(bed):
    look_after_stopping_a_member(bed, 0)


def test_control_it_names_it_later(bed):
    look_after_stopping_a_member(bed, 10)
