"""Starts of a single controller whose copies of the control store are unfinished, old or different."""

import contextlib
import shutil
import signal
import time

import pytest
from operating_kit import COPY, Plant
from testbed import eventually, require


class Mirrored(Plant):
    def controller(self):
        self.spawn(
            "controller", f"controller --dir data/first --mirror data/mirror --http 127.0.0.1:{self.http}"
        )

    def back_up_the_mirror(self):
        self.status()
        self.kill("controller")
        shutil.copy(self.folder / "data/mirror/control.redb", self.folder / "data/backup")
        self.controller()

    def kill_and_put_the_mirror_back(self):
        self.kill(*self.processes)
        (self.folder / "data/backup").replace(self.folder / "data/mirror/control.redb")

    def submit(self):
        self.write("copy.toml", COPY)
        self.run("submit copy.toml")


@pytest.mark.parametrize("listed", [0, 1])
def test_nodes_that_an_old_copy_does_not_list_are_heard(tmp_path, listed):
    data, late = tmp_path / "data", ["late0", "late1"]
    with Mirrored(tmp_path) as plant:
        plant.start(listed)
        plant.back_up_the_mirror()
        for name in late:
            plant.node(name)
        plant.await_up(*plant.options)
        plant.submit()
        plant.kill("controller")
        for name in late:
            plant.processes[name].send_signal(signal.SIGSTOP)
        (data / "backup").replace(data / "mirror/control.redb")
        (data / "first").rename(data / "away")
        (tmp_path / "controller.log").unlink()
        if listed:
            plant.kill("n0")
            (data / "n0").rename(data / "lost")
            plant.node("n0")
        plant.controller()
        require(eventually(lambda: "copy of the control store" in plant.log("controller"), 60), "a start")
        time.sleep(1)
        for name in late:
            plant.processes[name].send_signal(signal.SIGCONT)
        assert plant.ends("controller", 30) == 1 and "remembers a commit" in plant.log("controller")
        shutil.rmtree(data / "first")
        (data / "away").rename(data / "first")
        plant.controller()
        assert "no program" not in plant.run("status")


def test_the_newer_of_two_sound_copies_leads_although_most_nodes_stay_away(tmp_path):
    with Mirrored(tmp_path) as plant:
        plant.start(3, memory="128MiB")
        plant.back_up_the_mirror()
        plant.await_up(*plant.options)
        plant.submit()
        plant.kill_and_put_the_mirror_back()
        plant.controller()
        status, text = plant.attempt("status", 40)
        assert status == 0 and "no program" not in text
        assert "only one copy" not in plant.log("controller")


@pytest.mark.parametrize("attempt", range(4))
def test_a_controller_that_is_killed_while_it_creates_its_store_starts_again(tmp_path, attempt):
    def has_begun():
        with contextlib.suppress(FileNotFoundError):
            return any(file.stat().st_size for file in (tmp_path / "data/first").iterdir())

    with Mirrored(tmp_path) as plant:
        plant.controller()
        while not has_begun():
            require(plant.processes["controller"].poll() is None, "the controller to run")
        plant.kill("controller")
        plant.controller()
        plant.node("n0")
        assert plant.ends("controller", 1) is None, plant.log("controller")
        plant.await_up("n0")
