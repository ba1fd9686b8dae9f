# Packing input

## The problem

On one machine the main job ran at 1.13 GB/s while the processors could have done twice that. The disk takes 2.2 to 2.4 GB/s from
twelve writers whatever the size of their writes, the size of their files, or whether they sync. So no tuning of the store could help.
On real machines the limit was the links, in the same way. Promise 1 wants two whole copies, which rules out erasure codes. What is left is
to make a copy smaller.

A digitiser is set so that noise fills only the lower bits, to leave room for interference. So there are bits to spare, and they are the top ones.

## The choice

Gaussian noise has since been given a code of its own: see [rice.md](rice.md). The figures here are from before that.

The source keeps the low 1 to 8 bits of each signed byte, and lists the few bytes that do not fit. Each page of 64 KiB has its own width,
chosen from its first 1,024 bytes. A block that would shrink by less than a twelfth goes as it is, with no copy.

The block stays packed on the wire, on disk and in the cache. Only the worker that computes from it unpacks it, so the second copy is
never unpacked at all. A label has the checksum of the plain bytes, which is the block's identity, and that of its body.

`cargo run --release -p retune-packing --example savings`, on the Xeon while it was busy:

| samples | size | core-s a GB to pack | to unpack |
|---|--:|--:|--:|
| the load test's: even within ±32, rms 18.5 | 77% | 0.42 | 0.27 |
| Gaussian, rms 3 | 53% | 0.32 | 0.17 |
| rms 6 | 65% | 0.35 | 0.19 |
| rms 10 | 75% | 0.27 | 0.22 |
| rms 14 | 82% | 0.37 | 0.23 |
| rms 18.5 | 88% | 0.27 | 0.22 |
| rms 24 | 90% | 0.33 | 0.23 |
| rms 32 | 100% | 0.01 | 0 |

**The gain depends on the data, and the load test is a kind case.** Its noise has no tails, so it packs like Gaussian noise of rms 11. Real noise at the load
test's level saves only half as much, and loud noise or floats save nothing. `retune bench --no-packing` measures that last case, and
[performance.md](../docs/performance.md) gives both. The load test's samples were fixed before we thought of packing.

## Options

| where | for | against |
|---|---|---|
| **at the source** (built) | packed once; helps links, disks and cache | labels and answers must allow for it |
| in the store | the protocol never knows | packed twice, on the nodes, and no help to links |
| on each link | the same | unpacked on both holders, and no help to disks |

The last two were not built. Nor was an entropy coder: at rms 18.5 it could reach 78%, but the fastest that we know of decode at 1 to 2 GB/s a core, which
would add a fifth to the nodes' work. A reserved code in place of the list of patches would give 84% there, and needs byte shuffles that differ by processor.

Prefetching, and storing past the caches, took unpacking from 0.17-0.19 to 0.14 core-seconds a GB. That is 1% of a node's time, and not worth the `unsafe`.
Unpacking inside the filter bank, a tile at a time, would save most of the rest, about 6% of a node's time. It needs blocks in strips of antennas
and kernels that take packed parts, and [has since been built](cheaper-bytes.md).

## What it costs

With one seed, one search after the other, the main job sustained 1.61 GB/s on disk, and 1.37 with `--no-packing`. That is 17%, where the bytes saved promised 29.
A GB cost the nodes 2.97 core-seconds against 2.89, and the clients 1.29 against 1.16. We expected a gain with folders in memory too, since there writing is
a copy, and have seen none: 3.50 core-seconds a GB undisturbed, against 3.49 before. The source packs, and sends less.

**That made the largest source the limit,** which we had not foreseen. It made its samples, summed, packed and sent them on one thread, at 1.3 to 1.5 core-seconds
a GB. With 128 of the antennas that caps the whole job near 2.6 GB/s, and three trials of 2.2 to 2.5 GB/s were refused on a busy machine. The median
acknowledgement was quick and one source's was not, which is how we knew. The library now packs large frames on another thread, and the harness makes samples on one.

The simulator's blocks are too small to shrink, so half of its sources pack regardless, also where memory is scarce.
Such a block grows, up to a group of 1,024 bytes. So a node counts bodies at their true length, and opens a grown one as it arrives
if tasks have no room left.
