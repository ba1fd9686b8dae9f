# B25: a silent slice followed a neighbour whose only digitiser had a wrong clock

## Status

Fixed for a slice that had heard its digitisers while that clock was wrong. Open if it had not: it started late, or the clock jumped in its silence. It takes an array of two or three slices.

In that case there are two clocks, and one is silent. That looks just like a slice whose digitisers have been dead for as long as the error, which output must not wait for. Only a trusted time of day could tell them apart.

## How it showed

One slice had one digitiser, 42 s ahead. The seven of the other were silent for three seconds, and their gateway wrote zeros up to the wrong clock. All that they sent next was late.

## Cause

With fewer than three other slices, a gateway that hears nothing follows the furthest.

## Fix

While it hears its own digitisers, it measures how far each such neighbour is ahead. In a silence it follows that neighbour, less this error (`gateway/following.rs`).

## Tests

`test_a_slice_that_falls_silent_...` in `tests/regressions/clients/test_gateways.py` failed before. `test_a_slice_that_starts_late_...` is marked as open.

## Cost

In an array of two or three slices, a gateway probes the controller four times a second for each neighbour that has one digitiser.

## What was tried and failed

Only weighed: to follow a lone digitiser after a minute, as within a slice. Each dead digitiser in such an array would then stop output for that minute.
