# What a block costs: copies, packets and waits for a core

**Copies are nearly gone, and the aims are still missed.** A narrow source costs 0.64 to 0.71 of what it did at c374c22e, where the aim was a half. A node's loop and writer cost 0.63 to 0.74, where the aim was 0.4.
On the 200 machines the larger cost is their tunnel's, which follows bytes and not packets.

Costs are core-seconds for a GB of input. "Xeon" is an Emerald Rapids that was full of other work. "Zen 3" is a virtual machine of 32 threads with AVX2 only, which ran nothing else of ours.
Processes ran in the network namespaces of [the lab](../bench/lab), with faster links, encrypted, with sources of three antennas and one beam. A packet counter was added to its wire.

## The problem

At 20 GB/s, one of 200 machines spent 0.17 cores in the node's loop, 0.17 in the source and 0.7 in its tunnel and kernel. `memmove` was a fifth of the first two, and we took the last to follow packets.

## Each change by itself

| change | measured on the Xeon | before | after |
|---|---|---|---|
| records without copies | three nodes' loops, with 96 sources and no homes | 1.60, 2.34 | 1.39, 1.95 |
| | one source at 200 MB/s | 1.52, 1.48 | 1.42, 1.34 |
| fetching four lines of each page that the next record will fill | decrypting into cold memory and summing, in a bare loop | 0.144 | 0.119 |
| copying out of the arena past the caches | that copy and its sum, in a bare loop with a writer on another core | 0.169 | 0.088 |
| a lull stands in for an answer | bare acknowledgements from the nodes for each block, with no homes, in one run | 11.4 | 7.3 |

In the second pair of the first row, both builds were short of processor time and behind.

**Records.** rustls copies each record twice in each direction, even through its unbuffered interface. It now shakes hands, derives every key, and hands those over through its interface for kernels.
[Our part](../crates/net/src/tls/cipher.rs) is the nonce, the header and the count of records for each key. aws-lc then encrypts from the body into the socket's buffer, and decrypts from there into the block.
The bytes on the wire are TLS 1.3 as before, and a test talks to rustls itself, across key updates. We had [twice](source-cost.md) [declined](event-loop.md) this, as cryptography of our own.
`ring` works only in place, so a processor without AVX-512 keeps one copy each way.

**The arena.** The node must sum the very bytes that it keeps. So each vector is loaded once, and stored both past the caches and into a small piece that is summed.
Copying to that piece first and streaming from it took 0.122. For decrypting, such a piece lost to the direct way, at 0.132.

**Acknowledgements.** Linux stops delaying them once a message has had no answer for 40 ms, and then acknowledges every packet of the next block. We told it otherwise only with our next answer.
But a head that travels alone, or `Acknowledged`, gets none. So 100 ms of silence now does the same.

## Together

These took turns on the Zen 3, and every output was checked. The first table has only the changes above. Its host was short of cores.

| | 185a0c16 | a9f9554b |
|---|---|---|
| one source at 200 MB/s, to 64 nodes | 2.52, 2.13, 2.08 | 2.04, 2.00, 1.97 |
| the loops of four nodes that are the homes of 171 sources | 2.22, 2.05, 1.89 | 1.83, 1.85, 1.81 |
| their packets for each block | 11.5, 13.2, 12.6 | 10.8, 10.6, 10.3 |

| | c374c22e | d6964963 | aim |
|---|---|---|---|
| one source at 234 MB/s, to 16 nodes, with the making of samples | 2.32, 2.32, 2.37 | 1.62, 1.65, 1.53 | half |
| its packets for each block | 16.1, 15.9, 15.8 | 10.7, 10.4, 11.1 | |
| loops and writers of two nodes on disk, with 171 sources and no homes | 2.58, 2.69, 2.79 | 1.90, 1.88, 1.77 | 0.8, from 2.0 on Zen 5 |
| two nodes of eight cores, in memory, GB/s | 1.26, 1.36, 1.26 | 2.94, 3.19, 3.31 | twice, and 4 |
| one `feed` of 8 GiB, GB/s | 1.37, 1.40, 1.51 | 2.78, 2.91, 2.98 | 5 |
| one Python source, GB/s | 1.51, 1.65, 1.65 | 2.75, 2.99, 2.95 | 5 |

The last three rows are no better than [before](source-threads.md) [these changes](link-threads.md), on other hosts of that kind.

## What stands in the way

Shares of a profile at a9f9554b, on the Zen 3, in percent.

