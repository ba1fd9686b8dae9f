# C12: a gateway exited in the middle of a takeover

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the clients.

The loser of a race to take over exited with "the outcome is unknown". So did a standby whose controller was away for 15 s during its takeover, and its backlog went with it.

## Cause

`is_deposed` did not look inside `OutcomeUnknown`, and `Gateway::run` took an absent controller for a fatal error.

## Fix

In both cases the gateway stands by, and tries again. A third way to exit was found by reading: if another gateway wrote between the opening of the two sources, there seemed to be
flags without samples. That too now counts as being deposed, if the source says so within a second.

## Tests

`test_gateways_that_contend_...` and `test_a_standby_outlasts_an_outage_...` in `tests/gateway/test_gateways.py`, and `test_gateway_races.py` beside it.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

The third way was staged, by holding up the connection of one source while the other gateway took its place back. Before the fix the gateway exited with "has flags for samples that were never fed". Now it stands by, and nothing is lost.
