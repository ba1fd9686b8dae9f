# C10: after a long `delay`, output waited for a frame that was never dealt

## Status

Fixed, together with the part of E12 in which one node got all the first units of a plan.

## How it showed

Found by the review of a789985, in its part on computation.

The last outputs of a closed stream never came. If the delay was longer than the disks' backlog, none came at all.

In the simulator, seed 131 of `stepping` stalled for 608 ms, while one node did the first ten units in turn (E12).

## Cause

A unit that goes to the holders runs at its home frame, which lies at a fixed offset from it. That offset came from the rate of the stream that the unit needs.
A delay puts a stream ahead of its rate, so the home lay the whole delay in the future, and frames are dealt only a span beyond the input.

Behind a delayed read the offset points far back, and all the units for which it pointed before the start had frame 0 for their home.

## Fix

`Compiled::home_frame` never goes beyond the unit's own positions. A unit whose offset points before the start stays at its own frame.

## Tests

- `compiler/tests/main/tasks.rs`: one test for each half. Both failed before.
- `tests/programs/test_delays.py`, and seed 131 in `sim/tests/main/switches.rs`.

## Cost

Nodes must agree on homes, so all must have this change.

## What was tried and failed

Nothing.

## Attacks

69 random chains of delays of up to 9,000 tokens, filters, changes of rate and state ran on three nodes, with 1 to 3,001 tokens of input. Most were asked to switch layout
a third of the way in. Each reached its end with the reference's bits.
