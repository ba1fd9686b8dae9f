# A540: Live gains were forgotten by a scan that came with the same contents

## Who found it

A lead from an independent test at 572a65b0, which the test below confirmed.

## How it showed, and its cause

A version counted as set live only if it differed from what its table came with. So the scan after such a scan went back to its own default.

## Fix

The view records from where an heir's own contents are also inherited ones: [One forebear for each table](../forebears.md).

## Tests

- `live_gains_outlast_a_scan_that_came_with_the_same` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

None.
