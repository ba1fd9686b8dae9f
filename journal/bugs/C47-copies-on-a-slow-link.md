# C47: repair's copies on a slow link took a node beyond its memory

## Status

Fixed. No answer was wrong, and nothing was lost.

## How it showed

In one of twenty runs of `tight` in [the outside check](../promise-check.md#twenty-runs-each-of-tight-and-storm), seed 51007568, a node of 128 MiB took 129, apart from its code.
It could send only 2 MB a second, and another node had just lost its disk. Its own accounts stood at 74 MiB while the process grew from 105 to 117.

## Cause

It was found from that record and by reading, and no heap was profiled. Repair kept 24 MiB of copies on their way, whatever the node's memory, and nothing counted them.
After 4 s it gave them up and sent 24 MiB more, although the first still waited for the link.

## Fix

A copy is counted for as long as it is in memory, as answers are since [C24](C24-unread-answers-of-members.md): a 32nd of the memory for one link, and an eighth for all.
The cache of blocks gives way to them. Copies for other nodes pass those that wait (`node/repair.rs`).

## Tests

`copies_that_a_node_does_not_read_take_little_memory_and_hold_up_no_others` in `node/repair.rs`. It was not run without the fix, since it uses the count that the fix adds.
No test on a cluster shows the bug.

## Cost

A node of under about 800 MiB has less on its way to one other node, so repair may be slower there. That was not timed.

## What was tried and failed

Nothing.
