# C32: on small disks, output waits for slow nodes although the quick ones could carry the load

## Status

Open. It was G7. Nothing is lost, and no answer is wrong.

## How it showed

First [on real processes](../tuner-phases.md#still-open). In the simulator, four of six nodes run at a twentieth of their speed, a frame comes every 20 ms and takes 25 ms, and input is kept for 2 s.
With room for about 60 frames on each disk, output was over 25 s late in two seeds of four. With room for 150 it was at most 2 s late.

## Cause

By reading: the dealer (`controller/dealer/mod.rs`, `choose`) puts a node last once it holds its share of the window, however slow the others are.
The frames that the slow nodes then get hold the floor, which keeps the quick ones full.

## Fix

None yet.

## Tests

`dealing::small_disks_do_not_make_output_wait_for_slow_nodes` in the simulator. Its mark excuses only the delay on the small disks.

## Cost

None.

## What was tried and failed

No fix was tried.
