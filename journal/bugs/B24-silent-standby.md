# B24: a standby that is silent for seconds cannot supply what only it has heard

## Status

Open. For a paused standby no fix is possible: it cannot be told from one that hangs for good, and output must not wait for that. Any other timeout only moves the line.
For one that runs, and is cut off only from the controller, a link between the gateways would help. That was not tried.

## How it showed

The standby was paused, with three heaps in its socket that the active gateway had missed. They were stored as zeros, and flagged as such.

## Cause

The active gateway waits 10 s for samples that a silent gateway has announced, and 2 s for those that it may have heard since (`gateway/pool.rs`). Notices travel only through the controller.

## Fix

None.

## Tests

`test_a_standby_that_is_paused_for_long_...` in `tests/regressions/clients/test_gateway_pooling.py`, marked as open.

## Cost

None.

## What was tried and failed

Nothing.
