"""Caveat K77: one fault after which acknowledged input can never be read."""

import contextlib
import os
import signal
import subprocess
import time

import numpy as np
from array_site import ROOT
from record_kit import copying, counting, within
from testbed import RETUNE, eventually, free_port, require

import retune

TOKENS = counting(0, 40_960)


THREE_TASKS = """while [[ $1 == --* ]]; do shift; done
for task in 0 1 2; do SLURM_PROCID=$task SLURMD_NODENAME=a setsid "$@" & echo $! >> tasks; done
trap 'for task in $(cat tasks); do kill -TERM -- -$task; done; wait; exit' TERM
wait"""
ON_LOOPBACK = f'[[ $1 == node ]] && set -- "$@" --disk 128MiB; exec "{RETUNE}" "${{@//0.0.0.0/127.0.0.1}}"'


def read_under_slurm_after_killing(tmp_path, victim):
    """The script is unchanged. A few lines stand in for `srun`, and pass its SIGTERM on to the tasks."""
    number = next((port - 20000) // 2 for port in iter(free_port, None) if port >= 20000 and port % 2 == 0)
    for name, text in ("srun", THREE_TASKS), ("hostname", "echo 127.0.0.1"), ("small", ON_LOOPBACK):
        (tmp_path / name).write_text(f"#!/bin/bash\n{text}\n")
        (tmp_path / name).chmod(0o755)
    slurm = dict(JOB_ID=number, NTASKS=3, CPUS_PER_TASK=1, MEM_PER_CPU=512)
    variables = os.environ | {f"SLURM_{name}": str(value) for name, value in slurm.items()}
    variables |= dict(PATH=f"{tmp_path}:{os.environ['PATH']}", RETUNE="small", RETUNE_DATA=str(tmp_path))
    with open(tmp_path / "job.log", "w") as log:
        options = dict(cwd=tmp_path, env=variables, stdout=log, stderr=log, start_new_session=True)
        job = subprocess.Popen(["bash", ROOT / "deploy/slurm/retune.sbatch"], **options)
    try:
        require(eventually(lambda: "ready:" in (tmp_path / "job.log").read_text(), 30), "the job to be ready")
        cluster = retune.Cluster(tmp_path / f"retune-{number}/cluster.toml")
        cluster.submit(copying(tmp_path))
        cluster.feed("x", TOKENS, close=True)
        status = cluster.status()
        os.kill(
            status["controller_pid"] if victim == "controller" else status["nodes"][0]["pid"], signal.SIGKILL
        )
        time.sleep(5)
        read = within(25, lambda: cluster.read("out").all())
        if not np.array_equal(read.value, TOKENS):
            return f"the job ended with {job.poll()}, and {len(list(tmp_path.glob('retune-data-*/blocks')))} nodes' files are left"
    finally:
        for group in [job.pid, *map(int, (tmp_path / "tasks").read_text().split())]:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)
        job.wait()


def test_k77_acknowledged_input_survives_a_crash_of_the_controller_under_slurm(tmp_path):
    assert not read_under_slurm_after_killing(tmp_path, "controller")


def test_control_k77_a_crash_of_a_node(tmp_path):
    assert not read_under_slurm_after_killing(tmp_path, "node")
