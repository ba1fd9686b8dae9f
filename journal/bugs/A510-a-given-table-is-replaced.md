# A510: A queued scan that was given a table computed with another

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

Given contents that equalled those in force, or the first ones, were linked to the old table like a default. The next `set` of that table replaced them. A guest that took over by `remove` had the same fault.

## Fix

The view records what was meant by each table's first contents, and given ones are never linked: [One forebear for each table](../forebears.md).

## Tests

- `given_contents_are_never_replaced` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)
- `given_contents_are_not_replaced_after_a_handover_either` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

Format: a new section of the control store.
