"""`retune up` after a crash between the promotion of a member of etcd and the removal of its marker."""

import os
import shutil
import signal
import subprocess

from testbed import RETUNE, require

PROGRAM = '[inputs]\nx = "f32[lane=4]"\n[stages.copy]\nfrom = "x"\n[outputs]\nout = "copy"\n'


def copy_while_paused(member, target):
    pid = int(subprocess.check_output(["pgrep", "-f", f"data-dir.{member}"]))
    os.kill(pid, signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", member, target], check=True)
    os.kill(pid, signal.SIGCONT)


def test_two_older_logs_do_not_outvote_a_member_that_was_just_promoted(tmp_path):
    def retune(line):
        return subprocess.run(
            [RETUNE, *line.split()], cwd=tmp_path, capture_output=True, text=True, timeout=150
        )

    try:
        up = "up --dir c --etcd --nodes 2 --cores 1 --memory 128MiB --disk 32MiB"
        require(retune(up).returncode == 0, "the cluster to start")
        for name in "etcd1", "etcd2":
            copy_while_paused(tmp_path / "c" / name, tmp_path)
        (tmp_path / "copy.toml").write_text(PROGRAM)
        require(retune("-c c/cluster.toml submit copy.toml").returncode == 0, "a commit")
        retune("down --dir c")
        # One stands for a member that missed the commit, and the other for an old disk.
        for name in "etcd1", "etcd2":
            shutil.rmtree(tmp_path / "c" / name)
            (tmp_path / name).rename(tmp_path / "c" / name)
        (tmp_path / "c/etcd0.rejoining").touch()
        assert "etcd0 was rejoining" in retune(up).stderr
        (tmp_path / "c/etcd0.rejoining").unlink()
        assert retune(up).returncode == 0
        assert "copy.toml" in retune("-c c/cluster.toml status").stdout
    finally:
        retune("down --dir c")
