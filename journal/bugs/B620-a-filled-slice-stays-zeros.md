# B620: A supplier's slice that had been filled stayed zeros for good

## Who found it

An independent test of the clients at 8602a251. No release had it.

## How it showed

With `fill_after`, a supplier was killed and started again 5 s later. It never got its slice back, and raised nothing.

## The cause

A slice that gets further is not rescued, since the nodes may hear a source that the leader does not. The filler's progress counted as that.

## The fix

Zeros count as no progress. That alone would make fill and rescue take turns while a digitiser is out, each time with a stall, and with one more thread that waits in `samples`.
So a supplier reports the slices whose failed sources its caller still holds, and is not given those. When one leaves that list, or a supplier starts, the slice is tried at once. Other tries come at doubling intervals.

To ask a supplier for samples before its source opens would need no tries at all. But the position is known only once the source is open, and Rust's callers would need a second interface.

## Tests

`test_a_filled_slice_is_sent_again_once_it_has_samples` in [test_suppliers.py](../../tests/ingest/test_suppliers.py), and three tests of fills in [supply/tests.rs](../../crates/protocol/src/controller/ingest/supply/tests.rs)

## Cost

Protocol. Each supplier that is tried in vain holds up output for `fill_after`. A new leader tries once, which also ends an operator's fill.
