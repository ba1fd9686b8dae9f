# G8: a forced switch of `kurtosis` to `unfused` once stalled for 1.3 s, and overstepped the memory

## Status

Not reproduced, and not fixed. It has no test. The tries were at a low rate on a busy machine, so they do not show that the stall is gone.

## How it showed

In the harness, as [switch-stalls.md](../switch-stalls.md#left) says.

## What was tried and failed

All nodes shared four cores with other work. Gaps include the time between frames.

| antennas, nodes, a frame every | `--memory` in MiB | the forced switch | peak in MiB | longest gap before, and after |
|---|---|---|---|---|
| 512, 6, 2 s | 1,907 and 2,048 | refused for memory | 1,437 | |
| 512, 6, 2 s | 2,400 | made | 1,438 | 2.1 s, 2.6 s |
| 64, 3, 0.5 s | 256 | refused for memory | 173 | |
| 64, 3, 0.5 s | 345 | made | 173 | 0.5 s, 0.6 s |
| 64, 3, 0.5 s, beside three other clusters | 360 | made | 209 | 1.1 s, 1.1 s |
| the same | 420 | made | 289 | 0.9 s, 2.5 s |

No node overstepped its memory. Two of the longer gaps may be the stall, or may be the other work. A verdict needs six cores of their own, at half the program's full rate.
