# A15: after a fill, real samples were flagged as zeros

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the clients.

A gateway died with samples stored and their flags still to come. `retune fill` kept the samples and gave them flags of zero, so the output `real` was wrong.

## Cause

The filler knew nothing of the tie between the two inputs.

## Fix

A gateway notes on its samples which input has their flags. Before that input is filled, a *stand-in* source reads the missing flags off the stored samples, with the code that a takeover uses
(`complete_flags` in `gateway/mend.rs`). It goes on until the samples are being filled themselves or have ended, so the order of the two fills does not matter.

## Tests

`test_flags_agree_with_the_samples_after_a_fill` in `tests/gateway/test_gateways.py`.

## Cost

A fill of flags takes one more survey, and the controller's process reads the samples whose flags are missing. The note on a gateway's source is longer.

## What was tried and failed

Nothing.

## Attacks

A gateway was killed or left running, with nodes paused or not, while its samples, its flags or both were filled in either order. It came back 0 to 1 s later. That was done 54 times, about half of them
with `fill_after` as well. Every flag agreed with its samples, and the other slice lost nothing.
