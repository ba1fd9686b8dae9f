# F10: 40 GB/s and 1,000 machines were never reached

## Status

Open. It has no test, since one would need hundreds of machines.

## How it showed

200 machines held 22 GB/s with an earlier design, and 66 nodes of the present design held [13 GB/s](../many-sources.md). Nothing has run on more than 600 machines.
1,000 nodes have run only as processes on one machine, and [in a model](../../docs/scale.md).

## Cause

At 22 GB/s the limit was the link of the slowest source. What limits the present design on so many machines is not known.

## Fix

None. It needs work on speed, and real machines.

## Tests

None.

## Cost

None.

## What was tried and failed

Nothing since a789985.
