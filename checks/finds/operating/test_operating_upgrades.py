"""The step from bccd3e95, which RETUNE_OLD names."""

import re
from pathlib import Path

import pytest
from operating_kit import NEW, OLD, PROJECT, Plant
from testbed import eventually, require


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


@pytest.mark.open_bug("C90", shows="nodes with --memory")
def test_a_stored_run_stays_within_the_memory_that_it_had(tmp_path):
    go_on_in_the_same_memory(tmp_path, NEW)


def test_control_it_does_in_the_old_release(tmp_path):
    go_on_in_the_same_memory(tmp_path, OLD)
