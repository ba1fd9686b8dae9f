# B37: after one of two digitisers had died, a gateway that ended dropped the other's last heaps

## Status

Fixed.

## How it showed

Found by an independent tester, in an attack on the fix of [B33](B33-ending-in-doubt.md).

One of two digitisers died, and the other went on. At SIGTERM, or at its stop with `--close`, the last 85 of 2,000 heaps were dropped, and no count showed it. That is against P80 and P82.

## Cause

A dead digitiser counts as live for one `--wait`. What the survivor sends meanwhile is taken for an error of its clock, so the gateway's clock trails it by that for good. The end was cut 16 heaps beyond the clock.

## Fix

If no quorum is live, the cut goes on through all heaps that follow without a long gap (`spead/window.rs`).

## Tests

`a_receiver_that_ends_hands_over_the_last_heaps_of_a_survivor` (`crates/formats/tests/main/spead.rs`), which failed without the fix. The tester's six cases on real processes pass.

## Cost

If the survivor's clock really is a little ahead, and the others come back just as a successor takes over, they are late by that much.

## What was tried and failed

Nothing. To leave such a lead out of the error would have shortened the time for which the other digitisers may stall, so it was not tried.
