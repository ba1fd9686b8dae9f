# E8: a slow guest stalled its host

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on switches.

A guest that filled 40% of five nodes, and took one core 1.6 s over a frame, was accepted. The host's output stalled for 1.6 s, not at the cut but 2 s later, where the guest began.

## Cause

The guest was fused into the host's task, which then took that long. The new plan had answered by then, so the old one no longer stood in.

## Fix

The forecast of [E6](E6-slow-frames-on-one-core.md) makes `add` choose a plan that splits the frame, or refuses the guest if none will do. If the guest's cost is hidden,
as in a `while` loop, [the trial](E7-slow-links.md) bridges the step: a plan's answers count only once its guest has begun.
Since [E16](E16-guest-that-never-passes-its-trial.md) a guest is not fused with its host at all.

## Tests

`tests/switches/test_guest_stalls.py`. Both guests are added, with a worst stall of 0.27 s.

## Cost

A guest can be refused, even with `--force`. The next switch or guest waits until this one has begun and passed.

## What was tried and failed

Nothing. A guest of hidden cost is bridged but never called off, and only for outputs without state, and if it begins within four of a reader's windows and 20 s.