| | a source | the loop of a worker that is also a home |
|---|--:|--:|
| the kernel: copies and fresh pages | 7 | 9 |
| the rest of it, with wake-ups | 21 | 23 |
| the cipher | 11 | 17 |
| checksums | 12 | 10 |
| packing, or checking what is packed | 14 | under 3 |
| making samples | 9 | |
| copies: the arena, and `ring`'s | 9 | 15 |
| the state machine and its maps | 6 | 13 |
| tasks, links and allocation | 6 | 10 |

So half of either is passes over the bytes, and a fifth is the kernel's work for calls and wake-ups. **Without any state machine, runtime or allocator the aims would still be missed.**
A profile of the state machines in the model of 200 nodes showed no scan. On the real machines no function of the source or the loop took over 0.05 cores.

The filter bank was not touched. It is a fifth of computing on the Xeon, where it already runs [near the limit of its operations](beams-by-residues.md#what-is-left).

## On 200 machines

These are from six Zen 4 machines during one run at 26 GB/s: `perf`, and the counters of our own sockets.

- **A block takes 12 packets:** 6.5 with samples, 1.5 with answers, and 4 bare acknowledgements. A weak machine's takes 15. Between 0.3 and 2.4% of a source's bytes were sent again, mostly as needless probes.
- **Packets hardly matter.** The tunnel and the kernel took 1.06 cores for 138 MB/s on the wire. Under the probe, which has 8.5 packets for a block, they took 1.08 for 140.
- **A late source adds a tenth to every link.** While sources were on time, 0.98 to 1.03 bytes crossed for each byte of input. While one was 3 s late it was 1.09 to 1.15, and 0.93 would do.
  Nodes fetched single blocks from most of the homes, so spares were gathering frames. By those bytes it was one frame in twenty, and a spare finished one in 200. In a later run, 890 of 1,277 takeovers came with no bid from the worker, as when a reader has turned away from it. We did not find why readers do.
- **The loop and the source wait for a core two thirds as long as they run.** A task takes all four cores, at a niceness of 5.

## Tried or worked out, and not kept

| option | outcome |
|---|---|
| A spare gathers only once the frame is stored. | In the model of 72 machines with pauses and a source that is 4 s late, fetched bytes fell from 0.023 to 0.016 of the input. But with sources on time, p99 rose from 1.3 to 2.1 s. One seed. |
| A spare gathers an unstored frame only if the worker ignores its ping for 100 ms. | 0.024, and 1.5 s. The model does not show the real machines' tenth. |
| Workers in `SCHED_IDLE` (the commit "Let a node on a dedicated machine compute only in idle time"). | In a probe on four cores, five threads passed work along beside four that spun. They waited for 0.7 cores at a niceness of 5, and for 0.01 so. The p99 of a round fell from 15 to 2.9 ms, and the spinners lost 5%. But any busy process beside a node would starve it, also while it holds a lock. On real machines it was not shown to win: see below. |
| Workers with slices of 6 to 100 ms. | No gain in that probe. |
| Reading a block only once all of it has come, with no low-water mark. | A script's acknowledgements fell from 2.9 to 1.6 a block on a slow link, and from 1.7 to 1.5 on a fast one. With a small MTU it would stall the sender. |
| Finding misfits in the loop that packs (the commit "Find misfits while packing a Rice group, and gather its tails afterwards"). | 0.19 to 0.24, against 0.18 to 0.21, in one pair of runs. The stall that we blamed on misfits moved to the prefetches. |
| Lending pages to the socket with `splice`. | Not built. Clearing the socket's fresh pages is a tenth of a source on the Xeon. But between containers the receiver may read a page after acknowledging it, so each would be held, and go cold, until the receipt. |
| Keeping a member's block in the arena until it is synced. | Not built. It saves the home about 0.04 now, and every later use of the block would need the disk. |

`SCHED_IDLE` was also tried on 200 Zen 4 machines, with `chrt` on the workers of 281ca29c. Each figure is from one run.

| | niceness 5 | `SCHED_IDLE` |
|---|--:|--:|
| 26 GB/s: p99 delay, s | 8.5 | 3.7 |
| the median frame's last block, s | 0.92 | 0.66 |
| the loop's and the source's waits, in cores | 0.22, 0.19 | 0.13, 0.11 |
| 21 GB/s: p99 delay, s | 2.1 | 4.5 |

The first run also had a weak reader. The waits fell, but single late slices decide a run of 30 s, so it would take several pairs to tell.

## Every aim, and how it ended

Release builds of c374c22e and fa54d313 took turns three times on the Zen 3. Every output of the runs in this table matched.
The host was not quiet: the machine's cores waited for it for 64, 0 and 1 core-seconds in the old build's turns, and for 124, 4 and **692** in the new one's, which were 3.5 times as long. So the second pair is the fairest, and the third says little.

| aim | c374c22e | fa54d313 | ended |
|---|---|---|---|
| Find why computing takes 5.0 on 200 machines, and 1.9 on a Zen 5. | | | **Found:** mostly the processor. See [the profile](#computing-on-zen-4). |
| With 171 encrypted sources, a node beyond its kernels costs 0.4 of what it did (0.8 for 2.0). Loops and writers of two nodes: | 2.96, 2.44, 2.31 | 2.12, 1.77, 2.86 | **Missed,** at 0.73 in the fair pair. [Passes over the bytes and the kernel](#what-stands-in-the-way) are in the way. |
| A source of three antennas costs half. One at 234 MB/s, with the making of samples: | 2.47, 1.97, 2.06 | 1.78, 1.47, 2.03 | **Missed,** at 0.74, for the same reason. |
| The same for 171 sources at 2.7 MB/s each: | 6.95, 5.11, 5.04 | 5.72, 4.94, 7.80 | **Missed,** with next to no gain. Such slow sources were not profiled. |
| The making of samples is counted apart, and is cheap. | 0.90, 0.78, 0.77 | 0.25, 0.22, 0.46 | **Holds.** |
| Whole frames at once, no scans at each tick, and no allocation. | | | **Not built.** The state machine, tasks and allocation are 12% of a source and 23% of a loop, so they could not reach the aims. |
| Without AVX-512 the cipher is twice as fast. What encryption adds to sending: | 0.31, 0.34, 0.51 | 0.22, 0.16, 0.29 | **Holds in the fair pair,** and is 1.4 and 1.8 times in the others. |
| and to receiving: | 0.26, 0.35, 0.49 | 0.21, 0.16, 0.43 | The same, with 1.2 and 1.1 times. |
| Twelve one-core nodes win back what d8f0b98b delivered flat out, which was 1,067, 1,544 and 1,523 MB/s here. | 1,295, 1,637, 1,483 | 1,148, 1,342, 866 | **Missed, and worse than c374c22e.** See [below](#flat-out-on-twelve-nodes). |
| Links, checksums and writes leave the state machine's thread, and a small node does not pay. | | | **[Built](link-threads.md),** for nodes of over four cores. |
| Two nodes of eight cores deliver twice as much, in MB/s. | 1,409, 1,678, 1,570 | 2,778, 3,436, 2,161 | **Holds in the fair pair,** at 2.05, with 1.97 and 1.38 in the others. No processor with AVX-512 was timed. |
| They deliver 4 GB/s with AVX2. | | the same | **Missed.** At 3.9 core-seconds a GB, their 16 cores allow 4.1 at most. |
| A node of 16 cores carries 0.9 of what 16 nodes of one do. Two of 16 over 32 of one: | | 1.15, 1.11, 1.07 | **Holds.** The sources shared the same 32 cores. |
| A node uses several drives, with several writes in flight. | | | **[Built](several-drives.md),** with one write in flight on each. No machine with two drives was at hand, so it was not timed. |
| The filter bank falls from 0.55 to 0.2. | | | **Missed, and not changed.** See [the profile](#computing-on-zen-4). |
| Every feature is timed again, and the widest gap is mended. | | | **[Timed](../docs/performance.md#each-feature-and-interface).** The gap is [only narrowed](#the-widest-gap-among-the-features). |
| Twice Flink's rate. | | 1.41 | **Missed.** [The shared kernels](flink.md#results-with-fa54d313) are in the way. |

The second and third rows ran in the lab's namespaces with faster links and one beam, as [above](#together). The other commands are in [the manual](../docs/performance.md#one-machine).
The kernels alone took 5.35, 5.32 and 5.62 at c374c22e, and 4.65, 4.60 and 4.82 now, as the best round of each turn. Five GB/s from one `feed` or gateway is a matter for [its own page](a-faster-gateway.md).

### Computing on Zen 4

These are shares of the threads that compute, in percent, from `perf` on the four busy machines among the six [above](#on-200-machines). The vector kernels share one symbol's name, so the largest was taken for the plain product.

| part | share |
|---|--:|
| two plain products of the beamformer | 30 to 32 |
| the third product, by tables | 18 to 20 |
| making its tables | 3 to 4 |
| the filter bank, transposing, gathering and detecting | 22 to 26 |
| unpacking | 2 to 3 |
| the kernel: interrupts, the tunnel's work that they bring, and an idle pool that times its core | 8 to 13 |
| page faults | none listed |
| other functions, and those too small to be listed | 9 to 11 |

**Half is the beamformer's multiplications.** Zen 4 takes two cycles for what Zen 5's units for 512 bits do in one. The third product takes 1.2 to 1.3 times as long as each plain one, and has 1.25 times their multiplications, so neither has slack that the other lacks.
Copies, page faults and the unpacking of narrow slices are not the cause.

**The filter bank cannot reach 0.2 there with the same bits.** Its arithmetic is 1.5 vector operations a byte. At one a cycle and 3.3 GHz that is 0.45 core-seconds a GB, before any shuffle or load, and its whole row above is about 1.2.
So even half of that row would be a twentieth of what a machine spends. No Zen 4 was at hand to tune on, and on the Xeon it [already runs near the limit of its operations](beams-by-residues.md#what-is-left).

### Flat out on twelve nodes

c374c22e delivered 1.21, 1.06 and 0.97 times what d8f0b98b did, so the loss of 9% did not show again. But fa54d313 delivered 0.82 of c374c22e in the fair pair, although its kernels are faster. Its nodes used 9.6 cores of their 12, against 11.3.

**The cause is not found.** We blamed the tuner, which now [tries a plan](tuner-trials.md) when a backlog does not shrink, as it never does flat out. So two builds took turns on another Zen 3, whose host was busy during those of fa54d313.

| | fa54d313 | 71b88905 |
|---|---|---|
| `main-sky.toml` on disk for 14 s, MB/s; the later build with `--no-tuner` | 1,201, 785, 1,235 | 1,060, 1,362, 1,315 |
| its switches | none | none |
| its cores in use, of 12 | 9.0, 6.8, 8.3 | 8.2, 8.9, 9.6 |
| `bench/flink/rate.toml` in memory for 35 s, MB/s | 1,054, 1,211, 1,228 | 1,607, 1,641, 1,547 |
| its cores in use | 10.0, 11.3, 11.1 | 11.8, 11.7, 11.2 |
| its switches | 2, 1, 1 | 1, 2, 3 |
| the worst stall of a switch, s | 0.84, 0.73, 0.63 | 0.56, under 0.5, 0.61 |

That guess was wrong: the short runs make no switch, and their nodes are as idle with the tuner off. The longer runs in memory keep their cores busy, so look next at the path to the disk, and at the first seconds of a run.

Those longer runs show another loss. In each, the tuner tried spans of a quarter of a frame on a forecast of +0%, and in three it went back. Five of the six broke the promise on stalls by that, although runs with no switch had gaps of 0.47 to 1.5 s too.
No other promise was broken, and every output of all twelve runs matched. That is [E390](bugs/E390-a-trial-flat-out.md), and the idle nodes are [F391](bugs/F391-idle-nodes-flat-out.md).

### The widest gap among the features

The row with a burst search took 2.4 core-seconds a GB on a Zen 5 when it had the old stages, and 39 on the Zen 3 with `bursts`. A profile on the Xeon gave 23% to `memmove`, 21% to the tree's additions, 13% to transposing residuals and 12% to a loop whose bounds checks kept it out of vectors.

| change | part | before | after |
|---|---|--:|--:|
| The tree writes each row once, its leaves are not copied, and that loop goes in vectors. | seconds for 32 windows of noise | 2.26, 2.77, 2.87 | 1.70, 2.46, 1.72 |
| Residuals are transposed 64 spectra at a time, not 16. | samples of `perf` in that function | 2,218, 2,346 | 1,030, 884 |
| Both. | seconds for 32 windows of noise | 2.26, 2.77, 2.87, 2.40 | 1.80, 2.11, 2.05, 1.99 |
| | with bursts, steps and ripples | 5.49, 6.57 | 3.96, 4.73 |

Those are builds for development on the crowded Xeon. The outputs were the same bytes in every run, at seven shapes. The tree is now 30% of the stage, and its upper planes still pass through memory.
Keeping only their latest row would spare that, but a `lag` that does not rise could then need a whole plane for every 32 channels, so it was dropped untimed.

## Wrong guesses

- That packets were most of the tunnel's cost. Bytes are, so heads and needless gathering count for more than acknowledgements do.
- That the tuner's trials lowered the rate of a short run flat out. It makes none so soon.
- That a batch of the store would be scattered over many writes. It takes about two, and two for the journal.
