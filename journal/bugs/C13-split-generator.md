# C13: a stage with no `Read` killed every node when it was split

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on computation.

A generator that is independent along `channel=32` was driven by a stream with `channel=4`. Under `corner-turn` every node panicked.

## Cause

A slice applies to all of a stage's reads by name, so the task asked for `8..16` of an axis of 4.

## Fix

Such a stage no longer offers that axis to plans (`lang/src/check/signature.rs`). Its own loop still takes it for lanes. The graph now refuses any
stage whose independent axis has two lengths ([A5](A5-axis-with-two-lengths.md)), so no other kind can do the same.

## Tests

`exec/tests/main/axes.rs`, `a_generator_matches_the_reference_whatever_the_axes_of_its_driver`, which failed before; and the case on a cluster in `tests/programs/test_computation.py`.

## Cost

The stage cannot be split along that axis. Renaming the axis in either place lets it be.

## What was tried and failed

Nothing.

## Attacks

A generator with state and two independent axes ran on three nodes under `corner-turn` and `unfused`. Its drivers had one axis shorter, one longer, or the two lengths swapped.
All eight runs matched the reference, and no node died.
