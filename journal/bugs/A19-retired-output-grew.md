# A19: a removed output grew when it was retired

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on computed values and their handover.

An output had 1,000 tokens, since its input had ended, and was removed at 5,120. Once it had left the plan it counted as having 5,120, and a reader that had all of it was told of a loss.

## Cause

A removal records a count as if no input ended. `front` lowered it through the reads of the stages, and retirement cleared those.

## Fix

A retired stage keeps them as `former_reads`, which only `front` looks at. So retirement changes no count, at any position and for any ends.

## Tests

`retirement_changes_no_count` in `crates/stages/tests/main/amendments.rs` failed without the fix. The simulator checks the same at every retirement.
On real processes: `tests/guests/test_retired_length.py`.

## Cost

Working out a front still visits the reads of retired stages. No format changes.

## What was tried and failed

Nothing.

## Attacks

64 fresh seeds with uneven ends, trailing readers and 122 retirements. It held.
