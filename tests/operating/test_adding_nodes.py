"""Adding nodes, and putting them back."""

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


def test_nodes_can_be_added_after_one_with_an_empty_name(tmp_path):
    add_after(tmp_path, "''")


def test_control_nodes_can_be_added(tmp_path):
    add_after(tmp_path, "first")
