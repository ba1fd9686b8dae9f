# G13: on cores that other work starves, switches had gaps of 0.6 s

## Status

Open. Gaps of 0.62 to 1.14 s came back in [a later check](../promise-check.md#after-the-last-fixes), at a load of over 300, after the fixes of [G12](G12-orders-on-starved-cores.md) and [E15](E15-stand-in-behind-a-slow-guest.md).
The same seeds stalled for 0.16 s at most with less beside them. The fall in rate behind a backlog was not staged.

## How it showed

Found by [the outside check](../promise-check.md).

In [the outside check](../promise-check.md#after-the-fixes-of-groups-c-to-f), at a load of over 300 on 32 cores, the scene `guests` had four gaps of 0.52 to 0.64 s in switches.
In `checks/promises`, on shared cores too, output fell to 11% of its rate in one switch to `fetched` behind a backlog.

## Cause

Mostly the starvation itself: with no switch the same stage has gaps of over 0.5 s too. They grow with the number of busy loops, as they would if each thread on an output's way waited for its turn. That is inferred.
In some runs the longest gap in switches was two or three times that before them. What a switch adds was not traced.

## Fix

None.

## Tests

`test_switches_do_not_stall_on_starved_cores` in `tests/large/test_starved_cores.py` is marked as open, and runs only when named. Four nodes and their clients share two cores with 60 busy loops on each.
A frame of 4 ms comes every 0.1 s. It watches 10 s with no switch, and then three switches, which take longer. These are its longest stalls in three runs of each, on a machine that was busy besides:

| loops on each core | in switches | with no switch |
|--:|---|---|
| 40 | 0.55, 0.34, 0.40 s | 0.61, 0.44, 0.55 s |
| 60 | 0.72, 1.54, 0.30 s | 0.56, 0.52, 0.36 s |
| 80 | 0.63, 1.03, 0.69 s | 0.60, 0.58, 0.77 s |

With 25 loops, one run at a load of about 1,000 had 4.0 s in switches and 0.53 s without. Five others had 0.46 s at most in switches.

Lighter stages do not show it. These were run once each, beside ten busy loops on each of six cores:

| stage | longest stall in switches | with no switch |
|---|--:|--:|
| the scene `guests` with the same seed, 6200011: 7 switches and 10 guests | 0.20 s | |
| four nodes, a frame of 4 ms every 0.2 s, five switches | 0.11 s | 0.12 s |
| the same, a frame of 25 ms every 0.5 s, four switches | 0.17 s | 0.17 s |

## Cost

None.

## What was tried and failed

No fix was tried.
