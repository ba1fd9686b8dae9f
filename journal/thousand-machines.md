# Switches on 1,000 machines

## The questions, written before the machines were borrowed

1,000 processes on one machine share their cores, so [their stalls](waiting.md) may be ours or the machine's. Only separate machines can tell:

1. Does 2 GB/s hold with at least 900 nodes carrying samples?
2. Do switches stall output for at most 500 ms, also when they move state?
3. Is output back within 5 s after a power cut, the leader's death and a partition, each inside a switch?
4. What do the leader's processor, and each node's connections and memory, come to?

## The answers

1,000 could not be had. We had 960 nodes of one core, and five machines of 4 cores for control and readers. There was time for one run, **and it failed.**

1. **No.** 937 nodes held blocks, but the sources fell behind from the first seconds.
2. Not answered. One switch was carried out, in 22 s, while the cluster was overloaded. It left the second unfinished.
3. Not answered. The run was stopped at 52 s, before the first fault.
4. The leader took 0.41 of a core and 96 MB, and its machine 1.8 cores in all. The median node took 0.09 of a core and 188 MB, and the largest 806 MB of its 1 GB.
   We counted the connections of one node only, after the run. It had 192.

## Method

The run was `thousand-state.toml` at 2 GB/s, with its switches closer together, encrypted and on disk. The build was d6f93ae2 with the fix of F30 and [hedged look-ahead](two-hundred-machines.md#look-ahead-was-the-tail), which frames of this size do not use.
The 64 sources ran beside the nodes that had sent most by raw TCP, where a machine sent 41 to 182 MB/s. **The machines differ, their tunnels use their own cores, and the samples were made on them.**

An earlier run had no sources, through a mistake in our script: the trial's name was also the key of its ranking of machines.

## What happened

| second | what the record shows |
|--:|---|
| 0 to 12 | The delay of `beams` rises from 0.8 to 5 s. |
| 10 | The first node is marked down. 23 are down by the end. |
| 12 to 20 | `beams` stalls for 7.5 s. |
| 34 | The last output of `beams` comes, 17 s late. |
| 52 | The run is stopped. `peaks` has covered only the first 1.4 s of input. |

The five latest sources' machines had no idle time, and a third of their core was stolen. Their nodes got a tenth of it. The median source's acknowledgements were 3.9 s late, and the worst 25 s.
Each sends 238 blocks of 128 KiB a second, to 960 nodes in turn. We have no profile of such a machine. [On 200](two-hundred-machines.md#the-profile), the tunnel and the kernel cost more than the source.

At the end `peaks` waited for blocks that might be only on nodes that were marked down. We did not trace why it was so far behind before the first of those.

All the outputs that came matched a run in one process. A minute after the run was stopped, every node was up again, but for one whose power we had cut by then.

## What a rerun needs

1. Give the 64 sources machines of 2 or 4 cores. One core does not carry a source, its home and a tunnel to 960 peers.
2. Begin with `thousand.toml`, which has no state, and with a rate that rises over the first seconds.
3. Allow 14 minutes before the first run. Starting the machines took 11, and copying the files took 3.
