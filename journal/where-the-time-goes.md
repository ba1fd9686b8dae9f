# Where the time goes on 200 machines

**Three or four sources on machines whose cores are being stolen set both the rate and the delay.** The other machines wait for them, with a third of their cores idle.
[The questions](two-hundred-machines.md#the-fourth-and-fifth-sets-the-questions-written-before-the-machines-were-borrowed) were written first.

## Method

The job is `bench/machines/telescope.toml`: the standard chain with Gaussian noise and full-range weights, encrypted, two copies synced, with drift and pauses. `spent.py` made the tables.
There were 200 virtual machines of 4 cores, three more for control, and eight for readers. **The machines differ, their tunnels use their own cores, and the samples were made on them.** Each run was made once, on fresh nodes.

Before each run, five seconds of raw TCP ranked the machines. The best 144 got three antennas, the next 40 two, and 16 none. **No source moved during a run.**
A ladder raises the rate every 12 s, after 6 s of warm-up.

## The fifth set: Zen 4, raw TCP 47 to 54 GB/s

A machine sent 35 to 455 MB/s, and the median one 250 to 286. Neighbours stole up to 2.7 cores. The ladders' outputs were not checked. Each cell has the worst delay and the latest acknowledgement, in seconds, of the step's second half.

| GB/s | 12 | 16 | 20 | 24 | 28 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| c374c22e | 1.9, 1.6 | 2.4, 1.5 | 11.9, 9.9 | 11.6, 9.5 | | |
| 27b071a7, which deals by queues | | | 7.0, 6.7 | 11.7, 10.4 | | |
| 66201617, which also sends heads, and sends unasked | | 2.7, 1.7 | 3.3, 2.0 | 3.6, 1.7 | 6.1, 2.1 | 8.3, 6.9 |
| the same, with four antennas on the best 62 machines and three on the next 88 | | | 8.6, 7.8 | 11.5, 9.4 | | |

So input kept up to 16 GB/s with c374c22e, and to 28 with 66201617. **Neither held a delay of 2 s above 12 GB/s.** The builds with the trace on paid about 0.02 of a core for it.
One reader's machine had 0.8 of its two cores stolen, and caused much of the delay from 28 GB/s on: frames were computed within 2.5 s at p99 there.

The probe fared little better, in steps of 15 s. Its antennas had been dealt several minutes before.

| p99 delay, s | 20 GB/s | 30 | 40 |
|---|--:|--:|--:|
| sources stay | 1.46 | 2.57, and some refused | fell behind |
| sources trade places | 1.40 | fell behind | |

### The table, for 66201617 at 20 GB/s

**The limit is about 50 GB/s,** which is raw TCP over the 1.02 bytes that crossed for each byte of input. The cores may give less: 3.4 are left after theft, and a machine took 2.0 for 100 MB/s, which would allow 34 GB/s if all of that grew with the rate.
The least delay is about 0.3 s: a frame's 55 MB over one link, and its computing on four cores.

| seconds from when a frame falls due until | half | 90% | 99% | last | this step, in the last 1% |
|---|--:|--:|--:|--:|--:|
| its first block has come | 0.06 | 0.08 | 0.12 | 0.23 | 0.07 |
| the last has come | 0.69 | 1.06 | 1.36 | 2.06 | 0.87 |
| all are on two disks | 1.01 | 1.54 | 2.12 | 2.49 | 1.14 |
| the worker has the look-ahead too | 1.01 | 1.55 | 2.14 | 2.69 | 0.11 |
| it has a core | 1.01 | 1.55 | 2.14 | 2.69 | 0.00 |
| it is computed | 1.22 | 1.77 | 2.34 | 2.80 | 0.27 |

| cores of a machine's four | mean | 10% | half | 90% |
|---|--:|--:|--:|--:|
| computing | 0.53 | | | |
| the node's loop | 0.24 | 0.17 | 0.25 | 0.31 |
| its writer; the disk was busy for 0.15 of the time | 0.04 | 0.02 | 0.04 | 0.05 |
| the source, of which 0.02 makes the samples | 0.24 | 0.17 | 0.24 | 0.33 |
| the tunnel and the rest of the kernel | 0.9 | | | |
| stolen | 0.56 | 0.06 | 0.26 | 1.74 |
| idle, waiting for blocks | 1.50 | | | |

**Why the last were last.** Four of 184 sources sent the last block of 70% of the frames, and one sent that of 23 of the slowest 36. The workers of those frames were no weaker than the others.
Such a source's home is as weak as it is. So its block comes late, and often without the home's receipt, and the worker then waits as long again to hear that it has two copies. Look-ahead, which was the tail before, now adds nothing.

A machine that lost 2.4 cores carried at most 120 MB/s, with no frames to compute: its source took 0.43 cores, its node 0.30 as a mere home, and the tunnel 0.4. Three antennas need 234 at 40 GB/s.
Two such machines had had under 0.1 stolen in the test of raw TCP, half a minute before. **So no ranking beforehand can serve, and 40 GB/s needs sources that move.** On this set that was not enough for the probe.

## The sixth set: Zen 5, raw TCP 52 to 57 GB/s

The readers had 4 cores. The build was b70f9e4d without ee8878e3. Runs are in their order, and every output of those at one rate matched a run in one process.

| build | job | GB/s | seconds | median, p99 delay | outcome | core-s a GB: nodes, sources |
|---|---|--:|--:|--:|---|--:|
| new | ladder | 16 to 36 | 72 | | worst delays of 1.3, 1.9, 2.3, 10.8, 13.7 and 10.4 s. One source stood 7 s behind from 28 on | |
| new | drift | **20** | 60 | 0.90, 1.77 s | **sustained** | 4.89, 1.55 |
| c374c22e | ladder | 12 to 24 | 48 | | worst delays of 2.1, 1.5, 2.9 and 5.7 s | |
| new, with three antennas on the best 171 | drift | 26 | 60 | 1.38, 4.97 s | 1.3 GB too late. One source sent the last block of 221 of the slowest 233 frames | 4.78, 1.39 |
| new | calm, five switches | 17 | 45 | 0.87, 2.67 s | the first was undone. Stalls of 817, 878, 878, 301 and 1,027 ms; with no switch up to 1,008 | 4.80, 1.67 |
| c374c22e | drift, the second row's seed | **20** | 60 | 0.92, 1.997 s | **sustained** | 5.06, 2.22 |
| new | drift | 22 | 180 | 1.66, 5.47 s | 6.4 GB too late, behind several sources in turn | 4.86, 1.56 |

**So the new build sustained no more than c374c22e on this set.** Both stop where the weakest source does. The machines were over half idle.
At 20 GB/s, frames were computed after 0.49 s at the median, 0.78 at 90%, 1.21 at 99% and 2.12 at last. A machine spent 0.27 cores computing, 0.17 in the node's loop, 0.04 writing, 0.17 in the source and 0.7 in the tunnel and the kernel.

The probe ran on the same set, in steps of 20 s.

| p99 delay, s | 26 GB/s | 33 | 40 |
|---|--:|--:|--:|
| sources trade places, 12 times in all | 0.85 | 1.64 | 0.96 |
| sources stay | 1.21 | 2.18, and 2,500 blocks refused | 1.79, and one refused |

So moving sources is not all that the product lacks. The probe nearly holds 40 GB/s without it, and its source and home cost a weak machine less. It also passes over a home that is 0.15 s behind, where the product keeps a home that is as slow as its source.

## What stands in the way, most important first

1. A late source keeps its home, which takes 0.3 of the 1.2 cores that a weak machine has left. Let the leader name the few that trail, and have those relay.
2. A block that comes without its home's receipt waits 0.5 to 1.1 s more, in the slowest 1% of frames.
3. Sources do not move.
4. `memmove` takes a fifth of the time of the loop and the source.

## Why computing took 5.0 core-seconds a GB

It is the processor. Four fifths of that time is inside the kernels, with AVX-512.

| core-seconds a GB, by `perf` under load | kernels | all computing |
|---|--:|--:|
| Zen 5 and c374c22e, on 24 machines at 200 MB/s each | 2.3 | 3.0 |
| Zen 4 and 66201617, on 200 at 100 MB/s each | 4.3 | 5.3 |

Zen 4 takes two cycles for a vector of 512 bits. Busy sibling threads and memory may explain the rest, but a virtual machine cannot count those.
On Zen 5, 0.35 of the 3.0 was the spin with which an idle node times its cores. It now runs only on nodes that get no frames.

## Submitting

It took 24 to 32 s with c374c22e and on the fifth set, and 9 to 11 s with the new build on the sixth, whose nodes touch their memory with all cores. The tables were not the cause. A node spent 13 to 17 s of processor time touching its memory for the first time, and the first plan waited for the slowest.

## Wrong guesses

- That the 5.0 meant machines with only AVX2.
- That sources do better on fewer, calmer machines. Some of those become weak too, and then have four antennas.
- That two cores suffice for a reader.
- A test of raw TCP and a trial must not share a name. The first run's sources took the test's start for theirs, and began 40 s late.
