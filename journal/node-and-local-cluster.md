# The node's shell, and a cluster on one machine

## Threads

One thread runs the sockets and the state machine, one writes, one reads, one builds kernels, and [a pool](tiles.md) runs tasks.
A message wakes one thread, and a block two. Workers run five steps nicer, so that on a shared core the network gets the larger part
when it wants it. That figure is reasoned, and has not been measured against others.

Release build, from `/proc/PID/task/*/schedstat`, on a machine that was busy with other work. One run each:

| case | processor, each node | memory, each node |
|---|---|---|
| 1,000 idle nodes | 0.04% of a core (their controller: 9%) | 13 MiB resident, 3 MiB of it private |
| 4 idle nodes with the standard chain loaded | 0.16% | 287 to 307 MiB |
| 4 nodes, standard chain, 300 MB/s in all | worker 15.7%, network and machine 4.9%, writer 0.12% | peak 604 MiB |

## Finding processes again

Pid files were the obvious way, and were not built. They miss a process whose starter died before writing one, and one that a
benchmark started under its own wrapper. So a process is known by the data folder on its command line, and signalled through a pidfd
after its start time has been checked.

Ports from the system lie in the range that it also gives to outgoing connections, so a node that restarts may find its own taken.
Each cluster instead draws a loopback address of its own and uses fixed ports there.

`retune up --nodes 1000` took 1.1 s, `down` 0.2 s and `up` again 0.7 s; the folders took 13 MB. The search chain at a small shape gave
the same bytes on those 1,000 nodes as on 4.

## What the first runs on real processes found

- **A node that came back was marked down at once**, and banned for 8 s. Its peers' last reports still called it silent, which was true
  of the process before. Accusations now count only once it has been up for 3 s. The test had passed all the same, because output never
  stopped; it now also demands that every node is up at the end, and that no process has panicked.
- **Small disks could deadlock a stateful run.** Ingress was always let in for two intervals between snapshots, whatever the disks. That
  filled them, so the snapshot that would have raised the floor could not be stored. One interval is enough, and `submit` now turns down
  a program for which even that does not fit.
- **Building a kernel holds the whole table beside it**, which the memory budget did not know. The budget now sets that much aside for the
  moment, by dropping cached blocks. Standard chain, 4 nodes of 1 GiB with full caches, switching from `corner-turn` to `dealt`; the
  highest `VmHWM` of any node in MiB, three alternating runs:

| | before the switch | after it |
|---|---|---|
| not counted | 732 to 736 | 918 |
| counted | 730 to 740 | 732 to 742 |

A node with an empty cache still peaks 256 MiB above its resting size while it builds. Building from a table's chunks as they are read
would remove that.
