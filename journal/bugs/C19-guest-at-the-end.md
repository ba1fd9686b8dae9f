# C19: the reader of a guest that started at the end of the stream waited for ever

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on flow and memory.

The guest had a table and initial tokens, so it had outputs although it got no input. They never came.

## Cause

Those firings lie just after the guest's start. The horizon covered only what lay before the end of the input.

## Fix

Once every input has ended, the horizon covers at least one position more.

## Tests

`tests/guests/test_guest_at_the_end.py`.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

Guests with up to 5,000 initial tokens started at the end, one position before it, at an end within a frame, and beyond the end. Every reader finished.
Those beyond the end got nothing, and the others as many tokens as the reference gives.
