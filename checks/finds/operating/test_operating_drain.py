"""`drain` never looks at the room on the disks that are left."""

import numpy as np
import pytest
from operating_kit import COPY, Plant, noise
from testbed import eventually, require

FRAME = 4096
DELAY = """frame = 4096
[inputs]
x = "f32[lane=16]"
[stages.y]
kind = "add"
from = ["x", { stream = "x", delay = 600000 }]
[outputs]
out = "y"
"""


def lose_a_host_after_a_drain(folder, last_disk):
    """Hosts h0 and h1 have large disks. h0 is drained and turned off, and then h1 is lost."""
    with Plant(folder) as plant:
        plant.controller()
        for index in range(6):
            plant.node(
                f"n{index}", host=f"h{index // 2}", memory="128MiB", disk="128MiB" if index < 4 else last_disk
            )
        plant.await_up(*plant.options)
        plant.write("copy.toml", COPY)
        plant.save("x.npy", samples := noise(260 * FRAME))
        plant.run("submit copy.toml")
        plant.run("feed x --from x.npy --close")
        require(eventually(plant.is_all_clear, 30), "every block to be on two hosts")
        used = plant.metric("retune_store_used_ratio")

        status, text = plant.attempt("drain --host h0", 25)
        if status == 0:
            plant.kill(*plant.of_host("h0"))
        else:
            plant.run("drain --host h0 --undo")
            require(eventually(plant.is_all_clear, 30), "the cluster to settle")
        plant.kill(*plant.of_host("h1"))
        plant.node("spare0"), plant.node("spare1")

        is_read = plant.attempt("read out --to out.npy", 40)[0] == 0
        assert is_read and np.array_equal(plant.load("out.npy"), samples), (
            f"with the store {used:.0%} full, drain said {text.strip()!r}; after the loss of one host, "
            f"{len(plant.load('out.npy'))} of {len(samples)} tokens can be read: {plant.status()['waiting_for']}"
        )


@pytest.mark.open_bug("B47")
def test_a_drained_host_can_be_lost_together_with_one_more(tmp_path):
    lose_a_host_after_a_drain(tmp_path, last_disk="32MiB")


def test_control_it_can_if_the_third_host_has_room(tmp_path):
    lose_a_host_after_a_drain(tmp_path, last_disk="128MiB")


def drain_under_a_long_delay(folder, nodes):
    with Plant(folder) as plant:
        plant.start(6, disk="32MiB", memory="128MiB")
        plant.write("delay.toml", DELAY)
        plant.save("x.npy", noise(300 * FRAME))
        plant.run("submit delay.toml")
        plant.spawn("read", "read out --to out.npy")
        _, text = plant.attempt(f"drain {nodes}", 30)
        plant.spawn("feed", "feed x --from x.npy --close")
        assert plant.ends("read", 30) == 0, (
            f"drain said {text.strip()!r}, and now: {plant.status()['waiting_for']}"
        )


@pytest.mark.open_bug("C78")
def test_a_drain_that_returns_leaves_disks_that_can_carry_the_program(tmp_path):
    drain_under_a_long_delay(tmp_path, "n0 n1 n2 n3")


def test_control_the_drain_of_one_node_does(tmp_path):
    drain_under_a_long_delay(tmp_path, "n0")


def drain_a_rack_behind_a_backlog(folder, frames):
    """Three equal racks. One subscription is away, and a slow source goes on."""
    with Plant(folder) as plant:
        plant.start_racks(3, 3, disk="32MiB")
        plant.write("copy.toml", COPY)
        plant.save("backlog.npy", noise(frames * FRAME))
        plant.save("live.npy", noise(40 * FRAME, seed=1))
        plant.run("submit copy.toml --subscription default --subscription away")
        plant.spawn("read", "read out --to out.npy")
        plant.run("feed x --from backlog.npy")
        plant.spawn("feed", "feed x --from live.npy --rate 200kB/s")
        require(eventually(plant.is_all_clear, 30), "status to be all clear")
        status, _ = plant.attempt("drain --host h0", 40)
        assert status is not None, (
            f"the drain is neither done nor refused after 40 s: {plant.status()['waiting_for']}"
        )


@pytest.mark.open_bug("C78")
def test_a_drain_for_which_there_is_no_room_is_refused(tmp_path):
    drain_a_rack_behind_a_backlog(tmp_path, 355)


def test_control_a_drain_behind_a_shorter_backlog_returns(tmp_path):
    drain_a_rack_behind_a_backlog(tmp_path, 200)
