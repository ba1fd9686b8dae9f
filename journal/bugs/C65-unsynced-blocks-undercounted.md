# C65: blocks that waited for a sync were counted short, and input stopped for good

## Status

Fixed. Nothing acknowledged was lost, and no output was wrong. It was seen only in the simulator.
bccd3e95 has the same sum. That version was read, and not run.

## How it showed

The first scenario of `updates_of_tables_leave_room_on_disks_that_are_a_little_larger` has two sources and three nodes, one of which is lost. Its disks are 8% larger than the least.
Under 60 timings it stalled twice without homes, and four times with them. In each stall a node refused the oldest unacknowledged block for want of room.

## Cause

A node takes a later block only if that leaves room for the oldest ([C37](C37-restarts-on-the-smallest-disks.md)). A block takes whole pages of the disk, and 2,048 bytes of its journal.
But while a block waited for its sync, the node counted only its memory, which is the pages.

In the stall that was traced, the rule asked for 33,395 bytes, and the node had 33,296. One block was unsynced, so the node believed that it had 2,048 more, and took a block of frame 19.
The missing block of frame 14 then lacked 99 bytes. Nothing could be freed before it was stored.

The error grows with the number of blocks in one sync, so it is largest with small blocks and a slow disk.

## Fix

`BlockIndex::disk_bytes` counts a block in full from when its write begins. The room for results that are copied to disk came from the same wrong sum, and now comes from there too.

## Tests

- `blocks_that_wait_for_a_sync_leave_room_for_a_source_that_lags`, in the simulator's `room`. One source pauses, and the other sends more than a disk holds while no disk syncs. `cargo xtask plant` puts the old sum back.
- `blocks_that_wait_for_a_sync_take_as_much_room_as_they_will_after_it`, in `disk_reserve.rs`.

All 120 timings of the first scenario pass.

## Cost

One counter.

## What was tried and failed

Homes and credit were suspected first, since both were new. They only change the order in which blocks arrive.
The first staging still stalled with the fix. It had met [C66](C66-lagging-source-after-many-losses.md), and is now that bug's test.
The second passed without the fix. On the least disks, too few of one source's blocks wait at once, so the test has disks three times that size.
