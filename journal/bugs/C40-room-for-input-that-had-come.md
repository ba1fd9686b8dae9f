# C40: ingress stopped short of its limit, and status did not say why

## Status

Fixed. It came with the fix of [C30](C30-lagging-source-on-full-disks.md), and was in no release.

## How it showed

Who found it is not recorded.

With state, nobody reading, and three disks of 48 MiB, ingress stopped at frame 22 of the 24 that its limit allowed, with the disks two thirds full. Status said only that nothing had been acknowledged.

## Cause

A node kept room for its share of the input near the floor, less what it held of that. But what lay on other nodes, and what packing had saved, was never going to come.

## Fix

Input that has no gap before it may borrow that room (`node/headroom.rs`). By the time that the floor needs more input, it has been freed or is itself near.
Only input that is ahead of a missing frame must leave the room free.

## Tests

`a_long_stream_stays_within_the_allowances` in `crates/cli` failed five times of five without the fix. It is unchanged.
The second test of `tests/storage/test_lagging_source.py` guards against the failed fix below.

## Cost

Once a disk has only that room left, it takes one frame for each commit of the controller.

## What was tried and failed

To keep room only for the near frames that were not yet acknowledged. An attack brought C30 back with it, in three runs of three: where the near frames had packed into
almost nothing, the floor rose and freed no room for the next. The present fix passed that case six times of six, and has not been attacked further.

## Attacks

The borrowing held. By the time that the floor waits for a frame, all input before it is near or freed, and acknowledged, so any copy beyond the second can go.
It was the room that it borrows from which fell short: further copies of near input could take it, and it did not provide for the loss of a node. That was [C37](C37-restarts-on-the-smallest-disks.md),
whose rule has taken the place of this one. Input with no gap before it still leaves nothing for others.

The attacks in the simulator ran against that new rule, and not against the old. A source stayed away for 5 s while nobody read: on 2.5 times the least disks with a node lost (36 seeds),
and on 4 times the least with up to four nodes asked to drain and four restarts (32 seeds). None stalled.
