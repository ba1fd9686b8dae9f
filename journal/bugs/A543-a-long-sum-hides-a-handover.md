# A543: A guest did not become the main program if the last sum reached beyond a queued scan

## Who found it

[The model of the manual](../a-model-of-the-manual.md).

## How it showed, and its cause

Whether a program had left any of its term was judged by where its last firing ended. If that was beyond the next scan's start, `remove` succeeded, but the guest was not the main program, and nobody checked its tables. With `--next` it was refused.
Likewise, a program that only had its last tokens to finish was offered as the next one.

## Fix

Both go by the turns of the tokens. The model then found that a sparse input changed hands only where an output of another input ended. All of a program's outputs now count.

## Tests

- `a_guest_takes_over_although_the_last_sum_reaches_beyond_the_scan_that_is_queued` in [ends.rs](../../crates/sim/tests/main/orders/ends.rs)

## Cost

None.
