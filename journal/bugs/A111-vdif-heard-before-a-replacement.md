# A111: Frames of VDIF that a gateway takes before it hears of a `replace` can be misread

## Status

Fixed.

## Who found it

A reading of the fix of [A103](A103-only-streams-took-detours.md), and then a test on real processes at 69461e10.

## How it showed, and its cause

It breaks P215. It takes a `replace` that changes the `unpack`, senders that fail to change their mode with it, and a gateway that is paused or cut off from the whole cluster meanwhile.
A paused gateway woke with 2-bit frames in its socket, and flagged 1,600 stretches as real that the new program unpacks as 4 bits.

A frame is checked once, when it is decoded, against the programs that the gateway knows of then. By reading, frames that wait in its buffer behind a backlog are not checked again either.

## Fix

The leader fences the slice's source before it commits an amendment that gives the main program another `unpack`.

1. It raises the source's incarnation, with no client as its opener, in the view that begins [the check of the ends](../../crates/protocol/src/controller/end_checks.rs). Nodes that have that view refuse the old incarnation's blocks.
2. Once all live nodes have it, it asks them what they hold. If the slice reaches beyond the change, the amendment is refused, as it was for stored frames before.
3. Until then no client can open the source. So a gateway that opens it has a view with the amendment, or with its withdrawal.
4. A gateway that learns of another `unpack` salvages all that it holds from that position on, also what it had sent in vain. A message between gateways states the revision of its sender's programs, and supplies that were checked against an outdated `unpack` are dropped.

To fence in the very commit would have been simpler. But a node that has yet to hear of that commit still takes the old gateway's blocks, and the leader would not know of them.

## Cost

Input pauses from the fence until the gateway has opened its source again, and waits in its buffer. A `replace` that keeps the `unpack` fences nothing.
With three nodes on four shared cores and a development build, a reader's longest gap was 0.37 to 0.47 s in 6 runs, against 0.06 to 0.09 s for a `replace` with the same `unpack`. No sample was lost.
At first every gateway of the slice was told to open the fenced source. With a standby they then fenced each other up to five times, and the gap reached 0.59 s. Now only the one with the least id is told.
A `remove --discard-unread` checks and fences nothing, as before.

## What was tried

One fix was built and undone. A gateway set a flag in its slice's record before it sent its first packed frame, and cleared it at a clean stop. While the flag was set, the leader refused a `replace` with another `unpack`.
That refuses every such change under a running gateway, even if the senders do change their mode. So it broke both cases of `test_two_bits_are_replaced_by_four`.

These were only considered:

- To check the held frames again when the news comes is not enough. A source sends blocks at once when it wakes, and input must go on without a controller (P41).
- To refuse the `replace` while a gateway is silent would refuse it after every stop between scans, since the slice's record does not say that its gateway has stopped.

## Tests

[test_unheard_replacement.py](../../tests/gateway/test_unheard_replacement.py)
