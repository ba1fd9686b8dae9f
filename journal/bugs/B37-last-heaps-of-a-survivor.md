# B37: after one of two digitisers had died, a gateway that ended dropped the other's last heaps

## Status

Fixed.

## How it showed

Found by an independent tester, in an attack on the fix of [B33](B33-ending-in-doubt.md).

One of two digitisers died, and the other went on. At SIGTERM, or at its stop with `--close`, the last 85 of 2,000 heaps were dropped, and no count showed it. That is against P80 and P82.

## Cause

A dead digitiser counts as live for one `--wait`. What the survivor sends meanwhile is taken for an error of its clock, so the gateway's clock trails it by that for good. The end was cut 16 heaps beyond the clock.

## Fix

The clock notes how much of its lead each digitiser gained while the quorum stood still, and the cut goes that much further (`spead/clock.rs`). A lead that it had before is still not believed.

## Tests

`a_receiver_that_ends_hands_over_the_last_heaps_of_a_survivor` (`crates/formats/tests/main/spead.rs`), which failed without the fix. `a_receiver_that_ends_does_not_follow_a_survivor_whose_clock_is_ahead` is its counterpart. Both testers' cases on real processes pass.

## Cost

None.

## What was tried and failed

The first form went on through all heaps without a long gap, if no quorum was live. Another independent tester found that it missed digitisers that stop less than `--wait` apart, as at the end of an observation: 44 heaps were lost.
