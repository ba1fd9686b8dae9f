# A111: Frames of VDIF that a gateway takes before it hears of a `replace` can be misread

## Status

Open.

## Who found it

A reading of the fix of [A103](A103-only-streams-took-detours.md), and then a test on real processes at 69461e10.

## How it showed, and its cause

It breaks P215. It takes a `replace` that changes the `unpack`, senders that fail to change their mode with it, and a gateway that is paused or cut off from the whole cluster meanwhile.
A paused gateway woke with 2-bit frames in its socket, and flagged 1,600 stretches as real that the new program unpacks as 4 bits.

A frame is checked once, when it is decoded, against the programs that the gateway knows of then. By reading, frames that wait in its buffer behind a backlog are not checked again either.

## What was tried

One fix was built and undone. A gateway set a flag in its slice's record before it sent its first packed frame, and cleared it at a clean stop. While the flag was set, the leader refused a `replace` with another `unpack`.
That refuses every such change under a running gateway, even if the senders do change their mode. So it broke both cases of `test_two_bits_are_replaced_by_four`.

These were only considered:

- To check the held frames again when the news comes is not enough. A source sends blocks at once when it wakes, and input must go on without a controller (P41).
- To refuse the `replace` while a gateway is silent would refuse it after every stop between scans, since the slice's record does not say that its gateway has stopped.
- What is left to try is for the leader to fence the slice's source in the commit that changes the packing. The gateway must then check what it holds before it opens the source again.

## Tests

[test_unheard_replacement.py](../../tests/gateway/test_unheard_replacement.py)
