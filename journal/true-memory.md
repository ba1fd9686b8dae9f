# Keeping a node within `--memory`

## The problem

Small nodes went beyond `--memory` in plain use ([C57](bugs/C57-small-nodes-at-full-speed.md)) and under hostile callers ([D24](bugs/D24-memory-under-attack.md)).
Each node's memory was logged at every tick, in development builds on crowded cores. A node of 48 MiB that Python had started held 30 MiB of mapped code, 11 of heap and stacks, and 10 to 21 of buffers in use.
Plans leave 20 MiB for the first two.

## What was tried

Each row adds to the one before it, and is the highest peak of one run, in MiB.

| change | loop at full speed, of 48 | all rights at once, of 128 |
|---|--:|--:|
| none, from the bugs' pages | 67 to 72 | 133 to 140 |
| Beyond its limit, the pool releases the gaps between buffers. The cache keeps a quarter of what is really left in reserve. | 63 | 130 |
| A node that is short of memory trims its heap and unmaps its code every 2 s. | 49 | not run |
| Fewer blocks and tasks are let in while the process is beyond its share. A sixteenth stays free for growth between two readings. | 46 | 119 |

Of the 30 MiB of code, 14 came back after each release. The rest serves only to start the process, or was mapped because a neighbouring page was.
The released pages are clean and stay in the system's cache of files, which it can reclaim and which all nodes of a host share. So this step frees nothing that a host under pressure could not have taken.
It stops the node from counting, and being charged for, pages that it does not use.

The pool counts pages that are lent but were never touched. With large scratch buffers that made the rest of the process seem to take nothing, so the estimate is now at least the mapped code.

## What was not chosen

A `PROCESS_BYTES` of 32 MiB would still have been 10 short for the node above. It would also make every upgraded node look as if it had come back with less memory,
and stop stored runs that were near their limit. It was not run. With unused code released, the process takes 25 to 27 MiB under this load.
