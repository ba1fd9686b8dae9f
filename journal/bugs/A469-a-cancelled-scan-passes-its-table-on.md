# A469: A scan that cancelled a queued one ran with default gains

## Who found it

An independent test of the clients' record at 572a65b0, on real processes.

## How it showed, and its cause

The new scan inherited from the main program at its start, by the succession as it was before the order. That was the scan which it cancelled.

## Fix

Every order asks one function, with the succession as the order leaves it: [One forebear for each table](../forebears.md).

## Tests

- `a_scan_that_cancels_another_inherits_from_the_one_that_runs` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

What was set for a cancelled scan carries over only with `--carry`.
