"""Nodes keep to what a container or Slurm allows, and end when they are told to. No real control group is touched."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from gateway_kit import Plain
from island import open_island
from operating_kit import PROJECT, Plant
from testbed import RETUNE, eventually, require

island = pytest.fixture(open_island)

MIB = 1 << 20
LIMIT = 192 * MIB


def control_groups(groups, files):
    """Shell lines after which this shell, and what it `exec`s, sees these control groups. No real one is touched."""
    lines = [f"printf '{groups}' > groups.$$", "mount --bind groups.$$ /proc/$$/cgroup"]
    lines += ["mountpoint -q /sys/fs/cgroup && mount -t tmpfs none /sys/fs/cgroup"]
    for name, value in files.items():
        lines += [f"mkdir -p $(dirname /sys/fs/cgroup/{name})", f"echo {value} > /sys/fs/cgroup/{name}"]
    return "; ".join(lines) + "; exec"


GROUPS = {
    "v2": control_groups(r"0::/job\n", {"job/memory.max": LIMIT}),
    "v2, high": control_groups(r"0::/job\n", {"job/memory.max": "max", "job/memory.high": LIMIT}),
    "v1": control_groups(r"4:memory:/job\n0::/\n", {"memory/job/memory.limit_in_bytes": LIMIT}),
    "v1, seen as the root": control_groups(
        r"4:cpu,memory:/docker/1\n", {"memory/memory.limit_in_bytes": LIMIT}
    ),
}


def peak_bytes(process):
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])


@pytest.mark.parametrize("version", GROUPS)
def test_privileged_a_node_with_no_memory_flag_stays_within_its_control_group(island, version):
    island.controller()
    nodes = []
    for name in "ab":  # In turn, since each mounts its groups over the other's.
        nodes.append(island.node(name, before=GROUPS[version], memory=None, disk="1GiB"))
        island.await_up(len(nodes))
    program = PROJECT / "programs/kestrel.toml"
    island.attempt(f"submit {program} -D antennas=128 -D channels=16384 -D beams=16 -D integrate=1")
    peak = max(map(peak_bytes, nodes))
    assert peak <= LIMIT, f"a node took {peak // MIB} MiB of 192, so the kernel would have killed it"


def test_privileged_a_gateway_with_no_buffer_flag_stays_within_its_control_group(bed):
    """The nodes stand still while it hears a third more than its limit."""
    telescope, limit = (
        Plain(antennas=1, heap=16384, frame=1 << 19, stretch=1024, rate=1 << 25).submit(bed),
        256 * MIB,
    )
    group = control_groups(r"0::/job\n", {"job/memory.max": limit})
    words = [
        "gateway",
        "antennas",
        "--listen=127.0.0.1:0",
        "--layout=plain",
        "--origin=0",
        "--salvage-limit=1MiB",
    ]
    command = ["unshare", "--mount", "sh", "-c", f'{group} "$@"', "sh", *bed.command(*words)]
    gateway = bed.processes["gateway"] = subprocess.Popen(command, cwd=bed.folder, stdout=subprocess.PIPE)
    port = int(json.loads(gateway.stdout.readline())["listening"].split(":")[1])
    bed.signal(bed.names, signal.SIGSTOP)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        began = time.monotonic()
        for position in range(0, limit * 2 // 3, telescope.heap):
            time.sleep(max(0, began + position / telescope.rate - time.monotonic()))
            sender.sendto(telescope.packets(position, 0)[0], ("127.0.0.1", port))
    assert peak_bytes(gateway) <= limit, f"it took {peak_bytes(gateway) // MIB} MiB of 256"


def slurm_nodes(island, tasks, **variables):
    """Runs the shipped script with a stand-in for `srun`, and returns each node's status once all are up."""
    srun = "while [[ $1 == --* ]]; do shift; done\n"
    srun += (
        f'for task in $(seq 0 {tasks - 1}); do SLURM_PROCID=$task SLURMD_NODENAME=site "$@" & done; wait\n'
    )
    island.write("srun", "#!/bin/bash\n" + srun)
    slurm = dict(JOB_ID=7, NTASKS=tasks, CPUS_PER_TASK=1, STEP_TASKS_PER_NODE=tasks, NODEID=0) | variables
    words = " ".join(f"SLURM_{name}='{value}'" for name, value in slurm.items())
    script = PROJECT / "deploy/slurm/retune.sbatch"
    island.sh("chmod +x srun; mkdir -p scratch")
    island.spawn_sh(
        "job", f"{words} PATH=$PWD:$PATH RETUNE={RETUNE} RETUNE_DATA=$PWD/scratch exec bash {script}"
    )
    require(eventually(lambda: "ready:" in island.log("job"), 40), "the job to be ready")
    island.sh("cp retune-7/cluster.toml .")
    require(len(nodes := list(island.up().values())) == tasks, "all nodes to be up")
    return nodes


@pytest.mark.parametrize(
    "job",
    [
        dict(MEM_PER_CPU=256),
        dict(MEM_PER_NODE=1024),
        dict(MEM_PER_NODE=1024, STEP_TASKS_PER_NODE="1,2(x2),4(x3),8", NODEID=3),
    ],
    ids=["mem-per-cpu", "mem", "mem on unequal hosts"],
)
def test_privileged_the_nodes_of_a_slurm_job_share_its_memory(island, job):
    """Each request gives this host's four tasks 1 GiB in all, of which the nodes take three quarters."""
    for node in slurm_nodes(island, 4, **job):
        assert "--memory\x00192MiB\0" in Path(f"/proc/{node['pid']}/cmdline").read_text()


def saved_allowance(island, folder):
    """The bytes of disk that a node with no `--disk` has chosen."""
    island.sh(f"cp {folder}/allowance allowance.copy")
    return int.from_bytes((island.folder / "allowance.copy").read_bytes()[10:18], "little")


@pytest.mark.parametrize("tasks", [1, 4])
def test_privileged_the_nodes_of_a_slurm_job_share_its_disk(island, tasks):
    island.sh("mkdir scratch; mount -t tmpfs -o size=400m none scratch")
    total = sum(saved_allowance(island, it["dir"]) for it in slurm_nodes(island, tasks, MEM_PER_CPU=256))
    assert tasks * 32 * MIB <= total <= 200 * MIB, (
        f"the nodes count on {total // MIB} MiB of a file system of 400"
    )


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_privileged_a_node_and_a_controller_end_on_a_signal_as_process_1(island, number):
    as_first = "exec unshare --pid --fork --mount-proc --kill-child"
    controller = island.spawn("controller", "controller --dir control --mirror mirror", as_first)
    node = island.node("n0", before=as_first)
    island.await_up(1)
    require(island.up()["n0"]["pid"] == 1, "the node to be process 1")
    for launcher in node, controller:
        (child,) = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split()
        os.kill(int(child), number)
        assert launcher.wait(5) == 128 + number


def test_a_node_whose_name_is_taken_says_so_once_and_joins_when_it_is_free(tmp_path):
    """Machines from one image can have one host name, and the shipped settings give no `name`."""
    with Plant(tmp_path) as plant:
        plant.start(1)
        plant.node("twin", name="n0")
        assert eventually(lambda: "a running node has the same name" in plant.log("twin"), 20)
        require(
            eventually(lambda: plant.log("controller").count("name that is in use") > 2, 20), "more calls"
        )
        assert plant.log("twin").count("the same name") == 1
        plant.kill("n0")
        plant.await_up("twin")
