# G13: on cores that other work starves, switches had gaps of 0.6 s

## Status

Open, and not staged. No control shows whether the same gaps come with no switch.

## How it showed

In [the outside check](../promise-check.md#after-the-fixes-of-groups-c-to-f), at a load of over 300 on 32 cores, the scene `guests` had four gaps of 0.52 to 0.64 s in switches.
In `checks/promises`, on shared cores too, output fell to 11% of its rate in one switch to `fetched` behind a backlog.

## Cause

Not traced. Workers are niced, and the sleeper by which the check knows a busy machine is not.

## Fix

None.

## Tests

None. On quieter cores the longest stall of that scene was 0.27 s.

## Cost

None.

## What was tried and failed

No fix was tried.
