"""The disk under `--mirror` is slow, and that under `--dir` is sound."""

import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from operating_kit import COPY, Plant
from testbed import Call, eventually, require

import retune


class MirroredPlant(Plant):
    def controller(self):
        self.spawn("controller", "controller --dir data/controller --mirror data/mirror")


def arrivals_of(cluster, output):
    times = []

    def read():
        for _ in cluster.read(output):
            times.append(time.monotonic())

    Call(read)
    return times


def replace(folder, monkeypatch, is_slow):
    source = Path(__file__).with_name("slow_mirror.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "slow.so", source], check=True)
    with MirroredPlant(folder) as plant:
        monkeypatch.setenv("LD_PRELOAD", str(folder / "slow.so"))
        monkeypatch.setenv("SLOW_WHILE", str(folder / "slow"))
        plant.start(3)
        monkeypatch.undo()
        plant.write("copy.toml", COPY)
        plant.run("submit copy.toml --no-tune")
        plant.spawn("feed", "feed x --sky 1 --rate 4MB/s")
        cluster = retune.Cluster(folder / "cluster.toml")
        earlier = arrivals_of(cluster, "out")
        time.sleep(6)
        require(earlier, "output")
        if is_slow:
            (folder / "slow").touch()
        time.sleep(8)
        began = time.monotonic()
        plant.run("replace copy.toml --name next", seconds=150)
        later, took = arrivals_of(cluster, "next.out"), time.monotonic() - began
        require(eventually(lambda: later, 60), "the new output")
        time.sleep(3)
        stall = np.diff(np.sort([it for it in earlier + later if it > began - 1])).max()
        assert stall < 0.5, f"output stalled for {stall:.1f} s, and `replace` took {took:.1f} s"


@pytest.mark.open_bug("E437", shows=r"output stalled for \d\.", timing=True)
def test_a_replacement_does_not_stall_beside_a_slow_mirror(tmp_path, monkeypatch):
    replace(tmp_path, monkeypatch, is_slow=True)


def test_control_a_replacement_does_not_stall(tmp_path, monkeypatch):
    replace(tmp_path, monkeypatch, is_slow=False)
