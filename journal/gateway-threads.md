# A gateway that goes on under overload

**It no longer collapses where it has the cores to read what comes, and 5 GB/s is still missed.** Ten hardware threads lose nothing at 2.5 GB/s, and are full at 3.0. A GB costs as much as before.

Costs are core-seconds a GB. "EPYC" is a virtual machine of 32 hardware threads with AVX2 only, which ran nothing else of ours. "Xeon" is an Emerald Rapids that was full of other work.
All runs are of `bench/gateway_rate.py`, over loopback, without TLS. It checks one token in 4,096.

## The problem

Offered 3.5 GB/s, a gateway [passed on 0.3 to 0.7](a-faster-gateway.md), where it could do 1.9. A profile of that on the Xeon showed why.

- The decoder spent more on a packet that overflowed than on one that it placed. It took the digest, copied the packet to the heap, and woke the salvager, which threw it away since the file was full. Wake-ups alone were a fifth of the decoder.
- So it was always behind, and always held the machine's lock. Seven of ten cores were idle on the EPYC, while few frames were sent or released.

## What was done

| change | its gain by itself |
|---|---|
| The decoder reads only headers. A packet is [lent](../crates/gateway/src/loan.rs) to the machine with its digest, and its copy into the frame is put off. A copier makes it, or the decoder if it has nothing else to do | The decoder took 0.36 on the Xeon, and takes 0.15. On the EPYC it was full at 2 GB/s, and now takes 0.22 to 0.25 there |
| One reader for each 2 GB/s, all on one socket. Their batches are merged by the kernel's stamps, in nanoseconds | One reader takes 0.23 on the Xeon and 0.35 to 0.39 on the EPYC, with the digests. So it would end at 2.6 to 4.3 GB/s |
| The decoder hands the lock over after each batch | Not timed apart |
| Samples are copied for salvage only if the queue and the file have room | Not timed apart |
| Frames are filled past the caches | In a bare loop with the packets in another core's cache: 0.19 to 0.25 with `memcpy`, and 0.12 with a fence after each packet |
| One fence for a batch | 0.07 in that loop. Wider stores or prefetches gave 0.10 to 0.15 with a fence for each packet |
| The transposition fetches ahead again | In a bare loop, with a read of the result: from 0.37–0.39 to 0.27–0.33 with 64 antennas, and from 0.48–0.66 to 0.33–0.44 with 512. `memcpy` took 0.21 to 0.29 |

No decision has moved. `judge` is as it was, and a loan changes only who copies and when: whoever first reads a frame makes its copies that are due.
The model and its tests are unchanged, so they make no loans. [A new test](../crates/gateway/tests/main/loans.rs) demands the same stream, salvage and counts with loans as without. It fails if a read skips the due copies.

## Measured

On the EPYC, with twelve nodes in memory, for 7 s. The builds took turns, three times. "Before" is 82de1ed0 with the gateway and the transposition as they were. "Passed" is the rate of real samples in the last 60% of a run.
"Missing" is of the whole run, in which the buffer of two seconds hides a part of an overload.

| cores | offered, MB/s | c374c22e passed | before | 82de1ed0 | missing before | missing now |
|--:|--:|--:|--:|--:|--:|--:|
| 10 | 2,000 | 193, 188, 156 | 1,640, 2,004, 1,318 | 2,003, 2,001, 1,998 | 0, 0, 0.9% | 0, 0, 0 |
| 10 | 2,500, not coalesced | | | 2,515, 2,495, 2,476 | | 0, 0, 0 |
| 10 | 3,500 | | | 3,024, 2,958, 3,000 | | 0, 0.07%, 1.7% |
| 10 | 5,000 | 22, 1, 4 | 566, 323, 618 | 2,768, 2,525, 2,697 | 61%, 63%, 59% | 29%, 29%, 34% |
| 10 | 8,000 | | | 1,739, 1,974, 1,132 | | 60%, 58%, 76% |
| 4 | 3,500 | | 691, 639, 693 | 1,553, 1,511, 1,489 | 50%, 54%, 49% | 29%, 32%, 35% |
| 10 | 2,000, in packets of 1 KiB | | | 935, 883, 846 | | 48%, 49%, 52% |

| cores in use, in the first run | all | readers | decoder | copier | packing and links |
|---|--:|--:|--:|--:|--:|
| before, at 2,000 | 4.03 | 0.55 | 0.94 | | 2.35 |
| now, at 2,000 | 4.01 | 0.78 | 0.49 | 0.13 | 2.50 |
| now, at 3,500 | 8.86 | 1.88 | 0.73 | 0.75 | 5.40 |
| before, at 5,000 | 2.80 | 0.69 | 0.93 | | 0.77 |
| now, at 5,000 | 8.74 | 1.96 | 0.75 | 0.75 | 5.14 |

