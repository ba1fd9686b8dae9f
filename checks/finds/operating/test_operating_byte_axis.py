"""A guest that is added in the midst of an upgrade. RETUNE_PREVIOUS names a build of d8f0b98b."""

import os

import numpy as np
from operating_kit import NEW, Plant
from testbed import require

PREVIOUS = os.environ.get("RETUNE_PREVIOUS")


def add_beside_old_clients(folder, axis):
    require(PREVIOUS, "RETUNE_PREVIOUS to name a build of d8f0b98b")
    program = f'frame = 4096\n[inputs]\nx = "u8[antenna=4, {axis}=5]"\n'
    program += '[stages.y]\nkind = "copy"\nfrom = "x"\n[outputs]\nout = "y"\n'
    samples = np.random.default_rng(0).integers(0, 255, (40_000, 4, 5), np.uint8)
    with Plant(folder, PREVIOUS) as plant:
        plant.start(3)
        plant.write("copy.toml", program)
        plant.save("x.npy", samples)
        plant.run("submit copy.toml")
        plant.kill(*plant.processes)
        plant.release = NEW
        plant.start(3)
        status, said = plant.attempt("add copy.toml --name guest")
        require(
            status == 0 or "upgrade --finish" in said, f"the guest to join or wait for the upgrade: {said}"
        )
        plant.release = PREVIOUS
        for line in "feed x --from x.npy --close", "read out --to out.npy":
            status, said = plant.attempt(line)
            assert status == 0, f"the old release is shut out: {said}"
        assert np.array_equal(plant.load("out.npy"), samples)


def test_a_guest_on_packed_input_leaves_old_clients_working(tmp_path):
    add_beside_old_clients(tmp_path, "byte")


def test_control_an_axis_of_another_name(tmp_path):
    add_beside_old_clients(tmp_path, "lane")
