# G12: on cores that other work starves, `add` and `drain` took over 25 s

## Status

Open, and not staged. Output flowed meanwhile.

## How it showed

Once each in [the outside check](../promise-check.md#after-the-fixes-of-groups-c-to-f), seeds 6300002 and 9612036, at a load of 250 to 430 on 32 cores. Plans stayed proposed for 10 to 20 s.

## Cause

Not traced. Nodes build kernels on a thread of niceness 12, which such a load would starve.

## Fix

None.

## Tests

None. Both seeds passed under less load.

## Cost

None.

## What was tried and failed

No fix was tried.
