# C54: with state, no node had room for the snapshot that would free a backlog

**Status.** Open in part. A backlog [no longer takes the room](#a-backlog-leaves-the-room-free) for a snapshot, on any file system. Another file still can, where less than five times that room was ever free.

**How it showed.** Found by two independent testers, one of the core and one of operations.
Behind a backlog, the nodes were restarted with less `--disk` than they held, or another file filled their file system.
The reader then got and confirmed all output, but the floor stayed at 0 and no more input was taken. Nothing was lost.

**Cause.** With state the floor rises only to a snapshot that is on two nodes. The [headroom](../headroom.md) for snapshots was only a sum, counted against the allowance.
No pages stood behind it: input took the lowest ones, which are all that a lower allowance leaves, and the file system had promised nothing.

**Fix.** The store keeps the lowest free pages of its file for two snapshots, and has the file system allocate them. Other blocks go there only when the allowance has
nothing else. The same rule finds those pages again after a restart, even beyond a lower allowance, and a restarted node hands no space back until it knows its run.
Free pages beyond a lower allowance are now handed back too. They used to stay in the file for good.

**Tests.** `test_snapshot_room.py` has the lower `--disk`, and the full file system with and without a restart. The store has five tests with `headroom` in their names.

**Cost.** Every node takes the disk for two snapshots from the start of a run, whether or not it is ever asked to save one. That was already counted against `--disk`.
The format is unchanged.

**What was tried and failed.** At first the room was allocated whatever was left. An independent tester ran six nodes on one ext4 with 197 MiB free:
their 35 MiB each took all of it, and no input got in. Now a node allocates in small steps, and only while four times that room stays free.
To refuse a lower `--disk` would not have helped a full file system, and would keep a node's copies out of reach.

**What it does not cover.** These follow from the design, and were not staged.
A file system must have five times the room free when the run starts, or at one of the tries that follow every 15 s. With less, a part is allocated, or none.
One without `fallocate`, or one that copies on write, promises nothing.

## Attacks

By an independent tester, on real processes.
The three cases that first showed the bug pass. So did four runs on tmpfs and ext4 in which another file took all room that appeared, the reader paused, and nodes restarted with as little as a third of their `--disk`; the output was exact.
One new harm showed: where six nodes with no `--disk` share an ext4 that is too small for two snapshots each, the room kept for snapshots takes all of it, and no input gets in.
That case ran to its end before the fix.

A further tester reran the six nodes on one small ext4, which now finish with exact output. But the limit of five times the room brings the first stall back: two nodes, each alone on a file system of 135 MiB of which another file took 55, with snapshots of 18 MiB, stopped behind a backlog in 3 runs of 3.
The code before that limit passed 4 of 4, and a file system of 200 MiB 3 of 3. With only 65 MiB left, 1 run of 18 stalled although the room was allocated, which was not traced.

## A backlog leaves the room free

On a file system with room for under ten snapshots, nothing was set aside, and the backlog itself filled it. Input is now counted against the space that is really free.
Unless the headroom is set aside, a node refuses input that the floor does not need yet, and spilled output, once less would be left than [the headroom takes](../../crates/store/src/headroom.rs).
That includes the room for a source that lags. It also serves file systems without `fallocate`, and those that copy on write, though neither was run on a real one.

`test_privileged_reading_clears_a_backlog_on_a_file_system_with_room_for_four_snapshots` has lost its mark. The store has `a_backlog_leaves_free_whatever_headroom_the_file_system_has_not_set_aside`.
It costs two calls of `stat` for each group of such blocks, and a small file system holds less backlog. Speed was not measured.

Room that is only left free can be taken by another file. To allocate it regardless is the attempt that failed above, on six nodes that shared a file system.
`test_privileged_a_small_file_system_keeps_room_for_snapshots_from_other_files` is marked for that. The one stall in 18 with the room allocated was not traced.
