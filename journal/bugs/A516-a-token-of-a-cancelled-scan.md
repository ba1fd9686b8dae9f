# A516: A reader got a token of a scan that was then cancelled

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes. It is the first case that [A150](A150-removal-before-an-initial-token.md) left.

## How it showed, and its cause

The token needed no input. The first choice of an end allowed for such tokens, but the last check did not, and the input had reached the scan's start between the two.

## Fix

Both ask `earliest_end`.

## Tests

- `a_scan_is_not_cancelled_once_its_first_token_can_have_been_read` in [ends.rs](../../crates/sim/tests/main/orders/ends.rs)

## Cost

None.
