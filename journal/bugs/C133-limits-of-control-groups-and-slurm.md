# C133: Limits of cgroup v1 and of Slurm were ignored

## Who found it

An independent test of name servers, containers and Slurm at c374c22e.

## How it showed, and its cause

In a group of 192 MiB under cgroup v1, nodes with no `--memory` accepted a program and took 352 MiB. Only `memory.max` of v2 was read.

With `sbatch --mem`, Slurm sets no `SLURM_MEM_PER_CPU`, so the script gave no `--memory`. It never gave `--disk`, so four nodes on one host counted on 796 MiB of a file system of 400.

## Fix

The default of `--memory` goes by `memory.max`, `memory.high` and `memory.limit_in_bytes`, in the node's group and those above it. The crate `sysinfo` was read and not taken: it ignores `memory.high`, and gives no limit at all if one group on the path lacks a file.

`node --sharing N` divides the defaults among so many nodes, and the script passes the tasks of each host. It also divides `--mem` among them.
The script could have worked out a `--disk` from `df`. But a task that starts again would then find less free, and lower its allowance behind its own backlog.

## Tests

[test_containers.py](../../tests/operating/test_containers.py)

## Cost

Nodes that relied on the larger defaults get less. Control groups and `srun` were stand-ins in all tests.
