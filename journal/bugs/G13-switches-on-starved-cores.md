# G13: on cores that other work starves, switches had gaps of 0.6 s

## Status

Open. The fall in rate behind a backlog was not staged. The gaps did not come back when starved cores were staged after the fixes of [G12](G12-orders-on-starved-cores.md) and [E15](E15-stand-in-behind-a-slow-guest.md).
Gaps of 0.62 to 1.14 s did come back in [a later check](../promise-check.md#after-the-last-fixes), at a load of over 300, so they are open too. The same seeds stalled for 0.16 s at most with less beside them.

## How it showed

In [the outside check](../promise-check.md#after-the-fixes-of-groups-c-to-f), at a load of over 300 on 32 cores, the scene `guests` had four gaps of 0.52 to 0.64 s in switches.
In `checks/promises`, on shared cores too, output fell to 11% of its rate in one switch to `fetched` behind a backlog.

## Cause

Not traced. G12 is the likely one, as it cost a niced worker several turns for each task on a shared core. The stage below was not run without that fix.

## Fix

None.

## Tests

None, since no stage shows it. These were run once each, beside ten busy loops on each of six cores:

| stage | longest stall in switches | with no switch |
|---|--:|--:|
| the scene `guests` with the same seed, 6200011: 7 switches and 10 guests | 0.20 s | |
| four nodes, a frame of 4 ms every 0.2 s, five switches | 0.11 s | 0.12 s |
| the same, a frame of 25 ms every 0.5 s, four switches | 0.17 s | 0.17 s |

## Cost

None.

## What was tried and failed

No fix was tried.
