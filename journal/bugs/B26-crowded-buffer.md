# B26: a gateway whose buffer was nearly full wrote zeros for what its standby held

## Status

Fixed. A buffer is finite, so a gateway whose link is down or too slow must still choose in the end between the heaps that it has missed and all those that are coming. It gives up the first.

## How it showed

Found by the author of the fix of [B22](B22-gateways-pool-samples.md), who wrote it down as a limit of that fix.

Two gateways took 100 MB/s for four seconds, with buffers of 256 MiB, and each missed another fifth of the heaps. 6% of the samples became zeros. When each missed 1%, none did.
A missed heap that waited for an [absent controller](C27-pooling-needs-a-controller.md) filled the buffer too.

## Cause

Samples crossed the controller 128 KiB at a time. That filled the buffer, and at three quarters the gateway stopped waiting. A takeover is faster, but helps only where one gateway has all that the other lacks.

## Fix

Samples take the [link between the gateways](C27-pooling-needs-a-controller.md), 2 MiB for each round trip, so waiting for them does not fill the buffer.
If hanging nodes have filled it, a gateway with a link still waits for its standby. From seven eighths on it waits only 0.1 s, for a whole backlog at once.

## Tests

`test_a_gateway_with_a_crowded_buffer_...` and `test_a_buffer_that_hanging_nodes_have_crowded_...` in `tests/gateway/test_gateway_pooling.py`, and `a_crowded_buffer_waits_...` in `gateway/pool/`.

The first case was run again, on three cores: 5.5% of the samples were zeros without the link, and none in two runs with it, which needed no takeover. Higher rates were not run.

## Cost

A standby with a link takes over when it is 2 MiB ahead, and not 128 KiB.

## What was tried and failed

To wait regardless, which the first fix of [B22](B22-gateways-pool-samples.md) did by mistake. The buffer overflowed, and every antenna lost samples.

## Attacks

Only the tests were checked. The one that showed the bug now has a link, and so never fills its buffer. `test_a_buffer_that_hanging_nodes_have_crowded_...` covers that in its place.
`test_waiting_for_a_standbys_samples_...` has no link, so it fills the buffer as it did before.
