"""The Slurm script, with a few lines of shell in place of `srun`."""

import contextlib
import os
import resource
import signal
import socket
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest
from array_site import PATIENCE, RETUNE, ROOT, wait_for

import retune

ONE_TASK = (
    'while [[ $1 == --* ]]; do shift; done; echo $$ > srun.pid; SLURM_PROCID=0 SLURMD_NODENAME=a exec "$@"'
)
TWO_TASKS = """while [[ $1 == --* ]]; do shift; done; echo $$ > srun.pid
for task in 0 1; do SLURM_PROCID=$task SLURM_LOCALID=$task SLURMD_NODENAME=a "$@" & done; wait"""
# As after `sbatch --export=PATH`: a task gets the script's variables only if `srun` is told otherwise.
EXPORTS_LITTLE = '[[ " $* " == *" --export=ALL "* ]] || unset RETUNE_CLUSTER; ' + ONE_TASK
# The last job of an array has the array's own number, and `squeue` lists all the array's jobs for that.
SQUEUE = """for word; do [[ $word == --format=* ]] && format=${word#*=}; done
row() { local line=${format/\\%A/$1}; echo "${line/\\%T/$2}"; }
row "1$SLURM_JOB_ID" COMPLETED; row "${SLURM_JOB_ID}0" FAILED; row "$SLURM_JOB_ID" "$(cat state)"
"""
COPY = 'frame = 64\n[inputs]\nx = "f32"\n[stages.copy]\nfrom = "x"\n[outputs]\nout = "copy"\n'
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
    def start(srun, restarts=0, tasks=1, arguments=(), **more):
        mocks = dict(srun=srun, hostname="echo 127.0.0.1", small=SMALL_RETUNE, squeue=SQUEUE)
        for name, text in mocks.items():
            (tmp_path / name).write_text(f"#!/bin/bash\n{text}\n")
            (tmp_path / name).chmod(0o755)
        slurm = dict(JOB_ID=number, NTASKS=tasks, CPUS_PER_TASK=1, MEM_PER_CPU=512, RESTART_COUNT=restarts)
        variables = os.environ | {f"SLURM_{name}": str(value) for name, value in slurm.items()}
        variables |= dict(PATH=f"{tmp_path}:{os.environ['PATH']}", RETUNE="small", RETUNE_DATA=str(tmp_path))
        variables |= more
        with open(tmp_path / "job.log", "w") as log:
            options = dict(cwd=tmp_path, env=variables, stdout=log, stderr=log, start_new_session=True)
            script = subprocess.Popen(["bash", ROOT / "deploy/slurm/retune.sbatch", *arguments], **options)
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


def test_a_requeued_job_starts_again_as_a_new_cluster(job, tmp_path):
    for restarts in 0, 1:
        with job(ONE_TASK, restarts) as (script, log):
            wait_for("the job to be ready", lambda: "ready:" in log() or "error:" in log())
            assert "ready:" in log()
    assert len(list(tmp_path.glob("retune-*/cluster.toml"))) == 2


def test_a_job_that_exports_only_some_variables_comes_up(job):
    with job(EXPORTS_LITTLE) as (_, log):
        wait_for("the job to be ready", lambda: "ready:" in log() or "no cluster was named" in log())
        assert "ready:" in log()


def test_the_script_leaves_it_to_sbatch_how_memory_is_asked_for():
    """`sbatch` refuses `--mem` beside a script's `--mem-per-cpu`, and the reverse."""
    assert "#SBATCH --mem" not in (ROOT / "deploy/slurm/retune.sbatch").read_text()


def test_a_faulty_program_fails_the_job_before_any_node_starts(job, tmp_path):
    (tmp_path / "bad.toml").write_text(COPY.replace('from = "x"', 'from = "y"'))
    with job(ONE_TASK, arguments=["bad.toml"]) as (script, _):
        assert script.wait(PATIENCE) == 1 and not (tmp_path / "srun.pid").exists()


def test_a_refused_submit_does_not_end_the_job(job, tmp_path):
    (tmp_path / "copy.toml").write_text(COPY)
    with job(ONE_TASK, arguments=["copy.toml", "--no-such-option"]) as (script, log):
        wait_for("the refusal", lambda: "submit failed" in log() or script.poll() is not None)
        time.sleep(2)
        assert script.poll() is None and "ready:" not in log()


