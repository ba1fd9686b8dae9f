# C17: a unit with over 1 GiB of output was never delivered

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on flow and memory.

`repeat` by 4,100 with the default frame: the reader waited for ever, with no error.

## Cause

A unit was asked for under one name, and an answer is one message, whose body may have 1 GiB.

## Fix

`Router::route` halves any name that is too large, between tokens or else within one. That covers outputs, needs and carry alike.
A node lets as much wait on one link as it has memory, if that is over 2 GiB, since all the parts of a result are sent at once.

## Tests

`tests/memory/test_large_unit.py`, and a unit test in `route.rs`. A need, a carry or a single token of over 1 GiB was not run, nor a unit of over 2 GiB.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

With the limit on a part lowered to 64 bytes, so that all larger names are divided, the simulator's `the_first_seeds_keep_every_promise` passes.
At 200 bytes, so did the 26 scripted cases and endings that there was time for. That was a passing change, and is no test.
