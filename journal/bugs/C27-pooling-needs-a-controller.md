# C27: with a standby and no controller, one missed heap stopped ingress

## Status

Fixed.

## How it showed

Found by an attack on the fix of [B22](B22-gateways-pool-samples.md).

The controller was paused, and output went on. The active gateway then missed three heaps of one antenna, and output stood still for the 15 s that were watched.

## Cause

The active gateway sends no zeros until it has heard from its standby, which it did only through the controller.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
The active gateway never waits for a standby. A standby that answers within `--wait` supplies the missed samples, with or without a controller. One that does not salvages them, as in [B24](B24-silent-standby.md).

## Tests

The tests whose names begin with `c27_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_with_no_controller_output_goes_on_without_a_standby_that_is_paused` in `tests/gateway/test_gateway_pooling.py` runs real processes.

## Cost

Samples no longer travel through the controller, so a standby needs its link.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open for a standby that falls silent while there is no controller, without refusing calls: it is paused, or its machine is dead or cut off. Output then waits at the first missed heap,
until either is back or the buffer is three quarters full. No fix is possible that loses nothing, since a live standby whose link is cut looks just the same.

A second review upheld that. The paused standby of the marked test has the missed heap, so output could go on only by losing it, which [B24](B24-silent-standby.md) forbids.
Its kernel still answers, but that is a reason to wait. A dead machine's does not, and neither does one behind a cut link.

Fixed otherwise. It came with the fix of [B22](B22-gateways-pool-samples.md), and broke the promise that ingress and output go on without a controller.

### The partial fix

The gateways of a slice also exchange their notices over a direct link (`gateway/link.rs`). A notice has its author's address, so they find each other through the controller, and then need it no more.
It also has the acknowledged position, without which a standby's backlog would fill. Each tries to call the other, and a link has one notice under way at a time.
The link is the usual mutual TLS, but the end that listens may have the right `feed`. Nobody who calls a node or a controller accepts that.

The way through the controller stays, and carries samples only while the link does not work. Without it, a firewall between two gateways would bring B22 back.

With no controller, a gateway that is silent may be dead, or may have lost only the link. Only a refusal tells these apart, and the one needs zeros where the other needs waiting (`Pool::advance`):

| the link | the active gateway, at a heap that it has missed |
|---|---|
| works | gets the samples, and goes on |
| is refused, at an address where the other has answered before | waits up to 10 s in all, and then goes on without the other, which has exited |
| is silent, or never worked | waits for the controller or the link, or until its buffer is three quarters full. Gateways that have had no link for 10 s beside a controller log a warning |

### Its tests

In `tests/gateway/test_gateway_pooling.py`: the five `test_with_no_controller_...`, for a missed heap, three standbys, a dead standby, a paused one (marked as open) and a link that is cut for 3 or 13 s; one with credentials and a link that opens only one way;
and two with no link. `gateway/pool/` has unit tests of each row, and `crates/net/tests/main/credentials.rs` one of the rights.

`test_waiting_for_a_standbys_samples_does_not_overflow_the_buffer` now runs with no link, since with one its buffer would never fill.

The outside check's scene `array` held in three runs. So did six runs of a harsher copy, which was not kept. There a gateway missed heaps for up to 5 s while every controller was paused or killed,
while the link was cut one way or both, while one or both gateways were cut off from the controllers, or while the link and the controllers were both away. Gateways on two real machines were not run.

An active gateway that hears *no* digitiser still needs a takeover, and so a controller. That is as it was before B22.

### Its cost

- Each gateway listens on a TCP port, and has two more options, `--link` and `--advertise`. A pair exchanges 50 small notices a second.
- Format: the body of a notice has more fields, so the gateways of a slice must be of one release.
- A firewall that *begins* to reject calls looks like an exit. If it does so both ways for over 10 s in an outage of the controller, heaps that only the standby has become zeros ([B24](B24-silent-standby.md)).

### What was tried and failed

To give up any gateway whose link had worked and was silent for 10 s. Output went on beside a dead machine, but a link that was cut for 13 s lost 160 stretches which the standby had.

### Attacks

That loss was staged and mended, and so was [one at the controller's return](B24-silent-standby.md#attacks). Three standbys that each heard one antenna alone lost nothing. The rest was only read:

- A caller needs `feed` or a member's credentials, and the gateway's random id, which only a probe with `feed` for the same run, inputs and slice gives. Seats are counted for each right, so others cannot take them.
  Without credentials the link keeps to loopback. A hostile holder of `feed` can give a false acknowledged position, and so make a gateway drop samples. It can fence the gateway anyway.
- A gateway that reaches the first controller over loopback advertises loopback. It can still call the others, which is enough, and they do not take the refusals there for its exit.
