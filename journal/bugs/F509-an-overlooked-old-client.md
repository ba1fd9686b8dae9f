# F509: An old client that was overlooked in an upgrade hangs, and `status` does not name it

Open.

## Who found it

An independent test of upkeep at 572a65b0.

## How it shows

A `feed`, `read`, `tables --follow` or gateway of the old release runs on through an upgrade with one stop. It prints nothing and does not end. `status` says that all run the new release. Only the servers' logs show a refused caller, by its port. A client that is started afterwards does say why.

## The cause

A client that has begun takes a refused handshake for an outage. The leader lists only the releases of callers that it has let in.

## What was tried

No fix was tried. The leader could count the callers that it has lately refused for their version, and name them in `status` and `upgrade`.

## Tests

`test_an_old_client_that_was_overlooked_is_named_or_says_why` in [test_operating_overlooked_client.py](../../checks/finds/operating/test_operating_overlooked_client.py).
