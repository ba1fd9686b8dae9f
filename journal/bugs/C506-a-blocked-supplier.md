# C506: One blocked supplier stopped the stream for good, if none was idle

## Who found it

An independent test of the connectors at 572a65b0.

## How it showed

Four suppliers had equal slices, and the `samples` of one no longer returned. Output never went on. A paused process was replaced within a second.

## The cause

Its source still reported, so the slice was only late. A late slice goes to nobody who would then have a third more than the others.

## The fix

A slice that has stored nothing for 5 s, and trails the others, is rescued. See [one supplier's trouble](../one-suppliers-trouble.md).

## Tests

`test_a_blocked_supplier_is_relieved_although_none_is_idle` in [test_suppliers.py](../../tests/ingest/test_suppliers.py), and three tests of stalled slices in [supply/tests.rs](../../crates/protocol/src/controller/ingest/supply/tests.rs)

## Cost

A supplier whose `samples` takes over 5 s longer than the others' loses its slice. Each such move begins `fill_after` anew.
