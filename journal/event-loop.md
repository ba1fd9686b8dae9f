# What a node's event loop costs

**The problem.** On 200 small machines a node's event loop took 2.9 core-seconds a GB, and every packet and wake-up cost the virtual machine more besides.
With 171 encrypted sources on one machine, a node took 2.0 beyond its kernels. The aim was 0.8.

## Naps

A thread that many links keep waking now sleeps for up to 4 ms, and then handles all that has come ([pace.rs](../crates/net/src/pace.rs)). The nap is 40 µs for each link
that was heard in the last half second, and there is none under 1 ms. So a cluster with few links, whose processes may wait for each other at every step, is not slowed.
Nodes, controllers, narrow sources and the command's readers all do this.

## Fewer acknowledgements

After a pause, Linux acknowledges every packet. A link to another machine now turns `TCP_QUICKACK` off whenever it answers a burst.
That must follow the answer and not the block, since Linux turns it on again when an acknowledgement has waited for 40 ms.

## Measured

Both changes together, off and on in one build, in three alternate runs on 32 quiet cores of an AMD EPYC without AVX-512. The links were those of the lab, with round trips
of a few ms, and blocks were still offered and granted. Outputs were not checked in these runs.

| | without | with |
|---|---|---|
| **171 sources, three nodes, 450 MB/s** | | |
| a node's sleeps a second | 547, 606, 599 | 202, 200, 206 |
| its loop, in cores | 0.320, 0.287, 0.307 | 0.282, 0.295, 0.274 |
| the same over its kernels' time, which evens out the machine's speed | 1.06, 1.04, 1.07 | 1.01, 0.94, 1.00 |
| its bare acknowledgements for each block | 3.58, 3.61, 3.65 | 3.02, 3.00, 3.12 |
| the controller, in cores | 0.181, 0.154, 0.169 | 0.124, 0.138, 0.124 |
| p99 delay, ms | 580, 566, 559 | 566, 574, 535 |
| **one source, 64 nodes, 234 MB/s** | | |
| the source's sleeps a second | 534, 554, 510 | 351, 342, 358 |
| its cores | 0.536, 0.501, 0.559 | 0.469, 0.534, 0.467 |
| bare acknowledgements for each block | 3.85, 4.07, 3.95 | 3.95, 3.93, 4.29 |
| median delay, ms | 38, 37, 41 | 40, 44, 39 |

**Wrong guess:** we expected naps to save a third of the loop, by keeping its code in the cache. They save a fourteenth. On crowded cores they save nothing, since a thread
that waits for a core gathers its events anyway.

## The aim was missed

`main-narrow.toml`, encrypted, on disk, with two nodes at 150 MB/s on four crowded cores of an Intel Emerald Rapids. Runs alternated, and every output matched. Here all of a frame's
blocks come in one burst over loopback, so there is nothing for naps to gather, and the processor has AVX-512.

| loop and writer, core-seconds a GB | |
|---|---|
| c374c22e | 1.80, 1.93, 1.72 |
| 1111d045, which still has offers and fetched look-ahead | 2.01, 2.19, 1.86 |

That is a tenth more, and we did not find why. A fourth pair, under the profiler, took 2,681 and 2,628 samples, and no part stood out. Naps by themselves made no difference in this setting: the loop took 1.59 and 1.59 with them, and 1.53 and 1.61 without, with four beams.

## What stands in the way

A profile of the loop at c374c22e, with 171 encrypted sources and two nodes, on a crowded Intel Emerald Rapids. The loop took 1.8 core-seconds a GB. Each byte of input brings it 1.62 bytes.

| part | share | what could remove it |
|---|--:|---|
| rustls's records, mostly the cipher | 16% | About a third is a `Vec` and a copy for each record. |
| copying plaintext into the block | 13% | Decrypting straight into it. |
| receiving from sockets | 14% | Nothing: it is the kernel's copy. |
| sending small messages | 11% | Fewer messages. |
| tasks, timers, framing and checksums | 14% | No part is over 2%. |
| the state machine | 27% | No part is over 4%. |

**So the bytes alone cost about 0.8 on that machine,** which was the aim for everything. Half of that is the cipher and the kernel's copy.

We looked for scans, and found none that matters. With 130 nodes and about 370 frames a second, an idle node's loop took 0.004 cores, and reading `/proc/self/statm` was its largest single item. That file is now kept open.
With a reader 22 s behind and blocks of 48 KiB, so that each node held thousands, no function that visits held blocks reached 2%. The rest is spread over the dozen maps that a block passes through, with cold caches.

On 200 real machines (Zen 4) at 20 GB/s, a node's loop and its source together took 0.48 cores. `memmove` was 0.094 of that, and wake-ups and interrupts 0.06. The buffer pool's search for
the lowest gap was 0.006. So there a copy to cold memory costs far more than here, and the three options below that concern copies should be timed on those machines first.

| option | verdict |
|---|---|
| A record layer of our own, which decrypts into the block. | It would save up to a fifth of the loop with aws-lc, but far less with `ring`, which decrypts only in place. Not built: records and keys stay with rustls. |
| TLS in the kernel. | The kernel at hand has none. |
| Non-temporal stores for the copy into the block. | In a loop of their own they took 0.075 core-seconds a GB against 0.127, which is 5% of the loop. The checksum would have to move into the TLS stream. Not built. |
| Skip the second walk over a packed block's pages, when a task takes it from its own node. | It is 1.5%, and guards the unpacker. Kept. |
| Write a home's block to disk straight from the shared memory. | The copy is 8% of a loop with homes. But the node must check and keep bytes that the source cannot change. Not built. |
| `tokio-rustls` in place of our stream. | Not timed again. The buffered interface, which it wraps, [cost a tenth more](block-path-io.md). |

## The writer of a small store

A store in memory warms the pages that a run will use, and asks for huge ones. The headroom had come to take the lowest of those, so blocks went beyond them. It now warms as many above the headroom.
With 1.5 GB stores, two nodes and 400 MB/s, the writers took 0.35 and 0.33 core-seconds a GB, against 0.57 and 0.52 at c374c22e.

Flat out on 12 nodes of one core, in memory, on an EPYC without AVX-512, runs alternated with d8f0b98b. That delivered 1,569, 1,728 and 1,787 MB/s, and 1111d045 delivered 1,812, 1,795 and 1,787. Every output matched.
So the loss is won back, but by then the beamformer for AVX2 was a tenth faster too. The writer explains only a part of it, and no other cause was found.
