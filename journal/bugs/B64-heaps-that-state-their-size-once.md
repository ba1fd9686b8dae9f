# B64: `--join-heaps` joined no heap whose later packets leave out its size

## Who found it

A reading of the code at d8f0b98b.

## How it showed, and its cause

SPEAD allows that, but such packets were decoded alone, and salvaged for want of a timestamp.

## Fix

A heap takes its size from whichever packet states it. A packet that states none belongs to the heap if it fits.

## Tests

[test_odd_senders.py](../../tests/gateway/test_odd_senders.py), [spead.rs](../../crates/formats/tests/main/spead.rs)

## Cost

None is known. Speed was not measured.
