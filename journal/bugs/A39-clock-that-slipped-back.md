# A39: samples of a clock that had slipped back were stored at the wrong time

## Status

Fixed, under a set array clock. A slip under `--wait` cannot be seen, and any slip can fill a hole that a lost packet left just before it.

## How it showed

Found by an independent tester. One clock of eight was 1 s behind, and the gateway named it as late. Still, `dump --salvage` merged its samples into the holes.
And when the controller and the active gateway were killed together, the standby flagged 83,968 of them as real.

## Cause

A packet was late only if its frame had been sent on. Any outage keeps frames open for longer, and so widened the error that a clock could get away with.

## Fix

A packet is doubted if it arrives over `--wait` behind a set clock, and no later packet of its antenna has come in time. If zeros are due at its place, it is salvaged,
whether or not its frame is still open. `dump --salvage` leaves it out.

## Tests

The two tests of a clock that slipped back in `crates/gateway/tests/main/staged.rs`.

## Cost

A right digitiser whose packets are all delayed by over `--wait` looks the same, unless it soon catches up. Its samples are only in the salvage file, where spead2 can read them.

## What was tried and failed

The first fix mended only the dump.
