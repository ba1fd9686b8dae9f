"""A controller that is started by hand has the only copy of its run only if it is told to."""

import shutil

import numpy as np
import pytest
from operating_kit import COPY, Plant, noise


@pytest.mark.parametrize(
    ("folders", "refusal"),
    [
        ("--dir data/first", "add --mirror DIR"),
        ("--dir data/first --mirror data/first/mirror", "holds the other"),
        ("--dir data/first --mirror ./data", "holds the other"),
    ],
)
def test_a_controller_refuses_to_keep_all_its_records_in_one_folder(tmp_path, folders, refusal):
    with Plant(tmp_path) as plant:
        status, text = plant.attempt(f"controller {folders}", 20)
        assert status == 1 and refusal in text, text
        assert not (tmp_path / "data").exists()


@pytest.mark.parametrize("mirror", ["link", "link/mirror", "other/../first/mirror"])
def test_a_mirror_that_leads_into_the_folder_by_another_name_is_refused(tmp_path, mirror):
    (tmp_path / "first/inner").mkdir(parents=True)
    (tmp_path / "other").mkdir()
    (tmp_path / "link").symlink_to("first/inner")
    with Plant(tmp_path) as plant:
        status, text = plant.attempt(f"controller --dir first --mirror {mirror}", 20)
        assert status == 1 and "holds the other" in text, text


def test_a_folder_that_had_no_mirror_gets_one_and_its_run_survives_its_loss(tmp_path):
    def restart_with_a_mirror():
        plant.spawn("controller", "controller --dir data/controller --mirror data/mirror")
        plant.await_up(*plant.options)

    with Plant(tmp_path) as plant:
        plant.start(2)
        plant.write("copy.toml", COPY)
        plant.save("in.npy", tokens := noise(8192))
        plant.run("submit copy.toml")
        plant.run("feed x --from in.npy --close")
        plant.kill("controller")
        restart_with_a_mirror()
        plant.kill("controller")
        shutil.rmtree(tmp_path / "data/controller")
        restart_with_a_mirror()
        plant.run("read out --to out.npy")
        assert np.array_equal(plant.load("out.npy"), tokens)
