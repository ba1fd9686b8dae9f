"""`status`, the metric and the alert must show a store that is full."""

import shutil
import subprocess
import time

import pytest
from etcd_kit import Members
from operating_kit import COPY, Plant, noise
from testbed import eventually, require

ALERT_ABOVE = 0.7


def fill_the_store(folder, change):
    with Plant(folder) as plant:
        plant.start_racks(2, 5, disk="24MiB")
        plant.write("copy.toml", COPY)
        plant.save("x.npy", noise(500 * 4096))
        plant.run("submit copy.toml")
        require(eventually(lambda: plant.status()["run"]["limit"] > 0, 10), "input to be admitted")
        if change == "a host dies":
            plant.kill(*plant.of_host("h0"))
            require(
                eventually(lambda: plant.nodes()["n0"]["state"] == "down", 30), "the host to be marked down"
            )
        elif change == "a host is drained":
            plant.run("drain --host h0")
        elif change == "nodes get less disk":
            for name in plant.options:
                plant.kill(name)
                plant.node(name, disk="8MiB")
                plant.await_up(name)

        plant.spawn("feed", "feed x --from x.npy")
        seen = []

        def is_held():
            time.sleep(1)
            seen.append(plant.status()["run"]["ingested"])
            return seen[-1] > 0 and seen[-8:] == [seen[-1]] * 8

        require(eventually(is_held, 60) and plant.processes["feed"].poll() is None, "ingress to be held")
        used, waits = plant.metric("retune_store_used_ratio"), plant.status()["waiting_for"]
        assert used > ALERT_ABOVE and any("full" in line for line in waits), (
            f"the disks are full and ingress is held, but the store is shown as {used:.0%} full, and status says {waits}"
        )


@pytest.mark.parametrize("change", ["a host dies", "a host is drained", "nodes get less disk"])
@pytest.mark.open_bug("F35")
def test_a_full_store_is_shown_after_the_cluster_has_shrunk(tmp_path, change):
    fill_the_store(tmp_path, change)


def test_control_a_full_store_is_shown(tmp_path):
    fill_the_store(tmp_path, None)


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
