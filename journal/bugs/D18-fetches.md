# D18: requests for whole blocks took a node far beyond its memory

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

A caller with `feed` offered old frames to every node, again and again, which needs no secret. A node of 128 MiB reached 583 MiB.
With only `watch`, requests for whole blocks took one to 149 MiB.

## Cause

A node that lacks an offered block fetches a copy to compare it with. Its holders read and sent all that a member asked for at once, and counted none of it.
Clients could have 64 blocks read at a time, outside the limit of [D2](D2-watchers-freeze-a-node.md), and all rights shared those 64 places.

## Fix

Each right has a queue of its own, with one read at a time, which does not count against the reads for tasks (`node/fetches.rs`). Members' requests for input are one more such queue,
and their replies count as unread answers. Members' requests for tables are served as before.

## Tests

`a_watchers_fetches_take_the_disk_neither_from_tasks_nor_from_a_source` and `a_member_that_fetches_a_backlog_gets_all_of_it_and_no_faster_than_it_reads` in `node/tests.rs`. Under the same offers a node then peaked at 130 MiB.
Each test was seen to fail with its part of the fix switched off.

## Cost

Blocks that are fetched from a disk come one after another. A hostile source can still have the nodes make third copies as fast as they can, which `surplus` frees again.

## What was tried and failed

Nothing.

## Attacks

A second reader broke it for honest callers. A node that restores a backlog, or is paused while it does, could hold all 1,024 places of the members. Without credentials a restarted source is a member, and its adoption then waited for that node.
Now a member with fewer than four requests waiting always has a place. `a_member_that_reads_nothing_keeps_no_block_from_a_source_or_another_member` failed before that.

Only read: whoever is refused or dropped asks again. The oldest frames are read first, so a source can wait for a disk that is busy with another node's backlog. A read that hangs holds up the right's other reads at that node.
A source with `feed`, whose blocks are larger than a 64th of a node's memory, gets one from that node for each retry, which is every half second.
