# What a narrow block costs outside the state machines

**The problem.** A source of three antennas sends 595 blocks of 384 KiB a second. Reading them through TLS took 41% of a node's event loop,
with 25 socket reads a block. The writer synced twice for every few blocks. The source cost 2 core-seconds a GB, and the aim was 0.6 of that.

**The aim was missed.** With a home, a source costs 0.63 to 0.79 of what it did, and 0.74 to 0.92 through Python.

All figures are core-seconds a GB, encrypted and on disk, on four cores of a Zen 5 whose load average was between 130 and 500. Only figures in one pair can be
compared, and differences under a tenth are noise. `main-narrow.toml` does not fit on four cores, so nodes were measured with 16 sources of three antennas
and two nodes at 120 MB/s. A single source was measured at 234 MB/s, with three or four nodes and a program that only decimates.

## The roofline

The cipher takes 0.09 for each GB that it sees, a checksum 0.03, and a copy from cold memory 0.07 to 0.1. Packed blocks are 0.8 of the input.
So a source with a home needs about 0.4 beside its packing: two checksums, one encryption, and a copy each into the arena, the record and the socket.
It takes about twice that. In a profile of `feed`, packing was 17%, the kernel's sending 20%, copies 15%, reading the file 8%, and the cipher 5%.
Over a third of that sending is the receiver's half of TCP, which loopback charges to the sender.

## Each change by itself

| change | measured | before | after |
|---|---|---|---|
| rustls's unbuffered interface | receiver in the `throughput` example, 318 kB bodies on 16 links | 0.41, 0.56, 0.57 | 0.38, 0.49, 0.52 |
| | its sender | 0.36, 0.47, 0.49 | 0.32, 0.47, 0.52 |
| | a node's event loop, side by side | 2.55, 2.51 | 2.55, 2.45 |
| group commit, and batches between threads | the writer, 16 sources | 0.64, 0.63 | **0.37, 0.47** |
| | the writer, one source | 1.16 | **0.53** |
| an arena, read with `pread` | the example's receiver, one link | 0.39, 0.26 | **0.14, 0.12** |
| | its sender | 0.44, 0.29 | **0.10, 0.10** |
| mapping it instead | that copy's share of the home's profile | 21% | under 11% |
| reading several frames at a time | `feed` | 2.02, 2.45 | 1.94, 2.34 |
| then one thread for the source's links | `feed` | 1.94, 2.34 | 1.75, 1.95 |
| | Python | 2.32, 2.48 | **1.92, 1.93** |
| or one thread for all, if `--rate` allows | `feed` | 1.94, 2.34 | **1.56, 1.70** |

The row for reading ahead also has two smaller changes: packing outside the driver's lock, and waits that do not wake the driver.

**TLS was a wrong guess.** A trial with its own record layer had saved 16% of the loop and writer, and I expected most of that from the unbuffered interface.
But rustls 0.23 still allocates and copies each record there, both ways. What is left is fewer reads, and no buffer on an idle link. That does not show in a node's loop.
It was kept for the example's tenth, and because it replaced a read-ahead wrapper and a trick against glibc's trimming.
AES-128-GCM through aws-lc was already the cheapest choice. The kernel at hand has no TLS, so that was not built.

**Group commit must not slow a sender that waits for each receipt.** A fixed 20 ms between groups would. So a batch waits only if a block came during the last one's
wait or sync, in up to three steps of 5 ms, and stops at the first step that brings nothing. A lone block's round trip took 5.8, 8.9 and 8.1 ms at bccd3e95, and 7.8, 7.0 and 7.1 now.
The store and its two syncs a group are unchanged.

**The arena carries only bodies.** Messages stay on the TLS link, so rights, order and failure detection need no second version, and a firewall still cuts the link.
A limit on its rate no longer slows the bodies. A Unix socket for the whole link would have had none of that, and was not tried. A full arena sends the body over the link, so it needs no flow control.
`pread` was chosen first (0c20125e), because the node then maps nothing and needs no budget. It looked cheap in the example, where the page cache's index stays hot. In a node,
looking up each page cost as much as copying it.

## Against bccd3e95

These include the other changes up to d2bc79bf, but no unasked sending. Each pair ran side by side, except Python's, which ran in turn.

| | bccd3e95 | now | ratio |
|---|---|---|---|
| the benchmark's source, with a home | 1.40, 1.36, 1.49 | 1.01, 1.07, 1.11 | 0.72 to 0.79 |
| the same with no home | 1.70 | 1.52 | 0.89 |
| `feed --rate`, from a file, with a home | 2.25, 2.34, 2.19 | 1.68, 1.67, 1.37 | 0.63 to 0.75 |
| Python, with a home | 2.47, 2.46, 2.76 | 2.12, 2.27, 2.03 | 0.74 to 0.92 |
| the same, side by side, and short of processor time | 2.47 | 2.33 | 0.94 |
| nodes' loop and writer, one source with a home | 3.31, 3.10, 3.40 | 2.66, 2.23, 2.64 | 0.72 to 0.80 |
| the same, 16 sources with no homes | 3.19, 2.92, 2.45 | 2.99, 2.19, **7.75** | 0.75, 0.94, and see below |

In that last pair both clusters were short of processor time. The new one fell behind, and delivered 57 MB/s where the old one delivered 145. Its cause was not looked for.
Another pair, before and after the change to TLS, fell to 32 MB/s on both sides, and is left out of the first table.

## What is left

- Packing straight into the arena would save the source a copy.
- A narrow source's one thread for links limits it to what a core can encrypt and send. These cores were too busy to find that rate. Flat out, `feed` reached 379 and 422 MB/s, against 342 and 368.
- The benchmark's sources try to open a file for each frame, which is 4% of what they are charged, before and after.
