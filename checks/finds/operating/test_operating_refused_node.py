"""A new node beside a cluster of bccd3e95, which RETUNE_OLD names. tests/upgrades has this with a mock."""

import os

from operating_kit import COPY, NEW, Plant, noise
from testbed import require

OLD = os.environ.get("RETUNE_OLD")


def restart_one_node(folder, release):
    require(OLD, "RETUNE_OLD to name a build of bccd3e95")
    with Plant(folder, OLD) as plant:
        plant.start(3)
        plant.write("copy.toml", COPY)
        plant.save("x.npy", noise(40 * 4096))
        plant.run("submit copy.toml")
        plant.run("feed x --from x.npy")
        plant.kill("n0")
        plant.release = release
        plant.node("n0")
        plant.ends("n0", 35)
        said = plant.log("n0")
        plant.kill("n0")
        plant.release = OLD
        plant.node("n0")
        assert plant.ends("n0", 5) is None, (
            f"the node never joined, but its folder is now refused: {plant.log('n0')}"
        )
        assert release == OLD or "version" in said, f"the node did not say why it stayed out: {said}"


def test_a_new_node_that_an_old_cluster_refuses_changes_nothing_and_says_why(tmp_path):
    restart_one_node(tmp_path, NEW)


def test_control_a_node_of_the_same_release_can_be_restarted(tmp_path):
    restart_one_node(tmp_path, OLD)
