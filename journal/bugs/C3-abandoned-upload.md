# C3: one abandoned upload of a table made a later `set` stop output

## Status

Fixed.

## How it showed

`add` of a guest with a table of 32 MiB was refused. A later `set` of a small table succeeded, and output stopped just after its position.

## Cause

The staged version stayed in the view. Nodes asked only for the first four missing chunks in the view's order, which were the abandoned ones that nobody had.

## Fix

Nodes fetch the versions that have a position first, and staged ones in turns, the newest first. The controller drops the staged tables of a guest that it refuses, and any that no request has named for 30 s.

## Tests

`tables_that_are_never_uploaded_do_not_hold_up_later_updates` in `crates/sim/tests/main/names.rs` hung on one seed of eight without the fix.
On real processes: `tests/regressions/control/test_abandoned_tables.py`.

## Cost

A client that is held up for over 30 s between staging a table and asking for its position is refused, and must try again.

## What was tried and failed

Nothing.
