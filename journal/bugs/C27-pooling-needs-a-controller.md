# C27: with a standby and no controller, one missed heap stops ingress

## Status

Open. It breaks the promise that ingress and output go on without a controller. It came with the fix of [B22](B22-gateways-pool-samples.md), which stays, because that bug lost samples and this one delays them.
Both could be kept with a link between the gateways. That was not tried.

## How it showed

The controller was paused, and output went on. The active gateway then missed three heaps of one antenna, and output stood still for the 15 s that were watched.

## Cause

The active gateway sends no zeros until it has heard from its standby, which it does only through the controller. It goes on when that is back, or when its buffer is three quarters full ([B26](B26-crowded-buffer.md)).
Meanwhile the samples are in the gateways' memory only. A gateway with no standby does not wait.

## Fix

None.

## Tests

`test_with_no_controller_output_goes_on_...` in `tests/regressions/clients/test_gateway_pooling.py`, marked as open.

## Cost

None.

## What was tried and failed

Nothing.
