# C67: on the smallest disks, sources that restart often can still stop input

**Status.** Open. Input stops, and the simulator finds no other promise broken.

**How it showed.** The fix of [A47](A47-freed-input-and-a-store-gone-back.md) moved the times of syncs, and seed 23 of the test below stalled.
The stall is older than that fix. Program 34 was run with 30 restarts, at each interval from 280 to 399 ms.
It stalled in 8 of those 120 runs with input freed at once, as before, and in 4 with the fix.

**Cause.** Not found. It looks like a rest of [C37](C37-restarts-on-the-smallest-disks.md). In seed 23 no write went over the disk's allowance, so kept input was not in the way.

**Tests.** `room::the_smallest_disks_still_do_when_sources_restart` in the simulator, with the same seeds and workload as before. Its mark excuses one stall.

**What was tried and failed.** Nothing.
