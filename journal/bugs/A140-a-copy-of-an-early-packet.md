# A140: A delayed copy of an early packet was believed

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The tester also wrote the fix, which nobody else has checked.

## How it showed

One clock of five was 0.6 s ahead, and the network repeated 30% of the packets, up to 1.5 s later. Of its 451 packets, 18 were flagged as real, although each had first come early. c374c22e stored 15.

## Cause

Each arrival was judged by itself. The simulation's judge excuses this, since it goes by a packet's latest arrival.

## Fix

A lane remembers the fingerprints of its early packets too, and the places of their heaps. A copy is counted as repeated, and the original's verdict stands.
That memory is bounded. A constant signal from a clock that has been put right sends the same bytes as such a copy, so it stays in salvage. The manual states both limits.

## Tests

The two tests in [scripted.rs](../../crates/gateway/tests/main/scripted.rs) whose names begin with `a_copy_`. Both failed before the fix.
