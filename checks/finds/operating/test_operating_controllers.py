"""One of three controllers' addresses answers, but not as one of this cluster's. The other two are sound, and one leads."""

import contextlib
import time

import pytest
from operating_kit import COPY, NEW, OLD, Plant
from testbed import eventually, require

STRANGERS = ["a standby of the old release", "a controller of another cluster"]


@contextlib.contextmanager
def stream_beside(folder, stranger):
    with Plant(folder) as plant:
        plant.start_etcd()
        for index in 1, 2:
            plant.spawn(f"controller{index}", plant.controller_line(index))
        for name in "n0", "n1", "n2":
            plant.node(name)
        plant.await_up(*plant.options)
        plant.write("copy.toml", COPY)
        plant.run("submit copy.toml --fill-after 1")
        plant.spawn("read", "read out --to out.npy")
        plant.spawn("low", "feed x --sky 1 --rate 1MB/s --slice lane=0..8 --until 300000 --close")
        plant.spawn("high", "feed x --sky 1 --rate 1MB/s --slice lane=8..16 --until 300000 --close")
        require(eventually(lambda: plant.status()["run"]["floor"] > 0, 20), "output to flow")
        if stranger == STRANGERS[0]:
            plant.release = OLD
            plant.spawn("stranger", plant.controller_line(0))
            plant.release = NEW
        elif stranger:
            plant.write("other.toml", f'name = "other"\ncontrollers = {plant.addresses[:1]}\n')
            plant.spawn("stranger", "controller --dir data/other", "other.toml")
        time.sleep(1)
        yield plant


def ask(folder, stranger):
    with stream_beside(folder, stranger) as plant:
        outcomes = [plant.attempt("status") for _ in range(5)]
        assert all(status == 0 for status, _ in outcomes), outcomes[0]


def lose_a_source(folder, stranger):
    with stream_beside(folder, stranger) as plant:
        require(plant.processes["high"].poll() is None, "the source to be running still")
        plant.kill("high")
        sound = ",".join(plant.addresses[1:])
        assert plant.ends("read", 35) == 0, plant.run(f"status --controller {sound}")


@pytest.mark.parametrize("stranger", STRANGERS)
@pytest.mark.open_bug("C84")
def test_a_command_finds_the_leader_beyond_a_stranger(tmp_path, stranger):
    ask(tmp_path, stranger)


@pytest.mark.parametrize("stranger", STRANGERS)
@pytest.mark.open_bug("C84")
def test_an_absent_source_is_filled_beside_a_stranger(tmp_path, stranger):
    lose_a_source(tmp_path, stranger)


def test_control_a_command_finds_it_beyond_a_dead_controller(tmp_path):
    ask(tmp_path, None)


def test_control_an_absent_source_is_filled_beside_a_dead_controller(tmp_path):
    lose_a_source(tmp_path, None)
