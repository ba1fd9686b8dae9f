# B37: after one of two digitisers had died, a gateway that ended dropped the other's last heaps

## Status

Fixed.

## How it showed

Found by an independent tester, in an attack on the fix of [B33](B33-ending-in-doubt.md).

One of two digitisers died, and the other went on. At SIGTERM, or at its stop with `--close`, the last 85 of 2,000 heaps were dropped, and no count showed it. That is against P80 and P82.

## Cause

A dead digitiser counts as live for one `--wait`. What the survivor sends meanwhile is taken for an error of its clock, so the gateway's clock trails it by that for good. The end was cut 16 heaps beyond the clock.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
The gateway no longer measures a pace. The array clock coasts at `sample_rate` when digitisers die, so a survivor's packets are placed as they come. A stop closes up to the furthest of them, and salvages whatever is left.

## Tests

The tests whose names begin with `b37_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.

## Cost

None.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open in part. The last 43 to 60 heaps are still dropped, and counted in `held_samples`, if the digitisers stop in turn and their pace was measured too low: after a long stall, or where heaps come swapped in pairs.
A further independent tester found that. `the_last_heaps_are_handed_over_if_digitisers_stop_in_turn_after_a_long_stall` is marked as this bug. To leave stalls out of the pace was not tried.

### The partial fix

The clock notes how much of its lead each digitiser gained while the quorum stood still, and the cut goes that much further (`spead/clock.rs`). The whole lead counts if it is no more than three times `--wait` at that digitiser's pace, since delays and deaths can give a right clock two.
A greater lead that it had before is still not believed: see [B38](B38-strays-at-a-stop.md).

### Its tests

`a_receiver_that_ends_hands_over_the_last_heaps_of_a_survivor` (`crates/formats/tests/main/spead.rs`), which failed without the fix. `a_receiver_that_ends_does_not_follow_a_survivor_whose_clock_is_ahead` is its counterpart. `the_last_heaps_are_handed_over_if_digitisers_stop_in_turn` and the test after it (`spead/ends.rs`) failed with the second form. The testers' cases on real processes pass.

### Its cost

At its end a gateway follows a clock that is ahead by up to three times `--wait`. That can delay the end by as much. If all fall silent just then, and come back at once, they can be late for its successor by up to twice `--wait`.

### What was tried and failed

The first form went on through all heaps without a long gap, if no quorum was live. Another independent tester found that it missed digitisers that stop less than `--wait` apart, as at the end of an observation: 44 heaps were lost.

The second form counted only what was gained while the quorum stood still. An independent tester, in an attack on it, found that digitisers that stop in turn wipe that gain, as the median steps from one to the next.
Of four, the last lost 46 heaps, and of eight, 70. A survivor lost 35 if the dead one's packets had trailed.

### Attacks

By an independent tester, on real processes.
The six cases that showed the bug pass. If one of two digitisers stopped only 0.12 s before the other, the gateway still dropped the last 44 heaps uncounted, at SIGTERM and with `--close`, as it did before the fix.
Nothing was dropped when they stopped 0.02 s or 0.6 s apart.

Final form: the six cases with two digitisers that stop 0.02 to 0.6 s apart pass. If three of four stopped 40 ms apart, or seven of eight 10 ms apart, the survivor's last 46 to 71 heaps were dropped, and 35 if the first of two to stop had trailed by 0.1 s.
That was so in 12 of 12 runs, at SIGTERM and with `--close`, and `held_samples` showed it. The first form of the fix passes those cases.

Third form: the ten cases with digitisers that stop in turn or trail pass, and so do a stream with 20% loss and a very short one.
The survivor's last 43 to 60 heaps were still dropped, in 4 of 4 runs, if its pace was measured too low: after all had stalled for 10 s and gone on from their timestamps, or when heaps came swapped in pairs.
The form before drops them too, and `held_samples` shows it.
