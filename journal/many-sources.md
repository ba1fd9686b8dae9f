# Rehearsing the telescope: 256 sources, and links that are full

2027-01-05. We did not run 200 nodes. Their rehearsals were to hold 200 MB/s of input a node with room to spare, and on 50 and 66 nodes
raw TCP itself allowed only about 220. Three changes to sources stayed. Two new mechanisms were built, measured and removed.

All runs had nodes of 4 cores, source machines of 2, encrypted links, data on disk, Gaussian noise and full-range weights.
That puts 1.65 bytes on the wire for each byte of input. They are single trials, made with [bench/machines](../bench/machines).
Outputs were checked where a row says so. The other trials only measured delay, most of them at one consumer.

## What each set of machines held

A fifth of the nodes drifted to 0.4 speed, except in the trials marked *calm*.

| nodes, source machines | raw TCP into a node | sources | input a node | share of raw TCP | median, p99 delay | |
|---|--:|--:|--:|--:|--:|---|
| 16, 20 | 568 MB/s | 256 | 200 MB/s | 58% | 11, 14 s | before the changes below |
| the same | | 256 | 200 | 58% | 0.44, 1.06 s | 30 s, all outputs checked |
| the same | | 128 | 200 | 58% | 0.27, 0.75 s | 30 s |
| 16, 26 | 631 | 128 | 275 | 72% | 0.35, 0.92 s | 16 s, calm |
| 66, 86 | 355 | 256 | 200 | 93% | 1.72, **2.37 s** | 40 s, nothing refused |
| the same | | 256 | 174 | 81% | worst 1.6 s | the first 30 s of a calm trial, with a node killed and a link cut to a fifth |
| 50, 64 | 361 | 256 | 200 | 91% | 5.7, **8.7 s** | four sources on a machine left it no idle time |
| the same | | 64 | 200 | 91% | 1.12, **2.32 s** and growing | 128 antennas, so that each machine had one source of two |

**The larger sets had slower links, and we do not know why.** On the set of 50, sixteen nodes alone took 376 MB/s each, and sixteen senders alone sent 497 each.
So the limit lies at the receiver, where a tunnel uses more than one core. An independent probe that only plays the traffic could not hold 341 MB/s a node there either.
On an earlier day it had held 525 on a set of the same size.

Two copies of this noise cannot be less than 1.56 bytes a byte, so no change of ours can make room on such links. At the 81% that held, 200 such nodes would carry about 35 GB/s.
That is arithmetic, and no result.

The leader used 0.20 of a core with 16 nodes and 0.23 with 66, each with 256 sources. Its machine's tunnel used about three times as much.

## A source with two antennas

It sends 600 blocks of 256 KiB a second on one thread, and all output waits for the slowest of 256. We guessed that its link or the receivers' windows were the limit.
But late sources were late in *making* their blocks.

| cause | cure |
|---|---|
| The benchmark's noise took 43% of the process, since its loop was made for wide tokens. | A loop for narrow ones, with the same bytes. It still takes 0.19 of a core. |
| The benchmark slept until each frame was due, and even a sleep of zero lasts until the next millisecond. So a late source could hardly catch up. | It only yields when it is late. This was the large gain: p99 fell from 1.46 to 0.34 s with 20 such sources. |
| glibc returned the pages of the TLS records after each write, which cost a tenth of the process. | The heap is kept (`net/transport.rs`). |
| Sockets stayed [paced](source-cost.md), since they asked for cubic too late. | They ask first. Under overload, p99 was 8.7 against 9.8 s, and 13.4 against 14.5 s. |

The first two were faults of the benchmark and not of the product. They may have had a hand in [the earlier limits](real-machines.md) that we put down to sources.

## A source's bad ten seconds

One source machine's link was cut to half of its need for ten seconds. Delay then reached 9 to 11 s, where sending in order would give 5.

| set | from the end of the cut until delay was under 2 s |
|---|---|
| 16 nodes, at 58% of raw TCP | about 6 s |
| 66 nodes, at 81% | the source had caught up in 5 s, but delay was still 3 s when the trial ended, 14 s after the cut |

We guessed at a standing queue: a late source has the oldest block at every node, so all grant at once. So we built a congestion window on offers, which shrank when even the
quickest receipt was slow (333981b). **It changed nothing:** acknowledgements were 10.7 s late with it and without. The link dropped packets and kept no queue. About 45% of the
bytes got through, as they should, but the oldest blocks sat on connections that were waiting to retransmit. A cure would bound the bytes *sent* to about a megabyte, far below that window's floor.

## Switches

| nodes | switch | input a node | worst stall | |
|---|---|--:|--:|---|
| 16 | 20 among `dealt`, `corner-turn`, `fetched` and `held-turn` | 100 MB/s | 292 ms | 249 ms with no switch; all outputs checked |
| 16 | 6 between `dealt` and [two pieces on the holders](../bench/machines/two-pieces.plan) | 175 | 395 ms | 367 ms with no switch |
| 16 | to `fetched`, behind 6 to 17 GB a node | 140 | **619 ms** | all outputs checked |
| 66 | 5 between `dealt` and `fetched`, forced | 106 | **1,009 ms** | `fetched` delivered about half of the rate; 705 ms with no switch |
| 66 | to `fetched`, behind 5 to 13 GB a node | 106 | **1,195 ms** | |

**The last three break promise 3.** `fetched` moves each frame of 64 MiB through one connection, beside 32 granted ones of input, and leaves such gaps long after the switch too.

We guessed that holders were to blame, which answer all requests at once. So we had them send the oldest frame first, two at a time (d1fb0da). It was worse, and is removed.
The last two rows above had it in. One trial each, on 16 nodes behind 22 s of backlog:

| switch to | stall with it | without |
|---|--:|--:|
| `fetched` | 585 ms | 476 ms, with gaps of 0.7 s later |
| `held-turn` | 889 ms | 202 ms |

`held-turn` spreads a frame over many connections, which points at the receiver. Not yet tried: fetching half of a frame from each holder, and counting fetched bytes in the window of grants.

### On twelve machines

At 79f87ed, with 32 sources. Raw TCP carried 6.3 GB/s before these trials, and 5.3 between them.

| 50 switches, one every 3 s | input | stall | slip | least rate |
|---|--:|--:|--:|--:|
| among named layouts: median, worst | 1.1 GB/s, at which a corner turn fills 60% of the links | 312, **650 ms** | 240, **556 ms** | 61%, **12%** |
| equal stretches with no switch | | 219, 428 ms | 260, 525 ms | 73%, 49% |

Six broke promise 3: two each to `corner-turn`, `fetched` and `dealt`. Every output matched. We have not traced them.

Then the cluster picked fifty plans itself, at 2.27 GB/s, where `dealt` fills 60 to 70% of the links. **It accepted all fifty although its links could not carry them:**
2.6 bytes crossed the network for each byte, and sources fell 13 s behind. We collected the records too early, so the consumers' are missing and no stall is known.

## A thousand machines

They could not be had. The script was rehearsed on 70 nodes of one core, with frames of 8 MiB at 500 MB/s, and every output matched. Thirty switches followed each other closely. A node's power cut among them
stalled output for 0.14 s. A partition down the middle, of 10 s, stalled it for 10.8 s and had 321 MB refused. Delay was back under 2 s five seconds after it healed.
