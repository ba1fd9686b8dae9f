# Failures, on real processes

## The problem

The simulator had shown the protocols right under faults, but it has no processors, no TCP and no etcd, and its
disks are seldom full. So every fault was also imposed on real processes. [guarantees.md](../docs/guarantees.md) says
which scenario has which. No run that reached its end lost or changed an output, except while the machine itself was
out of memory and killed most nodes for good.

## What the runs found

| found by | fault | cure |
|---|---|---|
| `faults/control` | A leader that could reach etcd and no node marked ten of twelve down, and kept its office. | With no node heard it marks none, and stands aside once, so that another can try. Output was back after 7.5 s in `short/privileged-deaf-leader`, where the horizon is short. |
| `checks/promises` | With the disks full, repair offered a lone block to the same full candidate for ever, though other nodes had room. | A node that refuses is passed over for 3 s, for any other. `short/privileged-full-repair`: 1.7 s, where before it was never. |
| `checks/promises` | Nodes stayed `catching_up` while a second copy waited for room on a candidate. | Two copies on serving nodes count, wherever they are. |
| `checks/promises` | A refused `feed --at` erased the note of an interrupted feed, which then appended its whole file again. | The note is written just before the first new token. |
| `faults/kill-search` | `status` reported waits of 3 to 5 s in a healthy stream. It counted from the request, which stands ahead of the data. | It counts from when the input exists. |

For the deaf leader we first thought of resigning whenever no node is heard. With all nodes really down, the office
would then go round for ever, and `status` would blink. So a controller does it once, until it has heard a node again.

`faults/both-copies` at first showed nothing: the blocks on the paused nodes had not been acknowledged, so the
sources just sent them elsewhere. It now pauses the consumers first, and demands that `status` name a position and a victim.

## Figures

Machines A and B are those of [switch-cushion.md](switch-cushion.md). 70% is of about 1,230 MB/s on A, and of about 2,500 on B.

| scenario | target | measured |
|---|---|---|
| kill at 70% | stall 1 s, nothing refused, delay under 2 s within 10 s | A: 537 ms; B: 754 ms. Nothing refused, delay never over 1.4 s |
| the same with state | stall 2 s | A: 782 ms; B: 638 and 1,131 ms. A at 1,050 MB/s, beside a second cluster: 1,290 ms, and delay was over 2 s again 19 s later |
| kill at 95% | | B: p99 1.56 s, worst 1.69 s, nothing refused |
| pauses on every node | p99 2 s, 10% repeated | A: p99 1.26 s, under 0.1% repeated |
| copies restored after a kill | | 1.3 to 1.9 s |
| twice the capacity for 30 s | flat memory, the backlog clears | B: 1,700 MB throughout; clear 51 s after the load fell |
| rolling restart at 60% | nothing lost or refused | B: nothing; longest stall 842 ms |
| a fault in each step of a switch | | B: stalls of 139 to 424 ms, and 1.3 and 1.6 s for a client that was away for 1 s |
| every fault of a disk | | B: stalls of 124 to 598 ms, nothing refused |
| all of etcd down for a minute | nothing refused, output goes on | B: nothing refused; longest stall 92 ms |
| a node cut off, one way or both, or on a bad link | | B: 248 to 331 ms. Down the middle, output waits for the 5 s that it lasts |

These ran once each on B, at full size, at commit 3627a68. Every output was exact, and nothing was lost.

| scenario | MB/s | measured |
|---|--:|---|
| all controllers down for a minute | 150 | nothing refused; longest stall 48 ms |
| every fault of control | 1,000 | nothing refused; longest stall 213 ms, worst delay 479 ms |
| a second node lost after repair | 500 | copies restored within 4.9 s; nothing refused |
| both copies out of reach for 8 s | 750 | output waited 7.4 s, and `status` named the position and the nodes; 7 MB refused |
| everything killed, then a power cut, each for 2 s | 500 | longest stall 4.2 s; delay under 2 s again after 4.8 s; 912 MB refused; peak memory 1,831 MB |
| every fault of a client | 1,000 | output waits while a source or that consumer is away, and 10 GB are refused meanwhile |
| a kill at 70% with state (a later commit) | 1,750 | stall 623 ms, worst delay 946 ms, nothing refused |

And these once each on B at commit 50af831, where 70% is of 3,340 MB/s. Other benchmarks had the remaining cores. Every output was exact, and nothing was lost.

| scenario | MB/s | measured |
|---|--:|---|
| a kill | 2,338 | stall 334 ms, worst delay 630 ms, nothing refused |
| a kill with state | 2,338 | stall 1,033 ms, worst delay 1.47 s, nothing refused; copies restored in 1.8 s |
| pauses on every node | 2,338 | p99 delay 1.03 s, 1.1% repeated |
| rolling restart | 2,338 | nothing refused; longest stall 775 ms |
| twice the capacity for 30 s | 2,338 | 1,540 MB at most, and flat; 252 GB refused; clear about 65 s after the load fell |
| all of etcd down for a minute | 150 | nothing refused; longest stall 70 ms |
| every fault of a disk | 1,002 | nothing refused; longest stall 294 ms |
| a node cut off, one way or both, or on a bad link | 1,336 | 298 to 384 ms. Down the middle, output waited 5.4 s, and delay was under 2 s again after 17 s |
| a fault in each step of a switch (314da62) | 633 | longest stall 1.1 s, nothing refused |

## Not explained

- At an eighth of the size, `faults/control` once refused input in three runs out of three. The harness's own readings
  stopped at those times too, which points at the machine, and the records are gone. We changed nothing for it. One run at that size, with
  87% of its cores taken by other work, and the one above have since refused nothing.
- The kill with state after which delay was over 2 s again 19 s later, beside a second cluster, has not recurred.
- In one run that was starved of processor time, a node of 250 MB peaked at 260. In the run just named it peaked at 202.