**Two cores gained nothing.** On the Xeon, offered 2,000, c374c22e passed on 114, 105 and 105. It was 360, 364 and 274 before, and is 372, 357 and 204 without the single fence. The senders were late in the last two of those.

## What stands in the way

The ten threads are full at 3 GB/s, where a GB costs 2.9 and not 2.0. We suppose that they share five cores. No more than ten were tried, and no profile was taken on the EPYC.
This one is from the Xeon, at 2 GB/s with no loss, before the single fence:

| part | cost | least that we have measured |
|---|--:|--:|
| the kernel's copy from the socket | 0.17 | |
| the decoder, which is the one serial step | 0.15 | |
| the copy into frames | 0.14 | 0.07 |
| transposing | 0.21 | 0.11, a copy |
| packing | 0.22 | 0.13 to 0.17 with both sums |
| digests and checksums | 0.07 | |
| two copies into TCP, and the kernel's clearing of their pages | 0.32 | |
| the rest of the kernel, the links and wake-ups | 0.35 | |
| all | 1.63 | |

So 1.1 is passes over the bytes, and 5 GB/s would take eight cores of that Xeon. Its decoder would then be three quarters full. That of the EPYC takes 0.21 beside busy threads, so **it ends at about 4.8 GB/s** with any number of cores.
With packets of 1 KiB it ends at 1.0. The nodes and senders took another 2.4 on the Xeon, so a trial of 5 GB/s needs 20 whole cores.

An overload still costs more than it must, in three ways.

- **Every packet is read.** That takes 0.3 to 0.45 with its decoding, also if it is then lost. It is half of two cores at 2 GB/s.
- **The kernel drops packets from all frames alike,** once the readers or the decoder are behind. A frame with holes costs as much as a whole one, which is why 8,000 passes less than 5,000.
- **Late heaps are judged again at every review,** under the lock. When the senders stayed late on the Xeon, that took a fifth of the gateway.

## Weighed, and not built

| option | why not |
|---|---|
| Frames that keep the packets' own buffers until they are acknowledged | It saves the copy, but one packet can keep a whole batch, so `--buffer` would no longer bound memory. |
| Several machines in one process, each with some antennas | That is what several gateways are, and each frame would be several blocks. |
| A socket for each reader, with `SO_REUSEPORT` | It does not divide one sender or a multicast group, and a second gateway could silently take half of the packets. |
| Discarding packets unread while the buffer and the salvage file are full | It would cure the first two costs of an overload. But it would also discard descriptors, stops and votes, for as long as the cluster is out. |
| Transposing through a warm tile, or 32 samples at a time | 0.31 to 0.37 in the bare loop with 64 antennas, which is less of a gain than fetching ahead. |

## `feed` and Python

**They are as they were, and 5 GB/s is missed.** `bench/wide_source.py 6` ran in the same turns on the EPYC, with nine runs for each figure.

| | `feed`, GB/s | its cost | Python, GB/s | its cost |
|---|--:|--:|--:|--:|
| c374c22e | 1.26 to 1.70 | 2.1 to 2.6 | 1.45 to 1.85 | 1.6 to 2.0 |
| 82de1ed0 | 2.24 to 3.12 | 2.8 to 3.3 | 2.93 to 3.30 | 2.0 to 2.3 |
| with a window of a second, and [Python's copy on four cores](source-threads.md) | 2.23 to 2.78 | 2.9 to 3.4 | 2.90 to 3.15 | 2.4 to 2.7 |

**Wrong guess:** that a window of a quarter of a second is too short for frames of 64 MiB, or that Python's one copying thread is the limit. Lifting both gained nothing.

A profile of 2 GiB to six nodes on the Xeon, at 1.2 to 2.0 GB/s, has no step that stands out:

| part | cost |
|---|--:|
| `feed` alone: reading its file twice | 0.47 |
| `feed` alone: the file's digest | 0.18 |
| Python alone: its copy | 0.22 |
| packing and checksums | 0.47 |
| the cipher | 0.17 |
| copies into TCP, and clearing their pages | 0.24 |
| first touches of memory, which a longer run would spread | 0.35 |
| the nodes, without their first touches | 2.0 |

So source and nodes take 3.5 to 4.9 together, and 5 GB/s needs about 20 whole cores where they share a machine. A source with a machine to itself has still not been tried.
