# A32: an antenna that was named only once had its samples stored under antenna 0

## Status

Fixed.

## How it showed

Found by an independent tester. spead2's `get_heap()` leaves out items that have not changed, so only a digitiser's first heap named its antenna.
All its other heaps were stored under antenna 0, and flagged as real.

## Cause

The gateway took an absent antenna for 0. In SPEAD an item keeps its value until it is sent again.

## Fix

`spead/naming.rs`. A whole heap inherits its sender's antenna only while the chain back to the sender's first heap has no gap in heap numbers or timestamps,
no number has been reused, and the sender has named no other antenna. Any other such heap is salvaged, and the sender is named with the cure.
An absent antenna means 0 only where one heap covers the array.

## Tests

`crates/formats/tests/main/spead/naming.rs`, and `test_an_antenna_that_is_named_once_keeps_its_samples` in `tests/gateway/test_senders.py`.

## Cost

Such a sender leaves the stream at its first lost heap, or when its gateway restarts. From then on, only heaps that name their antenna are streamed.
A sender of antenna 0 that never named it must now do so.

## What was tried and failed

Heap numbers alone missed a sender that restarts with another antenna, and is not heard until it has counted up to the old number. So timestamps must continue too.
A chain that began at the naming heap was broken by an independent reader with one lost packet: two antennas share a socket, and the first one's name is lost.
The chain now begins at the sender's first heap, and the first unnamed heap is held for 0.1 s, in case another of the same time follows.
[The decision](../gateway-decoding.md) has the cases that are left.