def family(pid: int) -> list[int]:
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [pid, *(member for child in children for member in family(int(child)))]


@pytest.mark.parametrize(
    "fault",
    [
        "controller",
        "controller with a full log",
        "controller and its folder",
        "srun",
        "signal to the tasks",
        "signal to the script",
    ],
)
def test_input_outlives_all_but_the_end_of_the_job(job, tmp_path, fault):
    program, samples = tmp_path / "copy.toml", np.arange(4096, dtype=np.float32)
    program.write_text(COPY)
    (tmp_path / "state").write_text("RUNNING")
    with job(TWO_TASKS, tasks=2, arguments=[program]) as (script, log):
        wait_for("the job to be ready", lambda: "ready:" in log())
        cluster = retune.Cluster(next(tmp_path.glob("retune-*/cluster.toml")))
        cluster.feed("x", samples, close=True)
        step = family(int((tmp_path / "srun.pid").read_text()))
        if fault == "controller with a full log":
            resource.prlimit(script.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        victims = {"srun": step, "signal to the tasks": step[1:], "signal to the script": [script.pid]}
        for pid in victims.get(fault, [cluster.status()["controller_pid"]]):
            if fault == "controller and its folder":
                os.kill(pid, signal.SIGSTOP)
                next(tmp_path.glob("retune-*/controller")).rename(tmp_path / "lost")
            os.kill(pid, signal.SIGTERM if fault.startswith("signal") else signal.SIGKILL)
        if fault in ("controller", "srun"):
            wait_for("the script to notice", lambda: f"{fault} has ended" in log())
        time.sleep(3)
        assert script.poll() is None and "error: the controller" not in log()
        resource.prlimit(script.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        assert len(list(tmp_path.glob("retune-data-*"))) == 2
        assert np.array_equal(cluster.read("out").all(), samples) and script.poll() is None

        (tmp_path / "state").write_text("COMPLETING")
        os.killpg(script.pid, signal.SIGTERM)
        script.wait(PATIENCE)
        wait_for("the tasks to clear up", lambda: not list(tmp_path.glob("retune-data-*")))


def test_a_new_job_reads_the_input_that_a_dead_script_has_left(job, tmp_path):
    program, samples = tmp_path / "copy.toml", np.arange(4096, dtype=np.float32)
    program.write_text(COPY)
    state = tmp_path / "state"
    with job(TWO_TASKS, tasks=2, arguments=[program]) as (script, log):
        wait_for("the job to be ready", lambda: "ready:" in log())
        keys = next(tmp_path.glob("retune-*/cluster.toml")).parent
        retune.Cluster(keys / "feed.toml").feed("x", samples, close=True)
        script.kill()
        script.wait()
        state.write_text("COMPLETING")
        os.killpg(script.pid, signal.SIGTERM)

        def folders():
            return list(tmp_path.glob("retune-data-*"))

        wait_for("the tasks to end", lambda: log().count("is kept") == 2 or not folders())
        assert len(folders()) == 2

    # Its script runs on another host, which has no mirror, and its tasks have other numbers.
    state.write_text("RUNNING")
    next(tmp_path.glob("retune-mirror-*")).rename(tmp_path / "lost")
    (keys / "read.toml").write_text((keys / "read.toml").read_text().replace("127.0.0.1:", "127.0.0.2:"))
    renumbered = TWO_TASKS.replace("PROCID=$task", "PROCID=$((task + 5))")
    with job(renumbered, restarts=1, tasks=2, RETUNE_RESUME=keys.name) as (script, log):
        wait_for("the job to be ready", lambda: "ready:" in log() or "error:" in log())
        assert np.array_equal(retune.Cluster(keys / "read.toml").read("out").all(), samples)
        state.write_text("COMPLETING")
        os.killpg(script.pid, signal.SIGTERM)
        script.wait(PATIENCE)
        wait_for("the job to clear up", lambda: not folders() and not list(tmp_path.glob("retune-mirror-*")))
