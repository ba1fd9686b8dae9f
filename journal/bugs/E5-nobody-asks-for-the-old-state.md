# E5: nobody asks for the old plan's state while the new plan waits for memory

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on switches with state.

Switches of `bandpass` on four nodes of 200 MiB stalled `beams` for 1.3 to 4.5 s.

## Cause

At the commit, the request for the next bandpass moved to the new plan. It was all that drove the old plan's chain of held tokens, so those tasks were withdrawn.
Short of memory, the new plan's task waited for up to 2 s before it asked for anything. The chain stood short of the cut, and then caught up ahead of all other work.

## Fix

The first task of a lane does not wait for the old plan if it has or follows state (`node/work/admission.rs`). The chain's newest carry is [pinned](E2-state-evicted-in-a-switch.md) meanwhile.

## Tests

`tests/switches/test_held_tokens.py`. The longest stall in 16 switches was 1.87 s before, and 0.10 s after this fix and that of E2 together. Neither was tried alone.

## Cost

Such a task is admitted up to 2 s sooner, beside the old plan's.

## What was tried and failed

Nothing.
