# C454: A snapshot that was lost with replaced nodes was never named

## Who found it

Independent tests of the input path and of the promises under load at 572a65b0.

## How it showed

Both holders of the snapshot came back empty, at once or a second apart. Output stopped for good, and nothing was missing.

## The cause

"Not known yet" counted as "not missing", and the surveys then ended. If the holders went one after the other, none began.

## The fix

[The census](../census.md) always runs, and tells unknown from missing.

## Tests

`a_snapshot_that_is_lost_with_replaced_nodes_at_rest_is_found_to_be_missing` in [lost.rs](../../crates/sim/tests/main/lost.rs).

## Cost

None.
