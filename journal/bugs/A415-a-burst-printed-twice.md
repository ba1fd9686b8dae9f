# A415: A trigger that restarts on full disks can print a burst again with other numbers

Open, and not staged.

## Who found it

[An independent test of the search](../one-stage-finds-bursts.md#an-independent-test). The manual had it as a limit.

## How it shows

On disks too small for a sweep, 59 kills of the trigger lost none of 13 bursts, and repeated one with other numbers.

## The cause

On such disks the trigger must confirm tokens that a pending burst still needs. Its successor then judges that burst from a part of its sweep.

## What was tried

No fix was tried. A burst whose past has been confirmed away could be marked as partial, and keep its key, so that a repeat can be told.

## Tests

None. It came in one kill of 59, and no kill was aimed at that moment.
