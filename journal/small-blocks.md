# The limit of ingress counts pages

2027-01-04. Each node says what a block costs it: whole pages, a share of the journal, and an entry in memory.
The limit of ingress is worked out from the blocks that the sources write, at that cost.
A source whose blocks could never fit is refused when it opens.

## The problem

The limit counted bytes of input, and the store gives each block whole pages of 4 KiB. With blocks of 1 KiB one source filled the
disks while still below the limit. A second source then found no room, nothing could be computed, and so nothing was ever freed.
The simulator's disks counted bytes too.

The same mistake was in other places. Tables were counted in bytes and snapshots not at all. Nothing bounded the number of blocks,
though each takes memory for as long as it is on disk. Blocks in the cache, in the write queue, being forwarded or repaired, or waiting at
a source, and cached results, were all counted by length, though each buffer takes a page.

## The options

| option | verdict |
|---|---|
| Refuse blocks below a page | No. A slow stream of small tokens needs them, and a block of a page and a byte wastes nearly as much. |
| Pack several blocks into a page | No. Freeing and replacing a block would touch pages that others depend on, which the store never does. |
| Count what a block really costs | Chosen. A block of 1 KiB counts as 6 KiB of disk and 1 KiB of memory; one of 4 MiB as 0.05% more than its length. |

The cost depends on how sources split an input, and the limit never falls. So the part of an input that has no source yet is counted as
if each index of its first axis had its own. The limit rises as sources open. Until all have, it can be far below its final value.

A test holds the store to the 2 KiB for the journal. The 1 KiB of memory is an estimate from the sizes of the entries, and was not measured.

## What remains

The simulator's memory check counts the bytes of values, and not their pages. Admitted tasks did too, until [C31](bugs/C31-tiny-values.md).
