"""The step from bccd3e95, which RETUNE_OLD names."""

import re
import subprocess
import threading
import time
from pathlib import Path

import pytest
from operating_kit import COPY, NEW, OLD, PROJECT, Plant, noise
from testbed import Call, eventually, require

RESTART_SECONDS = 1
"""As deploy/systemd/retune-controller.service has it."""


def leave_one_controller_behind(folder, is_supervised):
    with Plant(folder, OLD) as plant:
        plant.start_etcd()
        addresses, words = plant.addresses, plant.controller_line

        def start(controllers):
            for index in controllers:
                plant.spawn(f"controller{index}", words(index))
            for name in "n0", "n1", "n2":
                plant.node(name)
            plant.await_up(*plant.options)

        start([0, 1, 2])
        plant.write("copy.toml", COPY)
        plant.run("submit copy.toml")
        plant.kill(*(name for name in plant.processes if name != "etcd"))
        # The third controller's machine is off, so it is not upgraded.
        plant.release = NEW
        start([0, 1])

        done = threading.Event()

        def run_the_old_one():
            with open(folder / "old.log", "w") as log:
                for _ in range(100 if is_supervised else 1):
                    command = [OLD, "-c", "cluster.toml", *words(2).split()]
                    plant.processes["controller2"] = subprocess.Popen(command, cwd=folder, stderr=log)
                    plant.processes["controller2"].wait()
                    if done.wait(RESTART_SECONDS):
                        return

        supervisor = Call(run_the_old_one)
        try:
            time.sleep(1)
            # Any change of leader gives it an even chance. This makes it certain.
            plant.kill("controller0", "controller1")
            require(
                eventually(lambda: "another release" in plant.log("old"), 20),
                "the old controller to refuse the store",
            )
            for index in 0, 1:
                plant.spawn(f"controller{index}", words(index))
            # Only the new controllers are asked.
            plant.write("new.toml", f'name = "c{plant.port}"\ncontrollers = {addresses[:2]}\n')
            has_leader = eventually(lambda: plant.attempt("status", file="new.toml")[0] == 0, 25)
            assert has_leader, (
                f"no leader for 30 s; the old controller was elected {plant.log('old').count('another release')} times"
            )
        finally:
            done.set()
            plant.kill("controller2")
            supervisor.ends_within(5)


@pytest.mark.open_bug("C84")
def test_a_controller_that_cannot_lead_lets_the_others_lead(tmp_path):
    leave_one_controller_behind(tmp_path, is_supervised=True)


def test_control_it_does_if_nobody_restarts_it(tmp_path):
    leave_one_controller_behind(tmp_path, is_supervised=False)


def restart_one_node(folder, release):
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


@pytest.mark.open_bug("F38")
def test_a_new_node_that_an_old_cluster_refuses_changes_nothing_and_says_why(tmp_path):
    restart_one_node(tmp_path, NEW)


def test_control_a_node_of_the_same_release_can_be_restarted(tmp_path):
    restart_one_node(tmp_path, OLD)


def write_old_kestrel(plant, heading="", parameter=""):
    """The standard chain, without the parameters that bccd3e95 did not have."""
    lines = (PROJECT / "programs/kestrel.toml").read_text().splitlines()
    text = "\n".join([heading, *(it for it in lines if not it.startswith("source_"))])
    plant.write("p.toml", text.replace("[parameters]", f"[parameters]\n{parameter}"))


def go_on_in_the_same_memory(folder, release):
    """bccd3e95 asks for 211 MiB for this program."""
    allowed = 256
    with Plant(folder, OLD) as plant:
        plant.start(4, memory=f"{allowed}MiB", disk="1GiB")
        write_old_kestrel(plant)
        plant.run("submit p.toml -D antennas=128 -D channels=16384 -D beams=1 -D integrate=1")
        plant.spawn("read", "read beams --to out.npy")
        plant.run("feed antennas --sky 1 --until 400000")
        require(eventually(lambda: plant.status()["run"]["floor"] > 300000, 60), "the output to be read")
        plant.kill(*plant.processes)
        plant.release = release
        plant.start(4)
        plant.spawn("read", "read beams --to out.npy")
        plant.run("feed antennas --sky 1 --until 3000000 --close")
        assert plant.ends("read", 60) == 0, plant.run("status")
        texts = [Path(f"/proc/{plant.processes[name].pid}/status").read_text() for name in plant.options]
        peaks = [int(re.search(r"VmHWM:\s*(\d+)", text)[1]) // 1024 for text in texts]
        assert max(peaks) <= allowed + 25, f"nodes with --memory {allowed}MiB took {peaks} MiB"


@pytest.mark.open_bug("C90")
def test_a_stored_run_stays_within_the_memory_that_it_had(tmp_path):
    go_on_in_the_same_memory(tmp_path, NEW)


def test_control_it_does_in_the_old_release(tmp_path):
    go_on_in_the_same_memory(tmp_path, OLD)
