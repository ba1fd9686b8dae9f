# G8: a forced switch of `kurtosis` to `unfused` once stalled for 1.3 s, and overstepped the memory

## Status

Open. A stall of 0.57 to 0.87 s now shows on a busy machine, and its cause has not been found. The memory was not overstepped again.

## How it showed

In the harness, as [switch-stalls.md](../switch-stalls.md#left) says.

Later, with [the forecast](E6-slow-frames-on-one-core.md) and [the trial](E7-slow-links.md): four nodes of 3 GB at 100 MB/s went to `unfused` and back to `dealt`, twice.
Three runs of three stalled, for 0.87, 0.71 and 0.57 s. With no switch, `unfused` had 0.06 s and `dealt` 0.13 s, in one run each. Other work took three quarters of the cores in all five.
The peak was at most 1.8 GB a node.

## Cause

Not traced. In the two runs that were read, every long gap came within two outputs of the cut *back to `dealt`*, and none on the way to `unfused`.
A guess: on such cores both plans take over 400 ms over an output, so the forecast lets the switch through, and the old plan is too slow to hide a late first unit.

## Fix

None.

## Tests

`tests/regressions/switches/test_kurtosis.py`, which is marked as open. It may pass on quiet cores, where it has not been run.

## Cost

None.

## What was tried and failed

Earlier tries to reproduce it, in which all nodes shared four cores with other work. Gaps include the time between frames.

| antennas, nodes, a frame every | `--memory` in MiB | the forced switch | peak in MiB | longest gap before, and after |
|---|---|---|---|---|
| 512, 6, 2 s | 1,907 and 2,048 | refused for memory | 1,437 | |
| 512, 6, 2 s | 2,400 | made | 1,438 | 2.1 s, 2.6 s |
| 64, 3, 0.5 s | 256 | refused for memory | 173 | |
| 64, 3, 0.5 s | 345 | made | 173 | 0.5 s, 0.6 s |
| 64, 3, 0.5 s, beside three other clusters | 360 | made | 209 | 1.1 s, 1.1 s |
| the same | 420 | made | 289 | 0.9 s, 2.5 s |

No node overstepped its memory. Two of the longer gaps may be the stall, or may be the other work. A verdict needs six cores of their own, at half the program's full rate.
