# C67: on the smallest disks, sources that restart often can still stop input

**Status.** Fixed. Input stopped, and the simulator found no other promise broken.

**How it showed.** The fix of [A47](A47-freed-input-and-a-store-gone-back.md) moved the times of syncs, and seed 23 of `the_smallest_disks_still_do_when_sources_restart` stalled.
The stall is older than that fix. Program 34 was run with 30 restarts, at each interval from 280 to 399 ms.
It stalled in 8 of those 120 runs with input freed at once, as before, and in 4 with the fix.

**Cause.** We listed the disks at four stalls. Program 34 keeps 0.7 s of input for dumps, and that took half of each disk. Later frames, with up to four copies, took the rest.
The argument of [C37](C37-restarts-on-the-smallest-disks.md) counts all earlier input as room for the front, because it will be freed. Kept input was not freed until the stream moved.

**Fix.** A node reports when it has no room even for the front. If that is so of all nodes but one, and the floor needs more input, the controller frees an eighth of the kept input.
It frees more only once those nodes have done so and are still full.

**Tests.** `room::the_tightest_program_still_does_at_every_interval_between_restarts` runs those 120 intervals. On the two builds before the fix, 6 and 4 of them stalled. Now none does.

**Cost.** One more field in a node's report. A dump can reach less far back after the disks have been full.

**What was tried and failed.** The fix of [C69](C69-refusals-starve-older-copies.md) did not end the stalls.
Nodes could also reserve room for all the kept input. We did not build that, because a source could then get far less ahead of one that is away.
