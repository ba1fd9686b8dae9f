# C32: on small disks, output waited for slow nodes although the quick ones could carry the load

## Status

Fixed. It was G7.

## How it showed

Who first found it is not recorded. The review of a789985 took it from [the entry on the tuner's phases](../tuner-phases.md).

First [on real processes](../tuner-phases.md#still-open). In the simulator, four of six nodes run at a twentieth of their speed, a frame comes every 20 ms and takes 25 ms, and input is kept for 2 s.
With room for about 60 frames on each disk, output was over 25 s late in two seeds of four. With room for 150 it was at most 2 s late.

## Cause

The dealer (`controller/dealer/mod.rs`, `choose`) puts a node last once it holds its share of the window, however slow the others are.
So all three candidates of a frame were slow. Those frames held the floor, which kept the quick nodes full.

## Fix

A spare needs no room to take a task over. So a node that is full, but far quicker than any that is not, becomes the spare.
The changes for [C26](C26-crawl-behind-full-disks.md) let it fetch the input in time.

## Tests

`dealing::small_disks_do_not_make_output_wait_for_slow_nodes` in the simulator, and a unit test of the dealer. Over 12 seeds the worst delay is now 4.7 s.
The case on real processes was not run again.

## Cost

Such frames cross the network once more. If one of their holders is late, the block goes to a spare that is fuller than the others, and may be refused there.

## What was tried and failed

Nothing.

## Attacks

Only read. The new spare is never an excluded node or a holder, and keeps to the rule about hosts. If it refuses a block, the source goes on to other nodes.
