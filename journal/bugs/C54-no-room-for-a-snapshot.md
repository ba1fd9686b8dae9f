# C54: with state, no node had room for the snapshot that would free a backlog

**Status.** Open in part. On a file system with room for under ten snapshots the stream still stops: a third independent tester showed that with 135 MiB and snapshots of 18 MiB.
`test_privileged_reading_clears_a_backlog_on_a_file_system_with_room_for_four_snapshots` is marked as this bug. With only 65 MiB left it also stopped in one run of 18 with the room allocated, which was not traced.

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
Room for the oldest blocks of a source that lags is still only counted against `--disk`.

## Attacks

By an independent tester, on real processes.
The three cases that first showed the bug pass. So did four runs on tmpfs and ext4 in which another file took all room that appeared, the reader paused, and nodes restarted with as little as a third of their `--disk`; the output was exact.
One new harm showed: where six nodes with no `--disk` share an ext4 that is too small for two snapshots each, the room kept for snapshots takes all of it, and no input gets in.
That case ran to its end before the fix.

A further tester reran the six nodes on one small ext4, which now finish with exact output. But the limit of five times the room brings the first stall back: two nodes, each alone on a file system of 135 MiB of which another file took 55, with snapshots of 18 MiB, stopped behind a backlog in 3 runs of 3.
The code before that limit passed 4 of 4, and a file system of 200 MiB 3 of 3. With only 65 MiB left, 1 run of 18 stalled although the room was allocated, which was not traced.
