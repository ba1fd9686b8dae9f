"""A cluster is upgraded with one stop, and two clients are of the old release. RETUNE_OLD names its build."""

import os

import pytest
from operating_kit import COPY, NEW, Plant
from testbed import eventually, require

OLD = os.environ.get("RETUNE_OLD")
CLIENTS = dict(feed="feed x --sky 1 --rate 1MB/s", read="read out --to out.npy")


def upgrade(folder, are_running):
    require(OLD, "RETUNE_OLD to name a build of an earlier release")
    with Plant(folder, OLD) as plant:

        def start_old_clients():
            plant.release, release = OLD, plant.release
            for name, line in CLIENTS.items():
                plant.spawn(name, line)
            plant.release = release

        def is_told():
            return all("version" in plant.log(it) for it in CLIENTS) or "all run" not in plant.run("status")

        plant.start(3)
        plant.write("copy.toml", COPY)
        plant.run("submit copy.toml")
        if are_running:
            start_old_clients()
            require(eventually(lambda: plant.status()["run"]["floor"] > 0, 20), "output")
        plant.kill("controller", *plant.options)
        plant.release = NEW
        plant.start(3)
        if not are_running:
            start_old_clients()
        assert eventually(is_told, 30), f"nobody is told: {[plant.log(it) for it in CLIENTS]}"


@pytest.mark.open_bug("F509", shows="nobody is told")
def test_an_old_client_that_was_overlooked_is_named_or_says_why(tmp_path):
    upgrade(tmp_path, are_running=True)


def test_control_an_old_client_that_starts_says_why(tmp_path):
    upgrade(tmp_path, are_running=False)
