# A90: A wrongly stamped packet with the same ends passes for a copy

## Who found it

An independent test of the fix of [B63](B63-one-repeated-or-lost-packet-keeps.md), which caused it. The test passes at d8f0b98b.

## How it showed, and its cause

It breaks P105. It takes a loss, a clock that steps back, and packets whose first and last 32 bytes are always the same, as when the edges of a band are blanked.
One antenna lost a second. Its clock later ran 3 s behind for 1.2 s, and stamped ten places that had arrived and then the lost ones. `dump --salvage` put those samples of another time into the hole.

A place that is stamped twice with other bytes is the sign of a wrong clock. A packet's fingerprint has only its place and 32 bytes of each end, so those ten packets passed for copies.

## Fix

The fingerprint has a CRC-64 of all of a packet's samples.

## Tests

[test_false_copies.py](../../tests/gateway/test_false_copies.py)

## Cost

Another pass over each packet. Speed was not measured.
