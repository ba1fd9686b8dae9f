# C27: with a standby and no controller, one missed heap stopped ingress

## Status

Fixed. It came with the fix of [B22](B22-gateways-pool-samples.md), and broke the promise that ingress and output go on without a controller.

## How it showed

The controller was paused, and output went on. The active gateway then missed three heaps of one antenna, and output stood still for the 15 s that were watched.

## Cause

The active gateway sends no zeros until it has heard from its standby, which it did only through the controller.

## Fix

The gateways of a slice also exchange their notices over a direct link (`gateway/link.rs`). A notice has its author's address, so they find each other through the controller, and then need it no more.
It also has the acknowledged position, without which a standby's backlog would fill. Each tries to call the other, and a link has one notice under way at a time.
The link is the usual mutual TLS, but the end that listens may have the right `feed`. Nobody who calls a node or a controller accepts that.

The way through the controller stays, and carries samples only while the link does not work. Without it, a firewall between two gateways would bring B22 back.

With no controller, a gateway that is silent may be dead, or may have lost only the link. Nothing tells these apart, and the one needs zeros where the other needs waiting (`Pool::advance`):

| the link | the active gateway, at a heap that it has missed |
|---|---|
| works | gets the samples, and goes on |
| worked until the controller went, or later | waits up to 10 s in all, and then goes on without the other, which is [B24](B24-silent-standby.md) |
| was down while the controller showed the other to be alive | waits for the controller or the link, or until its buffer is three quarters full. The gateways have logged a warning, if they had 10 s for that |

## Tests

In `tests/regressions/clients/test_gateway_pooling.py`: the three `test_with_no_controller_...`, for a missed heap, a dead standby and a link that is cut for three seconds; one with credentials and a link that opens only one way;
and two with no link. `gateway/pool.rs` has unit tests of each row, and `crates/net/tests/main/credentials.rs` one of the rights.

`test_waiting_for_a_standbys_samples_does_not_overflow_the_buffer` now runs with no link, since with one its buffer would never fill.

The outside check's scene `array` held in three runs. So did six runs of a harsher copy, which was not kept. There a gateway missed heaps for up to 5 s while every controller was paused or killed,
while the link was cut one way or both, while one or both gateways were cut off from the controllers, or while the link and the controllers were both away. Gateways on two real machines were not run.

An active gateway that hears *no* digitiser still needs a takeover, and so a controller. That is as it was before B22.

## Cost

- Each gateway listens on a TCP port, and has two more options, `--link` and `--advertise`. A pair exchanges 50 small notices a second.
- Format: the body of a notice has more fields, so the gateways of a slice must be of one release.
- If the link is cut for over 10 s in an outage of the controller, heaps that only the standby has become zeros. Before, they waited until the buffer was three quarters full.

## What was tried and failed

Nothing.
