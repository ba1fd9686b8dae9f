# B26: a gateway whose buffer is nearly full writes zeros for what its standby holds

## Status

Open. With the buffer three quarters full, to go on waiting loses more. What is left to try is to keep it from filling, with a link between the gateways that is faster than notices and needs no controller.

## How it showed

Two gateways took 100 MB/s for four seconds, with buffers of 256 MiB, and each missed another fifth of the heaps. 6% of the samples became zeros. When each missed 1%, none did.
A missed heap that waits for an [absent controller](C27-pooling-needs-a-controller.md) fills the buffer too.

## Cause

Samples cross the controller 128 KiB at a time. A takeover is faster, but helps only where one gateway has all that the other lacks.

## Fix

None.

## Tests

`test_a_gateway_with_a_crowded_buffer_...` in `tests/regressions/clients/test_gateway_pooling.py`, marked as open.

## Cost

None.

## What was tried and failed

To wait regardless, which the first fix of [B22](B22-gateways-pool-samples.md) did by mistake. The buffer overflowed, and every antenna lost samples.
