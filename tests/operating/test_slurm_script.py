"""The Slurm script, with a few lines of shell in place of `srun`."""

import contextlib
import os
import signal
import socket
import subprocess

import numpy as np
import pytest
from array_site import PATIENCE, RETUNE, ROOT, wait_for

import retune

ONE_TASK = (
    'while [[ $1 == --* ]]; do shift; done; echo $$ > srun.pid; SLURM_PROCID=0 SLURMD_NODENAME=a exec "$@"'
)
TWO_TASKS = """while [[ $1 == --* ]]; do shift; done
for task in 0 1; do SLURM_PROCID=$task SLURMD_NODENAME=a "$@" & done; wait"""
SMALL_RETUNE = f'[[ $1 == node ]] && set -- "$@" --disk 128MiB; exec "{RETUNE}" "$@"'


@pytest.fixture
def job(tmp_path):
    """Starts the script, always under one job number whose ports are free. Yields it, and its log."""
    for number in range(os.getpid() % 4000, 5000):
        port = 20000 + 2 * number
        with (
            contextlib.suppress(OSError),
            socket.create_server(("", port)),
            socket.create_server(("", port + 1)),
        ):
            break

    @contextlib.contextmanager
    def start(srun, restarts=0, tasks=1):
        for name, text in ("srun", srun), ("hostname", "echo 127.0.0.1"), ("small", SMALL_RETUNE):
            (tmp_path / name).write_text(f"#!/bin/bash\n{text}\n")
            (tmp_path / name).chmod(0o755)
        slurm = dict(JOB_ID=number, NTASKS=tasks, CPUS_PER_TASK=1, MEM_PER_CPU=512, RESTART_COUNT=restarts)
        variables = os.environ | {f"SLURM_{name}": str(value) for name, value in slurm.items()}
        variables |= dict(PATH=f"{tmp_path}:{os.environ['PATH']}", RETUNE="small", RETUNE_DATA=str(tmp_path))
        with open(tmp_path / "job.log", "w") as log:
            options = dict(cwd=tmp_path, env=variables, stdout=log, stderr=log, start_new_session=True)
            script = subprocess.Popen(["bash", ROOT / "deploy/slurm/retune.sbatch"], **options)
        try:
            yield script, (tmp_path / "job.log").read_text
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
            script.wait()

    return start


def test_a_job_whose_srun_fails_ends_and_is_never_ready(job):
    with job("exit 1") as (script, log):
        assert script.wait(PATIENCE) == 1
        assert "srun has ended" in log() and "ready:" not in log()


def test_a_requeued_job_starts_again_and_ends_with_its_nodes(job, tmp_path):
    for restarts in 0, 1:
        with job(ONE_TASK, restarts) as (script, log):
            wait_for("the job to be ready", lambda: "ready:" in log() or "error:" in log())
            assert "ready:" in log()
            os.kill(int((tmp_path / "srun.pid").read_text()), signal.SIGKILL)
            assert script.wait(PATIENCE) == 1
    assert len(list(tmp_path.glob("retune-*/cluster.toml"))) == 2


def test_input_outlives_a_crash_of_the_controller(job, tmp_path):
    program, samples = tmp_path / "copy.toml", np.arange(4096, dtype=np.float32)
    program.write_text(
        'frame = 64\n[inputs]\nx = "f32"\n[stages.copy]\nfrom = "x"\n[outputs]\nout = "copy"\n'
    )
    with job(TWO_TASKS, tasks=2) as (script, log):
        wait_for("the job to be ready", lambda: "ready:" in log())
        cluster = retune.Cluster(next(tmp_path.glob("retune-*/cluster.toml")))
        cluster.submit(retune.Program.load(program))
        cluster.feed("x", samples, close=True)
        os.kill(cluster.status()["controller_pid"], signal.SIGKILL)
        wait_for("the script to notice", lambda: "the controller has ended" in log())
        assert "error: the controller" not in log()
        assert np.array_equal(cluster.read("out").all(), samples) and script.poll() is None
