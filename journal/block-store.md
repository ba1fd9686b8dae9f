# The block store, and the buffers that feed it

## The problem

Every input byte is received, synced and later freed on two nodes. A bare program that does only that, with direct
I/O into a ring, spends 0.56 core-seconds per GB on both copies, nearly all of it in TCP. The store should add next to
nothing, and still have what the ring lacks: an index, recovery, records that live for ever, and a small file when the
backlog is small.

## Buffers

The system allocator maps and unmaps large blocks, so every page is faulted in and cleared each time. Size classes would
cure that, but idle buffers of one size are then useless to another, and a switch changes the sizes. The pool instead
lends the lowest gap that fits in one reserved region of huge pages, and releases whole idle 2 MiB chunks beyond the peak
of the last four seconds plus a sixteenth, or beyond what a node's `--memory` leaves for it.

`cargo run --release -p retune-buffer --example churn` fills buffers while 256 MiB are alive. Core-seconds per GB, three
alternating runs on a busy machine:

| sizes | `vec![0; n]` | pool | pool's resident memory |
|---|---|---|---|
| 1 MiB | 0.19 to 0.21 | 0.11 to 0.16 | 256 MiB |
| 64 MiB | 0.55 to 0.60 | 0.11 to 0.15 | 256 MiB |
| 4 KiB to 40 MiB | 0.52 to 0.54 | 0.12 to 0.17 | 278 MiB |

The allocator would have cost as much as both durable copies. Other allocators (jemalloc, mimalloc) were not measured.

## The layout

Considered on paper, and not built:

- *Segments with inline headers, recycled whole.* One table pins a segment, so records must be moved; and opening reads a
  header for every record.
- *A table of header slots.* Freeing one slot rewrites a page that lists other synced records, and a torn write may ruin it.
- *Payloads first, then the index.* Simple, but two syncs lie between a block and its acknowledgement.

Built: payloads on the lowest free pages of one file, and a journal in the same file, under one sync. The price is that
opening reads the last group's payloads back. (A node then reads all the others too: see [B32](bugs/B32-backup-of-a-running-node.md).) Journal pages are written twice over, in one call: otherwise one flipped bit
would cost a node dozens of records, or all of them.

`cargo run --release -p retune-store --example ring -- FOLDER`, on ext4 on a virtual disk whose host evidently caches. The
backlog is 256 MiB. Three alternating runs of 1 GiB, while other work ran:

| group | ring, MB/s | store, MB/s | ring, core-s/GB | store, core-s/GB |
|---|---|---|---|---|
| 16 × 1 MiB | 4160 to 4325 | 3888 to 4224 | 0.005 to 0.006 | 0.009 to 0.014 |
| 1 × 16 MiB | 4011 to 4283 | 3865 to 4272 | 0.005 to 0.006 | 0.007 to 0.011 |
| 1 × 1 MiB | 2786 to 2984 | 965 to 2357 | 0.036 to 0.041 | 0.076 to 0.101 |
| 16 × 64 KiB | 2485 to 2744 | 1886 to 2134 | 0.034 to 0.061 | 0.107 to 0.166 |

The cost goes with the number of groups, not of bytes: the journal is a second write for each. Groups grow by themselves when
the disk is the limit. A ring that is still growing was no slower here, so nothing is preallocated but the journal.

## What the random tests found

They run on a disk in memory that drops, tears and scrambles unsynced pages, and keeps showing them after a failed sync.

- A label written twice in one group could come back in its first version. Now only the last is written.
- A file truncated inside the newest journal made recovery fall back on the older one, and list records whose pages had been
  used again. Reads still reported them as corrupt. Now a truncated journal has every payload checked. This took 938 cases to
  find, and is kept as a regression seed.
- A replaced record could return after its pages had been let go, if its replacement was harmed. It is now checked first.
- A payload of one zero byte is matched by any page that was never written. So a torn record, rejected at one opening, passed at
  the next, once growing the journal had lengthened the file. Now nothing else is written until a new journal has left it out.
