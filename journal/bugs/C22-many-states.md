# C22: with thousands of states, a switch froze every node

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on large programs.

A chain of 5,000 `smooth` stages on three nodes, with a backlog of 50 frames. After `switch` all nodes fell silent, and now and then they did so with no switch.
With 2,000 stages and a live stream, a switch stalled output for 0.6 to 0.9 s.

## Cause

Three costs on the event loop grew with the number of states twice over.

1. Each change of routing sorted all requests by position, and `Graph::position_of` walks every stage. There is a request for each state of each wanted unit.
2. To keep one state, the cache of results looked through the newest values of all the others.
3. Every wanted unit asked for all its states at once, however far off it was.

## Fix

A request for carry is sorted by the position that it already has (`pull/ask.rs`). The cache has an index by chain and unit (`node/results.rs`).
Only a bounded stretch of units asks for carry at a time, as [C7](C7-replay-of-state.md) describes.

## Tests

`tests/switches/test_many_states.py`. Its three tests of this bug failed before, and pass now.

## Cost

None that was measured. Making a task still walks every stage, so a turn of the event loop grows with the stages times the tasks that a reader asks for at once.

## What was tried and failed

Nothing. No program of more than 5,000 states was run.
