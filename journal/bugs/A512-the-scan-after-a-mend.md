# A512: The scan after a mend lost the mend's gains

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

A failed scan stays the main program while its monitor runs. The next scan took that one's table, which no stage used any more.

## Fix

A table that an output uses comes first, and the latest program's before older ones: [One forebear for each table](../forebears.md).

## Tests

- `the_scan_after_a_mend_has_the_gains_that_were_set_for_that` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

None.
