# A546: A replacement dropped a live table in silence once its program had retired

## Who found it

[The model of the manual](../a-model-of-the-manual.md), in a run of 10,000 sequences.

## How it showed, and its cause

In a pause between two scans, the first one retires, and its stages no longer name their tables. So none counted as in use, and a replacement without that table was not refused.

## Fix

All the tables of a retired stage's program count as used.

## Tests

`a_live_table_is_not_dropped_in_silence_after_its_program_has_left` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

None.
