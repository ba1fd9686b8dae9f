# D433: A lying reader can delay every switch and drain

Open, and not staged.

## Who found it

A reading of the manual and the journal at 572a65b0. It is what [D25](D25-lying-reader-keeps-an-old-plan.md) left.

## How it shows

A reader that claims to need the old plan delays each switch or drain until the last trial is over. No right should be able to harm another. No output is wrong or lost.

## The cause

The leader cannot tell such a reader from an honest one that trails, and gives both the same time.

## What was tried

No fix was tried.

## Tests

None. D25's tests show that the delay is bounded. None demands that there be none, and nothing was staged on real processes.
