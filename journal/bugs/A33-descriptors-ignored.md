# A33: samples were misread although their descriptors said what they were

## Status

Fixed.

## How it showed

Found by an independent tester, with spead2. Big-endian samples were stored with their bytes swapped, 16-bit samples as twice as many of 8 bits,
and an array in Fortran order scrambled. A little-endian timestamp put sample 256 at 65,536. All were flagged as real.

## Cause

The gateway ignored descriptors.

## Fix

`spead/descriptor.rs` reads both forms of descriptor, for the samples, the timestamp and the antenna. A sender that describes any other layout than the input's is refused.
Its packets are salvaged with their descriptors, and it is named with what was found and what is needed.

## Tests

`crates/formats/tests/main/spead/descriptors.rs`, `tests/gateway/test_descriptors.py`, and `test_heaps_that_are_described_otherwise_than_the_input_are_salvaged` in `tests/gateway/test_senders.py`.

## Cost

The first packets of a sender with no descriptors are held for 0.1 s. A flat array has no axes to check, and one of unsigned bytes no type either.

## What was tried and failed

A heap with no stated size and more samples than described was cut to the described length, and the rest was dropped. It is now refused.
PySPEAD describes big-endian samples as little-endian, and the first fix believed it. Its descriptors are now known by the width of their axes.
[The decision](../gateway-decoding.md) says why nothing is converted.
