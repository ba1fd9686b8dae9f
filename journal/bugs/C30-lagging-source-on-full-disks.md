# C30: with state and too few disks left, a lagging source holds ingress

## Status

Open. It was G5. The output that came was exact.

## How it showed

One of two sources of an `accumulate` ran to the limit of ingress, on six disks of 16 MiB. Four nodes were drained, and the other two filled up with copies. Then the second source began.
Output stopped at token 288 of 4,000 in each run, and status said that a disk's allowance was used up. With `copy` in place of `accumulate`, all came.

## Cause

With state the floor moves a whole interval of snapshots at a time, and the late source's part of one interval is larger than [the headroom](../headroom.md).

## Fix

None yet. Adding a node should end the stall; that was not tried.

## Tests

`tests/regressions/storage/test_lagging_source.py`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
