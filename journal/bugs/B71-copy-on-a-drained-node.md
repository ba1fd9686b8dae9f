# B71: `status` counted a copy on a drained node as a second one

## Who found it

An independent test of storage at d8f0b98b, by reading.

## How it showed, and its cause

One of three nodes was drained, and another was then killed. `status` counted 29 of the last node's 60 blocks as single, since the drained node still had the other 31. But a drained node may be turned off at any time.
The killed node was still shown to be in doubt, so `status` was not all clear.

## Fix

A drained node's copy counts for no block, table or snapshot in `status`. It is still read, and still repaired from.

## Tests

[test_copies_on_a_drained_node.py](../../tests/storage/test_copies_on_a_drained_node.py), and [repair.rs](../../crates/protocol/src/node/storage/repair.rs)

## Cost

None is known.
