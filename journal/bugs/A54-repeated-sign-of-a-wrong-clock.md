# A54: a repeated packet cleared a wrong clock during a silence

## Status

Fixed.

## How it showed

Found by an independent tester. Seed 1710 broke "nothing from the past" in two layouts, once the fix of [F32](F32-full-buffer-doubts-late-packets.md) had changed its timing. A clock was 0.19 s behind, and one of its packets was salvaged as merely late.

## Cause

The doubt after a sign of a wrong clock begins with the next packet, so that it outlasts a silence. The network had repeated the sign, and that copy counted as the next packet.

## Fix

A copy counts as no packet.

## Tests

`a_sign_of_a_wrong_clock_outlasts_a_silence_although_the_network_repeats_it` in `crates/gateway/src/ledger.rs`.
