# E434: On 200 calm machines, three switches of five stalled for up to 1 s

Open, and not staged.

## Who found it

[A run on 200 machines](../moving-sources-at-scale.md) at 18 GB/s.

## How it shows

Five switches stalled for 617, 488, 575, 1,007 and 438 ms. The worst gap with no switch was 507 ms. [A later run](../last-runs-on-200.md) stalled too.

## The cause

It was not traced on those machines. [A model](../what-a-switch-adds.md) shows what a switch adds.

## What was tried

What the model showed was mended, and the later run still stalled.

## Tests

None. It takes 200 machines.
