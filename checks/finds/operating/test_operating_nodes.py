"""Adding nodes, and putting them back."""

import numpy as np
import pytest
from operating_kit import COPY, Plant, noise
from testbed import eventually, require


def put_back(folder, accepts_a_stall):
    with Plant(folder) as plant:
        plant.start(4)
        plant.write("copy.toml", COPY)
        plant.save("x.npy", noise(400 * 4096))
        plant.run("submit copy.toml")
        plant.spawn("read", "read out --to out.npy")
        plant.spawn("feed", "feed x --from x.npy --rate 2MB/s")
        require(eventually(lambda: plant.status()["run"]["floor"] > 0, 20), "output to flow")
        if accepts_a_stall:
            plant.run("switch --without n0 --stop-the-world")
        plant.run("drain n0")
        require(eventually(lambda: plant.nodes()["n0"]["blocks"] == 0, 20), "the node to be empty")
        plant.kill("n0")
        plant.node("n0")
        plant.await_up("n0")
        assert eventually(lambda: plant.nodes()["n0"]["blocks"] > 0, 30), plant.run("status") + plant.run(
            "why"
        )


@pytest.mark.open_bug("F39")
def test_a_node_that_was_taken_out_with_a_stall_is_in_service_once_it_is_started(tmp_path):
    put_back(tmp_path, accepts_a_stall=True)


def test_control_a_node_that_was_only_drained_is(tmp_path):
    put_back(tmp_path, accepts_a_stall=False)


def add_after(folder, name):
    with Plant(folder) as plant:
        plant.start(2)
        plant.node("first", name=name)
        eventually(lambda: len(plant.nodes()) == 3 or plant.processes["first"].poll() is not None, 10)
        plant.node("second")
        assert eventually(lambda: "second" in plant.nodes(), 15), plant.log("controller")[-300:]


@pytest.mark.open_bug("F39")
def test_nodes_can_be_added_after_one_with_an_empty_name(tmp_path):
    add_after(tmp_path, "''")


def test_control_nodes_can_be_added(tmp_path):
    add_after(tmp_path, "first")


def replace_a_lost_rack(folder, frames):
    """Three equal racks hold a backlog. One dies, and a larger, empty one takes its place."""
    with Plant(folder) as plant:
        plant.start_racks(3, 3, disk="32MiB")
        plant.write("copy.toml", COPY)
        plant.save("x.npy", samples := noise(frames * 4096))
        plant.run("submit copy.toml")
        plant.run("feed x --from x.npy --close")
        require(eventually(plant.is_all_clear, 30), "every block to be on two hosts")
        plant.kill(*plant.of_host("h0"))
        require(eventually(lambda: plant.nodes()["n0"]["state"] == "down", 30), "the rack to be marked down")
        for name in "new0", "new1", "new2":
            plant.node(name, host="h3", memory="128MiB", disk="256MiB")
        plant.await_up("new0", "new1", "new2")
        eventually(plant.is_all_clear, 30)
        nodes = plant.nodes()
        counts = {
            name: (node["blocks"], node["single_copies"])
            for name, node in nodes.items()
            if node["state"] == "up"
        }

        plant.kill(
            *plant.of_host(
                max((nodes[f"n{index}"] for index in range(3, 9)), key=lambda it: it["single_copies"])["host"]
            )
        )
        is_read = plant.attempt("read out --to out.npy", 25)[0] == 0
        assert is_read and np.array_equal(plant.load("out.npy"), samples), (
            f"30 s after the new rack came, the nodes had these (blocks, single copies): {counts}. "
            f"After the loss of one more, {len(plant.load('out.npy'))} of {len(samples)} tokens can be read"
        )


@pytest.mark.open_bug("B51", timing=True, only=AssertionError)
def test_a_new_rack_gets_the_copies_that_a_lost_one_had(tmp_path):
    replace_a_lost_rack(tmp_path, 340)


def test_control_the_old_racks_do_if_they_have_much_room(tmp_path):
    replace_a_lost_rack(tmp_path, 150)
