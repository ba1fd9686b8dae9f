# A541: A queued scan did not always inherit from the program that came to run before it

## Who found it

A lead from an independent test at 572a65b0, and reading the code for A469.

## How it showed, and its cause

A queued scan moved to another program only when that came between, and then kept the old contents up to the horizon in silence. It did not move at all if the scan before it was removed, or had no such table.

## Fix

After each order, every queued scan whose forebear has changed gets that one's live versions. If it is final there, the order is refused: [One forebear for each table](../forebears.md).

## Tests

- `a_queued_scan_inherits_from_the_one_that_runs_once_that_between_is_removed` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)
- `a_guest_does_not_come_before_a_scan_whose_gains_are_final_unless_told` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

Such an order may need `--drop`.
