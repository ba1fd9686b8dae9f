# C47: repair's copies on a slow link took a node beyond its memory

## Status

Fixed. No answer was wrong, and nothing was lost.

## How it showed

Found by [the outside check](../promise-check.md).

In one of twenty runs of `tight` in [the outside check](../promise-check.md#twenty-runs-each-of-tight-and-storm), seed 51007568, a node of 128 MiB took 129, apart from its code.
It could send only 2 MB a second, and another node had just lost its disk. Its own accounts stood at 74 MiB while the process grew from 105 to 117.

## Cause

It was found from that record and by reading, and no heap was profiled. Repair kept 24 MiB of copies on their way, whatever the node's memory, and nothing counted them.
After 4 s it gave them up and sent 24 MiB more, although the first still waited for the link.

## Fix

A copy is counted for as long as it is in memory, as answers are since [C24](C24-unread-answers-of-members.md): a 32nd of the memory for one link, and an eighth for all.
The cache of blocks gives way to them. Copies for other nodes pass those that wait (`node/repair.rs`).

## Tests

`copies_that_a_node_does_not_read_take_little_memory_and_hold_up_no_others` in `node/repair.rs`. It fails if `Repair::copy` ignores the count: 24 MiB are sent, for 5.
No test on a cluster shows the bug.

## Cost

A node of under about 800 MiB has less on its way to one other node, so repair may be slower there. That was not timed.

## What was tried and failed

Nothing.

## Attacks

By reading, no stall was found. A link with nothing unsent always has room, however large the block, and a copy stops counting once it is written or its link's queue is dropped.
A copy that is given up stays worried about, and goes next to a candidate that answers. More than 64 copies that wait for one node can hold up those for others, until it reads them or 4 s have passed.
