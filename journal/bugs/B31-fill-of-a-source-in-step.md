# B31: with `fill_after`, a healthy source that was in step with another input was replaced by zeros

## Status

Fixed.

## How it showed

Found by an independent tester of the clients.

A program had a second input with a token only `every` so many positions. Both sources had sent all up to one position, and rested together. One was declared absent, against P70,
and up to 61,440 of its samples became zeros. No fault was needed.

## Cause

One figure, the frames that a source had reached, stood both for how far it had got and for what it owed. For a sparse input that is the frame of its next token, which nobody has reached.
And a frame that one input had begun counted as whole, although the other had no token in that part of it.

## Fix

A source trails only if its next token lies before one that another source has had acknowledged. Zeros go no further than the frame of such a token (`controller/absence.rs`).

## Tests

In `tests/ingest/test_sparse_inputs.py`: the four cases of `test_sources_that_rest_in_step_are_not_filled`, and `test_an_absent_source_is_filled_as_far_as_a_sparse_one_has_got_and_no_further`. All failed without the fix.

## Cost

If the only source that is present is a sparse one, the others are filled a period at a time, and no longer a period ahead.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes in all six cases, and the new tests also passed on one core beside eight busy loops.
The fix brought a new hang: if the only source left is sparse and its period is longer than the disks hold, an absent source is never filled, by `fill_after` or by `retune fill`.
That showed four times of four, and not before the fix or with a short period.
