"""A cluster of `retune up` goes on after the loss of either copy of its control store."""

import fcntl
import os
import shutil
import signal
import subprocess
import threading

import numpy as np
import pytest
from testbed import RETUNE, eventually, noise

import retune

PROGRAM = 'frame = 1024\n[inputs]\nx = "f32[lane=4]"\n[stages.copy]\nfrom = "x"\n[outputs]\nout = "copy"\n'
TOKENS = noise(8192, 4)
SMALL = dict(cores=1, memory="128MiB", disk="64MiB")


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "copy.toml").write_text(PROGRAM)
    with retune.LocalCluster(2, tmp_path / "cluster", **SMALL) as cluster:
        cluster.submit(retune.Program.load(tmp_path / "copy.toml"))
        cluster.feed("x", TOKENS[:4096])
        yield cluster


def run(tmp_path, line):
    return subprocess.run([RETUNE, *line.split()], cwd=tmp_path, capture_output=True, text=True, timeout=150)


def restart(tmp_path, harm):
    assert run(tmp_path, "down --dir cluster").returncode == 0
    harm()
    return run(tmp_path, "up --dir cluster --nodes 2")


@pytest.mark.parametrize("victim", ["controller0", "control-mirror"])
@pytest.mark.parametrize("disk", ["empty", "old", "zeroed"])
def test_the_run_goes_on_after_the_loss_of_one_copy(cluster, tmp_path, victim, disk):
    folder, backup = tmp_path / "cluster" / victim, tmp_path / "backup"

    def harm():
        shutil.rmtree(folder)
        if disk != "empty":
            backup.rename(folder)
        if disk == "zeroed":
            file = folder / "control.redb"
            file.write_bytes(file.read_bytes()[:4096].ljust(file.stat().st_size, b"\0"))

    assert restart(tmp_path, lambda: shutil.copytree(folder, backup)).returncode == 0
    cluster.feed("x", TOKENS[4096:], close=True)
    up = restart(tmp_path, harm)
    assert up.returncode == 0, up.stderr
    assert np.array_equal(cluster.read("out").all(), TOKENS)


def test_folders_that_are_deleted_under_the_controller_are_written_again(cluster, tmp_path):
    for name in "controller0", "control-mirror":
        shutil.rmtree((tmp_path / "cluster" / name).rename(tmp_path / "doomed"))
        assert eventually((tmp_path / "cluster" / name / "control.redb").exists, 20)
    cluster.feed("x", TOKENS[4096:], close=True)
    os.kill(cluster.status()["controller_pid"], signal.SIGKILL)
    assert restart(tmp_path, lambda: None).returncode == 0
    assert np.array_equal(cluster.read("out").all(), TOKENS)


def test_status_names_a_copy_for_as_long_as_it_cannot_be_written(cluster, tmp_path):
    def is_named():
        return "control-mirror cannot be written" in run(tmp_path, "-c cluster/cluster.toml status").stdout

    def unplug():
        shutil.rmtree(mirror)
        mirror.symlink_to(tmp_path / "disk")

    mirror = tmp_path / "cluster/control-mirror"
    assert restart(tmp_path, unplug).returncode == 0 and is_named()
    (tmp_path / "disk").mkdir()
    assert eventually(lambda: not is_named(), 20) and (tmp_path / "disk/control.redb").exists()


def test_the_copy_of_another_cluster_is_neither_believed_nor_overwritten(cluster, tmp_path):
    def swap():
        ours, theirs = (tmp_path / name / "control-mirror" for name in ("cluster", "other"))
        aside = ours.rename(tmp_path / "aside")
        theirs.rename(ours)
        aside.rename(theirs)

    with retune.LocalCluster(2, tmp_path / "other", **SMALL):
        pass
    assert "different histories" in restart(tmp_path, swap).stderr
    assert restart(tmp_path, swap).returncode == 0
    with retune.LocalCluster(2, tmp_path / "other", **SMALL):
        pass


def test_a_start_waits_for_the_newer_copy_while_it_hangs(cluster, tmp_path):
    mirror, backup = tmp_path / "cluster/control-mirror/control.redb", tmp_path / "backup"

    def harm():
        backup.replace(mirror)
        # A lease makes every other open of the file hang. Its holder gets a signal, here one that is ignored.
        newer = os.open(tmp_path / "cluster/controller0/control.redb", os.O_RDWR)
        fcntl.fcntl(newer, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(newer, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        threading.Timer(14, os.close, [newer]).start()

    assert restart(tmp_path, lambda: shutil.copy(mirror, backup)).returncode == 0
    cluster.feed("x", TOKENS[4096:], close=True)
    up = restart(tmp_path, harm)
    assert up.returncode == 0, up.stderr
    assert np.array_equal(cluster.read("out").all(), TOKENS)
    assert any("waiting for the disk" in log.read_text() for log in tmp_path.rglob("controller0*.log"))


def test_a_copy_with_other_commits_that_turns_up_after_the_start_is_kept(cluster, tmp_path):
    def unplug():
        shutil.rmtree(mirror)
        mirror.symlink_to(tmp_path / "disk")

    def has_refused():
        return any(
            "start it again to compare" in log.read_text() for log in tmp_path.rglob("controller0*.log")
        )

    mirror = tmp_path / "cluster/control-mirror"
    with retune.LocalCluster(2, tmp_path / "other", **SMALL):
        pass
    assert restart(tmp_path, unplug).returncode == 0
    inode = (tmp_path / "other/control-mirror/control.redb").stat().st_ino
    (tmp_path / "other/control-mirror").rename(tmp_path / "disk")
    assert eventually(has_refused, 20)
    assert (mirror / "control.redb").stat().st_ino == inode
    assert "different histories" in restart(tmp_path, lambda: None).stderr


@pytest.mark.parametrize("newer", ["controller0", "control-mirror"])
@pytest.mark.parametrize("fault", ["unplugged", "unmounted", "garbled"])
def test_no_controller_leads_from_the_older_copy_while_the_newer_fails(cluster, tmp_path, newer, fault):
    (older,) = {"controller0", "control-mirror"} - {newer}
    folder, backup = tmp_path / "cluster" / newer, tmp_path / "backup"
    old_file = tmp_path / "cluster" / older / "control.redb"

    def harm():
        backup.replace(old_file)
        folder.rename(tmp_path / "sound")
        folder.symlink_to(tmp_path / "disk")
        if fault != "unplugged":
            (tmp_path / "disk").mkdir()
        if fault == "garbled":
            (folder / "control.redb").write_bytes(b"?" * 8192)

    def mend():
        folder.unlink()
        (tmp_path / "sound").rename(folder)

    assert restart(tmp_path, lambda: shutil.copy(old_file, backup)).returncode == 0
    cluster.feed("x", TOKENS[4096:], close=True)
    refusal = restart(tmp_path, harm).stderr
    up = restart(tmp_path, mend)
    assert up.returncode == 0, up.stderr
    assert np.array_equal(cluster.read("out").all(), TOKENS)
    assert "remembers a commit" in refusal
