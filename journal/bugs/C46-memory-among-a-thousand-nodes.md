# C46: among 1,000 nodes, one of little memory goes beyond it under overload

## Status

Open. No process ran out of memory, and every output was exact.

[A later mend](../waiting.md#memory) takes what the process needs beyond its share out of the cache. Among 1,000 nodes, one still reached 52.5 MB, and the overload has not been run again.

On [1,000 real machines](../thousand-machines.md), nodes of 1 GB took at most 206 MB when calm, and 813 MB through a partition. Small ones were not tried there.

With 100 nodes, the build before the fix of C57 stays within its memory too, so a pass at that size shows nothing.

## How it showed

Found by the runs of 1,000 nodes that were made for [E13](E13-switches-on-a-thousand-nodes.md) and [G1](G1-overload-of-a-thousand-nodes.md). Who made them is not recorded.

In the runs of [E13](E13-switches-on-a-thousand-nodes.md) and [G1](G1-overload-of-a-thousand-nodes.md), nodes with `--memory 52MB` peaked at 50 to 51 MB while all was well. Under overload they reached 55 to 66 MB.
In the same scenario a789985 took 63 MB with no fault, and 67 MB under overload.

## Cause

A node sets 20 MiB aside for its code, stacks and heap, whatever the size of the cluster. The view, the plans and the links grow with it, and are not counted.

## Fix

[The fix of C57](../true-memory.md) takes whatever the process needs beyond its share out of its caches and new work, so it may have ended this too.
In one run of the same overloads with 100 nodes on two cores, at 10 MB/s, a development build peaked at 51.0 MB of 52. The test with 1,000 nodes has not been run since, so it keeps its mark.

## Tests

`test_nodes_stay_within_their_memory_through_an_overload` in `tests/large/test_thousand_nodes.py`, marked as open. It is too large for the test command.

## Cost

None.

## What was tried and failed

Nothing.
