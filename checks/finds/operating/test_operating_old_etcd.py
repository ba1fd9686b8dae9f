"""`retune up --etcd` with one member's disk put back from a copy."""

import shutil
import subprocess

import pytest
from testbed import RETUNE, require


def comes_up(folder):
    up = "up --dir c --etcd --nodes 2 --memory 128MiB --disk 64MiB"
    try:
        return subprocess.run(["timeout", "45", RETUNE, *up.split()], cwd=folder).returncode == 0
    finally:
        subprocess.run([RETUNE, "down", "--dir", "c"], cwd=folder)


def put_back_an_old_disk(folder, loses_another):
    require(comes_up(folder), "the first start")
    shutil.copytree(folder / "c/etcd0", folder / "old")
    if loses_another:
        shutil.rmtree(folder / "c/etcd1")
    require(comes_up(folder), "the second start")
    shutil.rmtree(folder / "c/etcd0")
    (folder / "old").rename(folder / "c/etcd0")
    assert comes_up(folder), "the cluster did not come up"


@pytest.mark.open_bug("C115", shows="the cluster did not come up", timing=True)
def test_an_old_disk_just_after_another_member_has_rejoined(tmp_path):
    put_back_an_old_disk(tmp_path, loses_another=True)


def test_control_an_old_disk_alone(tmp_path):
    put_back_an_old_disk(tmp_path, loses_another=False)
