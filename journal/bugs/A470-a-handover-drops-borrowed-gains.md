# A470: A handover by `remove` dropped live gains that the main program borrowed

## Who found it

An independent test of the clients' record at 572a65b0, on real processes. A second test found it too.

## How it showed, and its cause

`replace` looked at the tables that the main program's outputs use, but `remove` only at those that it owns.

## Fix

Both ask the same function: [One forebear for each table](../forebears.md).

## Tests

- `a_handover_does_not_drop_the_gains_that_the_main_program_borrows` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

Such a `remove` is refused.
