# Past runs

This is the log of every measured run up to bccd3e95, the worse ones included. [The manual](../docs/performance.md) has only the newest figure of each kind.

Every figure is from `retune bench`, with the standard chain, two synced copies and every output checked.
[benchmarks.md](../docs/benchmarks.md) defines the terms. Speeds differ by a factor of three between processors, so each figure names its machine.
Unless a section says otherwise, its figures are from before [the fixes, whose cost was timed apart](cost-of-fixes.md).

| name | machine |
|---|---|
| Xeon | a virtual machine with 32 Emerald Rapids cores (AVX-512 VNNI), and one disk |
| EPYC | a virtual machine with 32 cores that have AVX2 only, and one disk |
| many machines | virtual machines of 4 EPYC cores with VNNI, or of one. Their traffic goes through a tunnel that uses those cores, and their speeds differ by a factor of two |

## Against the targets

Measured on the EPYC with data folders in memory, in several sittings. Nothing else ran in the virtual machine, but its host had other tenants. Every run is listed, with the worst in bold
where there are several, and every output matched. **These are one or two seeds where three were wanted,** and a search resolves only 5%.

| sitting | commit | seed | time that the cores waited for the host | flat out | undisturbed, sustained (`base`) |
|---|---|---|---|--:|--:|
| A | 458e9f6 | 9101 | 1 to 20% of one core | 1,594 MB/s | 1,419 MB/s |
| B | a9e02b6 | 9102 | 25 to 93% of one core: a noisy host | 1,040 MB/s | 983 MB/s |
| C | a9e02b6 | 9103 | under 4% of one core | 1,602 MB/s | not searched, and taken as 0.9 of flat out |
| D | fbb7b77 | 9201 to 9206 | under 7% of one core, and 19% during `sky` | 1,636 MB/s | 1,546 MB/s |
| E | 3a9d0bd | 9207, 9208 | 1% of one core | not run | taken from D |
| F | c4ca106 | 9301 to 9304 | 13 to 28% of one core: a noisy host | 1,829 MB/s | not searched, and taken as 0.95 of flat out, as in D |

The last column below gives the arguments of `bench/main-job.py --seed SEED`, which follow `base`. For `old`, build b53ab27 and name its binary with `--old`.

