# B27: replacing a stage left tokens in neither output

## Status

Fixed, if the guest is added before the old output is removed, as the guide says. It was first listed as G2, and is in group B because tokens were lost when it was staged.

## How it showed

Found by the review of a789985, in its part on computed values and their handover.

By reading, and then staged. A guest that repeats a stage with a window of 8 tokens was added at a position, and the old output was removed at the same one. Seven tokens were in neither output.

## Cause

A removed output has what can be computed from the input before its end. A guest begins with the first token whose turn is not before its start. Behind a stage that peeks, or between two tokens, those differ.

## Fix

If a plain `remove` names the very position at which a guest starts upstream of the output, the output ends just late enough to have every token before the first of the guest (`Graph::handover`). `remove` returns that position.

## Tests

`an_output_that_is_handed_over_reaches_the_first_token_of_the_guest` in `crates/stages/tests/main/amendments.rs`.
On real processes: `test_a_guest_takes_over_from_a_stage_that_peeks_without_a_gap` in `tests/guests/test_guest_programs.py`, which fails without the fix.

## Cost

Such a `remove` ends later than it was asked to, by the reach of its stages.

## What was tried and failed

Nothing.

## Attacks

Two stages that peek in a row, with a reach of more than a frame, were replaced by a guest, and that by another 99 positions later. One `remove` was repeated.
The three outputs joined to the reference. If `remove` comes before `add`, its end is already promised to readers, so the guest must start earlier by the reach of the stages.