| case | target | measured | met? | command |
|---|---|---|---|---|
| `main.toml`, sustained under drift | 1.25 times b53ab27 | A: 1,193 against 974 MB/s, **1.22 times.** B: 749 against 599, 1.25 times. F, in turn at 1.25 times the old rate: both held 1,426 and 1,141 MB/s with one seed, both failed them with another, and both failed 5% more with a third | not shown: at the target within the resolution | `drift old` |
| repeated work there | 3% | A: 0.6%. B: **1.8%.** F: 1.1 to 1.5%. b53ab27 had 4.5 to 7.1% | yes | the same |
| core-seconds a GB on nodes there | 15% less | A: 6.77 against 8.22, 18% less. B: 7.61 against 8.79, **13% less** | in one of two | the same |
| core-seconds a GB in sources there | 1.0 | A: 1.29. B: **1.53** | no | the same |
| p99 delay at 0.75 of `base` | 1 s | F, at 1,303 MB/s: 1.88, **3.06** and 2.39 s, as the host grew slower. 1,358 MB/s had 1.13 s once it had recovered | no | `p99` |
| p99 delay at 0.6 of `base` | 0.7 s | F, at 1,042 MB/s: 0.87, 1.02 and **1.15 s.** Before the [late outputs were traced](late-outputs.md), A had 1.81 s at 851 MB/s | no | `p99` |
| `main-wide.toml` at 0.6 | median 0.15 s, p99 0.3 s | F, at 1,530 MB/s: medians of 0.20 s, and p99 of **0.48,** 0.45 and 0.45 s. C had 0.22 and 0.54 s at 1,037 MB/s | no | `wide` |
| `integrate` of 1,024 | 90% of the rate at 64, in the same memory, with p99 under 2 s | F: 1,298 MB/s held, which is 91% of the most that was held at 64, with p99 1.73 s and 1.50 GB a node (1.52 at 64) | yes, in one trial | `drift long` |
| `integrate` of 16,384 | the same | F: 1,298 MB/s **failed,** with 2.22 s as the worst of five outputs, minutes after 64 had failed 1,303. C held 87%, with 0.93 s and 1.51 GB | not shown | `drift long` |
| a node dies at 0.7 | half the due rate within 2 s, nothing refused | B: 107, 59, 107 and 117% in the next four seconds, and a longest stall of 0.67 s. Nothing refused | yes | `node-dies` |
| the leader dies at 0.7 | the same | B: 117, 137, 107 and 68%, and a longest stall of 0.52 s. Nothing refused | yes | `leader-dies` |
| clearing a backlog after a partition | 90% of `base` | 92% and **81%**, [on another machine](#catching-up). Nothing refused | in one of two | `catch-up` |
| a stage that pops hundreds of outputs | others as smooth as without | D, with it and without: longest stall 0.79 and 0.86 s, median delay 0.69 and 0.61 s, p99 1.47 and 1.17 s | for stalls; p99 was higher in this one pair | `p99 bandpass` |
| new weights every 10 s | all accepted, p99 up by under 250 ms | D: six of six accepted. p99 rose from 1.52 to 1.79 s, and the median from 0.80 to 1.22 s | no, by 20 ms | `sky weights` |
| the search chain under drift | within a tenth of the standard chain's ratio (D: 0.83) | D: 1,667 MB/s undisturbed. E: 1,260 MB/s held under drift, with p99 1.54 s, which is 0.76 | yes, in one trial; the limit is not known | `search` |
| `main-sky.toml`, sustained | | D: 1,371 MB/s undisturbed, at 7.13 core-seconds a GB. E: 1,125 MB/s held under drift, with p99 1.41 s, which is 0.82 | one trial; the limit is not known | `sky` |
| `main.toml` under drift, three versions in turn | | D, seed 9206: `baseline` failed 642 MB/s (p99 3.16 s), b53ab27 held 1,026 (1.32 s), and fbb7b77 failed 1,283 (2.49 s), which it had held with seed 9201. Core-seconds a GB: 8.56, 7.13, 6.79 | | `retune bench --rate` |
| against [Apache Flink](flink.md), flat out | faster | D: 109, 137 and 128 MB/s a core, against 55, 102 and 88 | yes | `bench/flink/run.sh` |

In sitting C the rates were fixed by hand from the flat-out runs, where the script would search first. In sitting D the searches of `sky` and `search` under drift were
stopped for lack of time, after 6 and 2 minutes and with no report, so E tried one rate of each. A source took 1.21 to 1.39 core-seconds a GB in D and E.
Up to and including D, nodes took every consumer's request for replay, so the dealer saw no queues at their processors. c578cca fixed that. No processor with AVX-512 was timed.
In sitting F every rate was fixed from the first flat-out run. The host then slowed down: a GB cost 6.5 core-seconds at first, 7.2 to 8.1 in most later trials of `main.toml`, and 6.6 in the last.
So its later trials ran at a larger share of what the machine could do than their labels say, by up to a fifth.
On this processor a frame costs about 0.45 core-seconds, storing included, which is 1.5 s of a core at 0.3 speed. That leaves the delay targets little room.

### In short

The manual gave these figures from the sittings above. They predate home copies, and have not been repeated.

| case | result | case of `bench/main-job.py` |
|---|---|---|
| `main.toml`, sustained | 1.55 GB/s | `base` |
| the same under drift | 1.43 GB/s with one seed; another seed failed that rate | `drift` |
| `main-sky.toml`, sustained | 1.37 GB/s, at 7.1 core-seconds a GB | `sky` |
| the same under drift | 1.12 GB/s, with a p99 delay of 1.41 s | `sky` |
| the search chain, which has state | 1.67 GB/s, and 1.26 GB/s under drift | `search` |
| p99 delay under drift, at 60% load | 0.87 to 1.15 s | `p99` |
| p99 delay under drift, at 75% load | 1.88 to 3.06 s | `p99` |
| p99 delay on 6 nodes of 4 cores, at 60% load | 0.45 to 0.48 s | `wide` |
| a node dies at 70% load | output stalls for 0.67 s, and nothing is refused | `node-dies` |
| the leading controller dies at 70% load | output stalls for 0.52 s, and nothing is refused | `leader-dies` |
| new weights every 10 s | p99 delay rises from 1.52 to 1.79 s | `weights` |

### Catching up

Half the nodes and two sources are cut off for 10 s at half load. The figure is the input that was processed from the heal until delay was back under 1 s, as a share of `base`.
These runs had 18 cores of a Zen 5 machine whose other cores were busy, with `RETUNE_KERNELS=avx2`. `base` was taken as 0.9 of flat out, which may flatter the shares by a twentieth.

| commit | seed | share of `base` | seconds until delay was under 1 s | repeated work |
|---|--:|--:|--:|--:|
| fbb7b77 | 77, twice | 75%, 83% | 17, 15 | 3.6%, 3.4% |
| 3a9d0bd, with [unpaced links](source-cost.md#a-second-profile) | 81, 82 | 92%, 81% | 12, 16 | 3.2%, 9.4% |

Output trickles for the first 2 to 4 s, and the nodes that were cut off then stand idle for about 5 s. [The journal](dealing.md#catching-up) says why.

## The main job

**The figures in the rest of this section are from before frames were dealt late and bytes made cheaper.** They stay as the only ones on disk and on the Xeon.

[scenarios/main.toml](../scenarios/main.toml): 12 nodes of one core, a third of them drifting down to 0.3 speed, and pauses on all.
Rates for each core count 13 cores.

    retune bench scenarios/main.toml [--in-memory] [--undisturbed] [--no-packing]

**The load test's input packs to 77%,** which spares links and disks. Gaussian noise of the same level packs to 81%, and loud input not at all:
see [packing.md](packing.md).

### Against the baseline

Whole searches on the quiet EPYC, on disk, drifting, in turn, with seeds 8300 to 8302. Processors are the limit there.

| | sustained | for each core | p99 delay | core-s a GB |
|---|---|---|---|---|
| [`baseline`](baseline.md) | **none,** three times, down to 18 to 29 MB/s | | | 9.1 to 9.5, at 800 MB/s |
| 0456e29 | **1.35, 0.98 and 0.82 GB/s** | 104, 75, 63 MB/s | 1.57, 1.14, 1.25 s | 6.7, 6.6, 7.0 |

The two lower results are not for lack of capacity. In each the search's first trial, of 15 s, had a p99 delay of over 2 s, and a search gives no rate a second chance.
Under drift a single late frame is enough for that: [drift.md](drift.md#what-is-left) follows one. That machine's speed also varies by the hour.
At a fixed 1.15 GB/s, 8e87d3a and 9988523 in turn had p99 delays of 3.12, 2.53, 1.42 s and 3.33, 2.04, 1.43 s, as a GB's cost went from 8.3 to 6.9 core-seconds. So the work on switches between them changed nothing here.

### On the Xeon

Every search is listed. Other work ran on the machine's remaining cores during all of them.

| | data folders | sustained | for each core | p99 delay | core-s a GB | network bytes a byte | what failed above it |
|---|---|--:|--:|--:|--:|--:|---|
| drifting | on disk | **1.61 GB/s** | 124 MB/s | 0.84 s | 2.97 | 1.59 | 1.69: input was refused |
| the same seed, just after, with `--no-packing` | on disk | 1.37 GB/s | 106 MB/s | 0.98 s | 2.89 | 2.05 | 1.44: input was refused |
| drifting, beside builds | on disk | 1.32 GB/s | 101 MB/s | 1.41 s | 3.35 | 1.60 | 1.38: p99 delay of 2.35 s |
| drifting | in memory | **2.21 GB/s** | 170 MB/s | 1.71 s | 3.83 | 1.63 | 2.56 and 2.82: p99 of 2.17 and 2.03 s. 2.96: delay grew |
| drifting, at 9988523, beside other benchmarks | in memory | 2.14 GB/s | 164 MB/s | 1.37 s | 3.68 | 1.61 | 2.21 and 2.38: p99 of 2.35 and 2.06 s |
| drifting, with a load of 170, and [sources on one thread](packing.md#what-it-costs) | in memory | 1.88 GB/s | 145 MB/s | 1.26 s | 3.72 | 1.60 | 2.18: input was refused |
| undisturbed | in memory | **3.34 GB/s** | 257 MB/s | 1.26 s | 3.50 | 1.60 | 3.51: delay grew |
| undisturbed, 3 nodes, beside the tests | in memory | 0.72 GB/s | 180 MB/s | 1.47 s | 4.06 | 1.62 | 0.79: p99 of 2.44 s |
| *before packing:* drifting | on disk | 1.13 GB/s | 87 MB/s | 1.50 s | 3.44 | 2.04 | 1.16: input was refused |
| drifting | in memory | 2.36 GB/s | 182 MB/s | 1.50 s | 3.68 | 2.09 | 2.42: p99 of 2.07 s |
| undisturbed | in memory | 3.37 GB/s | 259 MB/s | 0.91 s | 3.49 | 2.06 | 3.53: fell behind |

- **On disk the one shared disk is the limit.** It takes 2.2 to 2.8 GB/s from twelve writers, depending on the hour. So only the first two rows show what packing gains: 17%, in one pair of searches.
- **Folders in memory would not survive a power cut.** They show what the processors allow, and there packing has gained nothing that we can measure.
- **The rate for each core does not fall from 3 nodes to 12.** For each node it was 240 and 278 MB/s.
- At 80% of the undisturbed rate (2.67 GB/s), p99 delay was 0.54 s. An idle node [uses 0.16% of a core](node-and-local-cluster.md).

### Against the floor

`bench/floor.sh` times our kernels alone, and a bare loop that receives and syncs two unpacked copies. On the Xeon that comes to 2.93 core-seconds a GB on disk
(2.86 to 3.20) and 3.60 in memory (3.49 to 3.96). Nodes and controllers took 1.01 to 1.14 times the first, drifting, and 0.97 to 1.06 times the second. The floor was taken within
about an hour of those runs, not during them. Sources are not counted, and packing moves about 0.3 core-seconds a GB to them.

### Layouts and frames

`bench/trade-offs.sh`, on the Xeon, undisturbed and in memory, at 800 MB/s. One run of 10 s each.

| layout | frame | delay: p50, p99 | core-s a GB | network bytes a byte |
|---|--:|--:|--:|--:|
| **`dealt`** by time to the holders | **64 MiB** | 0.27, 0.34 s | **3.39** | **1.56** |
| `held-turn` | 64 MiB | 0.36, 0.45 s | 5.57 | 2.57 |
| `corner-turn`, by antenna and then by channel | 64 MiB | 0.26, 0.37 s | 5.98 | 3.33 |
| `dealt` | 16 MiB | 0.19, 0.26 s | 3.82 | 2.06 |
| `dealt` | 128 MiB | 0.46, 0.62 s | 4.05 | 1.63 |
| `corner-turn` | 16 MiB | 0.15, 0.30 s | 8.05 | 3.57 |

A frame of one output is the cheapest. Shorter ones are acknowledged sooner, but an output must then be fetched from several holders.

## Many machines

The present design has run on up to 66 nodes, with 256 sources on other machines, Gaussian noise, encryption, and a fifth of the nodes drifting.
Sixteen held 200 MB/s of input each with a p99 delay of 1.06 s. Sixty-six took 13.2 GB/s with nothing refused, but p99 was 2.37 s: that is 93% of what raw TCP carried on their links.
These were short trials, and only the first had its outputs checked. [The journal](many-sources.md) has them all. **The sections below are from before frames were dealt late.**

### 200 machines of 4 cores

The whole array: 512 antennas from 186 or 187 sources on the nodes' own machines, eight consumers of 32 beams each, and 195 nodes with their data
on disk. Three machines ran etcd and the controllers, and two slow ones had their nodes stopped. Links were **not encrypted**, and input was packed to about three quarters.
Raw TCP among the machines carried 70.4 GB/s, so two unpacked copies allow 35.2. One trial each, of 6e93d51 with the changes from 8ccdcc8 to 5c0f03a.

| offered | for | | delay: p50, p99 | refused | longest stall |
|---|--:|---|---|--:|--:|
| **22 GB/s** | 60 s | **sustained:** 63% of that limit | 0.91, 1.40 s | 0 | 0.96 s |
| 24.7 GB/s, which is 70% | 180 s | not held, though all of it came out | 1.23, 14.0 s | 0.15% | 4.0 s |
| the same | 60 s | not held | 1.60, 5.0 s | 0.13% | 2.6 s |
| 15.5 GB/s, with 40 nodes at 0.4 speed for 30 s and then one killed | 60 s | sustained | 0.82, 1.20 s | 0 | 0.51 s |

![The worst delay in each second of those four trials](two-hundred-machines-by-shares.svg)

**That misses both the array's 40 GB/s and our bar of 70% for three minutes.** Every frame waits for every source, and among so many machines one is usually
having a bad minute. The median machine was half idle. [The journal](real-machines.md) has the profile, and two short trials before these.

- All 1.26 million outputs, these and the next item's, matched.
- A switch from `dealt` to `fetched`, with 13.4 GB of input or more on every node (2.7 TB, or about 2 TB as packed), stalled for 362 ms and refused nothing. While it
  cleared the backlog the new plan left gaps of up to 1.6 s. Peak memory was 7.9 of the 10 GB allowed.
- The kill stalled output for 416 ms, and all blocks had two copies again after 2 s.
- The 256 MiB of weights were on every node 6 s after the submission began.
- At 22 GB/s nodes and controllers took 3.5 core-seconds a GB, and clients 1.4 more. The leader used 0.15 of a core, and 1.57 bytes crossed the network for each byte of input.

```
all machine.sh trial held 40 telescope.toml --rate 22GB/s --seed 104 --hold 60
```

[bench/machines](../bench/machines) explains that. We gave the 140 machines that sent fastest a source of three antennas, and the next 46 one of two.

### 600 machines of one core

**1,000 machines have not been run:** they started too slowly. Of these 600, 527 were nodes, 64 sources, 2 consumers, and the rest
etcd, controllers and the benchmark's conductor. The small shape (64 antennas, 256 channels, 32 beams) at 2 GB/s, packed, **not encrypted**, with c386fc3. Switches went between `dealt`,
`fetched` and `held-turn`. One trial each, in this order, and all 317,094 outputs matched.

| trial | the rate | p99 delay | longest stall in a switch | before the first switch |
|---|---|--:|--:|--:|
| ten switches | not held: one source fell 2.3 s behind | 2.35 s | **277 ms** | 216 ms |
| 16 switches, with a node's power cut inside one, and another node cut off for 12 s or more | not held: sources fell up to 6 s behind | 5.9 s | 424 ms; 255 at the power cut | 39 ms |
| ten switches, with frames four times as long (`-D integrate=256`) | nothing refused | 0.58 s | **645 ms, which breaks promise 3;** the other nine at most 260 | 550 ms |

The leader used 0.07 to 0.10 of a core. From a request to the new plan's first output took 1.2 to 1.5 s. The limit was the sources' machines, which were full with
1,900 blocks of 32 KiB a second each. [The journal](hundreds-of-nodes.md#on-600-machines) has more, and the runs of 200 and 1,000 processes on one machine.

```
all machine.sh trial ten 45 thousand.toml --nodes 527 --rate 2GB/s --seed 201
```

### 16 machines of 4 cores

Unpacked, 2.9 GB/s was sustained with a p99 delay of 1.2 s, which is 55% of what raw TCP among them allows for two copies. Three other sets gave 1.8 GB/s,
2.8 GB/s in a short trial (71%), and a failure at 3.0 GB/s. Holders that forward the second copy [did worse](forwarding.md) than sources that send both.

## Switches

**These runs are from before [the fixes of group E](bugs/README.md), and have not been repeated.** A switch now takes about twice as long, since the new plan has a trial.

On 18 cores of a virtual Zen 5 EPYC (AVX-512), whose other 14 were overloaded with builds. Data folders were in memory, and each row is one run of a scenario under
`scenarios/switches`. A load of 70% is taken from the corner turn's flat-out rate, which is a little above what it sustains. Every output was compared with a run in one process,
but the slower comparison with the plain reference was mostly cut short. `bench/switches.sh` runs all the cases.

The figures are the median and the worst: stall and slip in ms, and the least rate. Those in bold miss a [limit](../docs/guarantees.md).

| case | MB/s | switches | stall | slip | least rate | the worst with no switch |
|---|--:|--:|--:|--:|--:|---|
| standard chain, a switch every 2 s | 1,260 | 100 | 80, 148 | 91, 263 | 85%, 64% | 320, 788, 43% |
| the same with `RETUNE_KERNELS=avx2` | 900 | 30 | 215, **606** | 164, **663** | 75%, **30%** | 261, 226, 75% |
| `twenty-search` | 1,260 | 20 | 107, 193 | 137, 262 | 85%, 64% | 58, 69, 91% |
| `with-updates` | 1,260 | 10 | 104, 161 | 164, 258 | 85%, 80% | 53, 51, 91% |
| `slow-shard` | 900 | 8 | 496, **543** | 438, **509** | 52%, **45%** | no such stretch |
| the same, on a later commit | 900 | 8 | **531**, **553** | 456, **544** | **45%**, **37%** | no such stretch |
| `large-state` | 190 | 20 | 219, 315 | 148, 275 | 62%, **35%** | 183, 168, 79% |
| `large-state-layouts` | 100 | 20 | 260, **654** | 234, 369 | 67%, **17%** | 209, 200, 67% |
| `large-state-layouts`, near the limit of `unfused` | 130 | 23 | **578**, **40,766** | 359, **1,424** | **26%**, **0%** | no such stretch |
| `backlog`, of 22 to 23 GB, each byte on two of 4 nodes | 1,200 | 10 | 271, 309 |  | 75%, 68% | 255, -, 56% |
| `backlog`, at too low a rate to build one | 600 | 10 | 55, 164 | 31, 199 | 93%, 75% | 112, 67, 43% |
| `trailing` | 100 | 10 | 102, 129 | 65, 123 | 92%, 84% | 160, 149, 84% |
| the same | 300 | 10 | 56, 180 | 66, 166 | 95%, 78% | 337, 753, 39% |
| `trailing-minute` | 80 | 10 | 112, 146 | 64, 94 | 94%, 84% | 283, 281, 73% |
| `long-frames` | 1,500 | 10 | 187, 332 | **678**, **1,248** | **44%**, **22%** | 83, 54, 87% |
| `too-slow` | 2,250 | 8 | 171, 222 | 896, 1,426 | 54%, 45% | 103, 74, 92% |
| `overloaded` | 1,000 | 12 | 363, 482 |  | 51%, 32% | 564, 567, 17% |
| `bandpass`, with disks of 6 GB in place of the scenario's 4, on which it stalled for **989** | 816 | 6 | 288, 288 | 145, 290 | 66%, 66% | no such stretch |
| `correlator` | 577 | 6 | 37, 49 | 48, 82 | 96%, 95% | 15, 19, 99% |
| `echo` | 148 | 6 | 23, 29 | 16, 21 | 99%, 97% | 35, 29, 97% |
| `fm` | 118 | 6 | 11, 14 | 8, 11 | 99%, 99% | 20, 16, 99% |
| `kestrel` | 906 | 6 | 49, 94 | 88, 96 | 89%, 89% | 61, 72, 89% |
| `kurtosis` | 336 | 6 | 38, 52 | 40, 71 | 80%, 80% | 42, 54, 80% |
| `live` | 940 | 6 | 204, 218 | 202, 214 | 79%, 79% | 28, 27, 93% |
| `receiver` | 604 | 6 | 34, 65 | 49, 121 | 97%, 88% | 52, 64, 99% |
| `resample` | 52 | 6 | 9, 9 | 6, 7 | 99%, 99% | 8, 7, 99% |
| `reverb` | 146 | 6 | 34, 44 | 27, 36 | 97%, 96% | 20, 12, 99% |
| `search` | 828 | 6 | 72, 101 | 59, 97 | 89%, 89% | 71, 65, 89% |

- The rows come from several commits of one day, and none includes the last four cures that the simulator led to. 200 switches were wanted with each kind of kernel, and fewer were run.
- `too-slow` and `overloaded` are beyond a plan's limit, where only the stall is limited. The outputs of `too-slow` were not checked. In `overloaded`, three quarters of the input could be carried.
- The loads of `long-frames` and `large-state-layouts` were guessed, not searched for. Delay rose under `unfused` in the first, so that load was over 70%.
- Shipped programs ran at half their flat-out rate. `trailing-overloaded` has no switch; at 200 MB/s, far above its load, it had gaps of 0.8 s, and of **2.5 s** once the disks were full.
- In `slow-shard` one node runs at a fifth of its speed, and the same gaps come between switches. `backlog` ran with a burst of 30 s in place of 60, and a switch every 4 s.
- The stall of 654 ms in `large-state-layouts` is the step from `unfused` to `dealt`, as `peaks` saw it. It has not been traced further.

On twelve real machines of 4 cores, encrypted, **6 of 50 switches among named layouts stalled for over 500 ms,** and the worst for 650.
[The journal](many-sources.md#on-twelve-machines) has that run.

These runs came before one or more of [the cures](switch-stalls.md), and are the ones that led to them:

| case | MB/s | worst stall, ms |
|---|--:|---|
| `twenty`, 13 switches | 1,260 | 186 |
| `overloaded` | 520; 800; 1,000 | **1,318**; 482; **output stopped for good** |
| `large-state` | 190 | **1,646; 16,091** |
| `large-state-layouts` | 15; 15; 10 | 215, with 4 of 13 switches refused; **641**, with one refused; **19,234** |
| `trailing`; `trailing-minute` | 400; 80 | **1,893; 2,274**, both at the end of the stream |
| `trailing-overloaded`, with no switch | 200 | **5,658** |
| `echo`, `kurtosis`, `bandpass`, `reverb` | as above | **2,596; 1,282; 989;** 144, with a slip of 907 |
| `trailing`, with 3 switches, on the overloaded cores | 100 | **2,437**, and 3,571 with no switch near |

## One machine, features and parts, as the manual had them at c374c22e and after

These were replaced by [the runs of fa54d313](block-cost.md#every-aim-and-how-it-ended). "Zen 5" is a virtual machine with 32 cores that have AVX-512.

### One machine

The main job, [main.toml](../scenarios/main.toml), has 12 nodes of one core each. [main-sky.toml](../scenarios/main-sky.toml) is the same with Gaussian noise
and full-range weights, as a telescope has. Each figure is from three runs on the EPYC, with data folders on disk. This release's main job has not been timed on one machine with AVX-512.

**Under drift, `main.toml` sustained 1.2 GB/s in two runs of three.** The third refused nothing, but its p99 delay was over 2 s. No other rate was tried, and the other trials below are too short to count as sustained.

| case | median | range | options of `retune bench` |
|---|---|---|---|
| `main.toml`, p99 delay under drift | 1.25 s | 1.23 to 2.21 s | `--rate 1200MB/s` |
| `main.toml`, flat out | 1.62 GB/s, at 7.2 core-seconds a GB | 1.42 to 1.80 GB/s | `--undisturbed --rate flat-out --warm-up 4 --hold 12` |
| `main-sky.toml`, flat out | 1.72 GB/s, at 7.0 core-seconds a GB | 1.71 to 1.73 GB/s | the same |
| `main-sky.toml`, p99 delay under drift | 1.30 s | 0.99 to 1.52 s | `--rate 1080MB/s --warm-up 4 --hold 25` |
| `main-narrow.toml`, encrypted | 9.6 core-seconds a GB | 8.7 to 11.1 | `--encrypted --undisturbed --rate 463MB/s --warm-up 12 --hold 10` |

Two figures are from an earlier build of the same design. With the options of the fourth row, `main-home.toml` sent 0.97 to 0.99 bytes between hosts for each byte of input.
With those of the last, `--least-rights` cost 15 to 22% more than `--encrypted`. [The journal](against-the-release.md) has every run, beside those of older versions.

#### Against Apache Flink

With the same kernels on the same 13 cores of the EPYC, **retune carries 1.3 times as much as Flink** at the best settings that we found for it. The goal of twice as much is not reached, since the shared kernels take most of the time.

| | retune | Flink 2.3.0 |
|---|--:|--:|
| flat out, MB/s a core | 140 (138 to 146) | 107 (96 to 112) |
| stall when a node is drained | 0.08 s (0.07 to 0.31) | 1.17 s (0.99 to 1.46) |
| stall when a node is killed | 0.25 s (0.05 to 0.34) | 0.99 s (0.90 to 1.25) |

These are the medians and ranges of three runs, with data folders in memory. retune stores its input twice, and Flink not at all. [The journal](flink.md) has the method.

```
bench/flink/run.sh --warm-up 15 --hold 20 --systems flink+slow-flush,retune --trials rate   # the rates
bench/flink/run.sh --warm-up 15 --hold 20                                                   # the stalls
```

### Each feature and interface

`python bench/features` prints this table in about ten minutes, and [its source](../bench/features/offline.py) has each row's shape. These figures are from the Zen 5 while its other cores were busy.

- **Small** is the processor seconds for about one frame, or for 1 MiB, start-up included.
- **Large** is the core-seconds for each further GB of input, or of output for `read`, over 0.1 to 1.1 GB. It gives the best and the worst of three rounds, and the ratio compares the best.
- `run` has one thread. The other rows count only the client, beside two nodes. Files are in memory, and sockets are on loopback.
- **Bare** is a loop that only moves the same bytes through the same kinds of socket and file.
- For `set`, both columns are the seconds of the command and one node, for 8 and 256 MiB of weights.

The figures are noisy. The standard chain took 3.22 in the first row, and 2.47 as the baseline of Python's `run`. So the ratios to the first row may be a quarter too low.

| interface | feature | small | large | baseline | ratio |
|---|---|--:|--:|---|--:|
| `run` | the standard chain | 0.46 | 3.22 to 4.72 |  |  |
| `run` | 2 antennas | 0.017 | 4.93 to 7.77 | the standard chain, 3.22 | 1.5 |
| `run` | 13 antennas | 0.026 | 2.79 to 3.33 | the standard chain, 3.22 | 0.9 |
| `run` | 37 antennas | 0.053 | 3.39 to 4.12 | the standard chain, 3.22 | 1.1 |
| `run` | `integrate` 4 | 0.5 | 2.46 to 3.11 | the standard chain, 3.22 | 0.8 |
| `run` | `integrate` 1 | 0.56 | 3.71 to 8.02 | the standard chain, 3.22 | 1.2 |
| `run` | Stokes parameters | 0.66 | 2.43 to 2.83 | the standard chain, 3.22 | 0.8 |
| `run` | tracked delays | 0.52 | 2.56 to 3.40 | the standard chain, 3.22 | 0.8 |
| `run` | 10-bit samples | 0.38 | 2.40 to 3.53 | the standard chain, 3.22 | 0.7 |
| `run` | spectra in F-engine heaps | 0.3 | 1.76 to 2.94 | the standard chain, 3.22 | 0.5 |
| `run` | the search chain | 0.48 | 2.40 to 2.89 | the standard chain, 3.22 | 0.7 |
| `run` | kurtosis, a written stage | 0.59 | 3.40 to 6.28 | the standard chain, 3.22 | 1.1 |
| `run` | one beam | 0.084 | 0.99 to 1.28 | the standard chain, 3.22 | 0.3 |
| `run` | one beam, 2 antennas | 0.0069 | 1.28 to 1.38 | one beam, 0.99 | 1.3 |
| `run` | 64 antennas, 32 beams | 0.022 | 1.17 to 1.38 | the standard chain, 3.22 | 0.4 |
| `run` | the same, 8 channels | 0.0069 | 0.86 to 1.06 | 64 antennas, 32 beams, 1.17 | 0.7 |
| `run` | the same, 32,768 channels | 0.71 | 2.71 to 4.12 | 64 antennas, 32 beams, 1.17 | 2.3 |
| `run` | the same, with a burst search | 0.15 | 2.37 to 2.71 | 64 antennas, 32 beams, 1.17 | 2.0 |
| `run` | voltage beams | 0.083 | 4.11 to 4.57 | 64 antennas, 32 beams, 1.17 | 3.5 |
| `run` | `correlate`, 64 antennas | 0.023 | 2.03 to 2.32 | 64 antennas, 32 beams, 1.17 | 1.7 |
| `run` | the same as a written stage | 0.16 | 18.86 to 20.46 | `correlate`, 64 antennas, 2.03 | 9.3 |
| `run` | an echo, with feedback | 0.012 | 1.03 to 1.34 |  |  |
| `run` | an FM receiver | 0.018 | 3.53 to 4.74 |  |  |
| Python's `run` | the standard chain | 0.41 | 1.86 to 2.15 | the command, 2.47 | 0.8 |
| Python's `run` | `integrate` 1 | 0.49 | 2.16 to 4.80 | the command, 2.88 | 0.8 |
| Python's `run` | voltage beams | 0.055 | 2.65 to 3.21 | the command, 3.60 | 0.7 |
| Python's `run` | an echo | 0.0019 | 0.20 to 0.80 | the command, 0.94 | 0.2 |
| `feed` | .npy | 0.014 | 0.83 to 1.07 | bare, 0.34 | 2.4 |
| `feed` | .npy in Fortran order | 0.016 | 2.87 to 4.28 | bare, 0.34 | 8.4 |
| Python's `send` | one array | 0.0026 | 0.84 to 1.24 | bare, 0.34 | 2.5 |
| Python's `send` | a transposed array | 0.0017 | 1.03 to 1.35 | bare, 0.34 | 3.0 |
| Python's `send` | arrays of 16 KiB | 0.0031 | 1.30 to 1.52 | bare, 0.34 | 3.8 |
| `gateway` | SPEAD, 8,192 bytes | 0.069 | 2.09 to 3.78 | bare, 0.75 | 2.8 |
| `gateway` | SPEAD, 1,024 bytes | 0.086 | 2.94 to 3.12 | bare, 0.80 | 3.7 |
| `read` | .npy | 0.013 | 0.99 to 2.16 | bare, 0.95 | 1.0 |
| `read` | filterbank | 0.015 | 1.39 to 3.27 | bare, 0.95 | 1.5 |
| `read` | DADA | 0.017 | 1.28 to 1.49 | bare, 0.95 | 1.4 |
| `read` | SPEAD over UDP, 1,472 bytes | 0.012 | 0.76 to 0.92 | bare, 0.50 | 1.5 |
| `read` | SPEAD over UDP, 8,972 bytes | 0.012 | 0.83 to 1.08 | bare, 0.32 | 2.6 |
| `read` | SPEAD over TCP | 0.013 | 0.73 to 1.03 | bare, 0.39 | 1.9 |
| Python's `read` | arrays | 0.0028 | 0.38 to 0.50 | bare, 0.12 | 3.2 |
| `dump` | .npy | 0.011 | 1.12 to 1.44 | bare, 0.95 | 1.2 |
| `set` | all beams' weights | 0.042 | 0.74 to 0.85 |  |  |
| `set` | one beam's weights | 0.029 | 0.62 to 0.88 | all beams' weights, 0.74 | 0.8 |

Rows from `run` include writing the output, which is four times the input with 2 antennas, and as large as the input with `integrate` 1. The gateway was given 200 MB/s.

### The parts

| what | figures | command |
|---|---|---|
| the kernels | [AVX-512](kernels.md), [AVX2](beams-by-residues.md) | `bench/chain.sh` |
| the chain at other shapes | [lanes along time](lanes-along-time.md) | `cargo run --release -p retune-stages --example shapes` |
| the burst search's kernels | [burst search](burst-search.md) | `cargo run --release -p retune-stages --example burst` |
| the least that a node could cost | [past runs](past-runs.md#against-the-floor) | `bench/floor.sh` |
| layouts and frame sizes | [past runs](past-runs.md#layouts-and-frames) | `bench/trade-offs.sh` |
| recovery from each kind of failure | [failures](failures.md) | `bench/promises.sh` |
| encryption | [network](network.md), [what a block costs](block-cost.md) | `cargo run --release -p retune-net --example throughput` |

## On 16 to 66 machines, with earlier designs

This is the main job on 24 machines, with the sources beside the nodes.

| job | MB/s a machine | p99 delay | bytes between hosts, for each byte | verdict |
|---|--:|--:|--:|---|
| calm, bccd3e95 | 120 | 1.32 s | 1.59 | sustained; at 140, p99 was 2.42 s |
| calm | 225 | 1.78 s | 0.93 | sustained; 245 failed |
| a fifth slowed, pauses, one node killed | 200 | 1.86 s | 0.96 | all input taken, but not sustained: delay rose by 0.35 s |
| the same, with only the right to feed | 200 | 1.86 s | 0.96 | the same, by 0.28 s |
| 168 narrow sources, a fifth slowed, pauses | 175 | 1.90 s | 0.95 | sustained |

Each is one run of 60 s with `bench/machines`, encrypted and on disk, and every output was checked. The machines have 4 Zen 5 cores, which also run their network's tunnels and make the samples.
They differ: raw TCP sent 86 to 409 MB/s, with a mean of 298. The three weakest had no source, except in the last row. On another set, with sources on such machines, 200 failed.
Overload is costly: offered 300, it delivered 164. [The journal](trial-on-24-machines.md) has all runs, and names the build.

The next table has sources on other machines than the nodes, or predates home copies. Its rows are single trials, made with the scripts in [bench/machines](../bench/machines/README.md). The samples were made on the machines, and data was on disk.

| nodes | encrypted | input | p99 delay | verdict |
|---|---|--:|--:|---|
| [16 of 4 cores](dealing.md#what-it-gained-on-real-machines), with unpacked input | yes | 3.2 GB/s | 0.64 to 0.75 s | Sustained with three seeds, at 85% of what raw TCP allows for two copies. |
| [66 of 4 cores](many-sources.md), with 256 sources | yes | 13.2 GB/s | 2.37 s | Not sustained, although nothing was refused in 40 s. Outputs were not checked. |
