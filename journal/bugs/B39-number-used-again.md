# B39: a heap whose number had just been used was dropped, and no count showed it

## Status

Fixed.

## How it showed

Found by an independent tester, in an attack on the fix of [A30](A30-restart-in-a-gateways-pause.md).

A digitiser restarted and counted from 1 while its gateway was paused. Every packet arrived, but 20 heaps of 50 became flagged zeros, against P79 and P80.

## Cause

A whole heap is remembered for `--wait`, so that repeats of its packets are ignored. The gateway's clock had stood still, and it took the new heaps for repeats.

## Fix

The gateway was [rebuilt](../gateway-that-does-not-guess.md).
Heap numbers play no part in placing a packet that carries its timestamp and antenna. It is a repeat only if its place already has samples.

## Tests

The tests whose names begin with `b39_` in `crates/gateway/tests/main/staged.rs` stage it against the state machine.
`test_a_digitiser_that_restarts_inside_a_heap_makes_no_heap_of_two` in `tests/gateway/test_gateway_packets.py` runs real processes.

## Cost

None.

## Earlier attempts

The rest of this file describes the first gateway, as it was in bccd3e95. That code has gone, and so have many of its tests.

### What was left open

Open. Such heaps are still dropped, but they are now counted as `incomplete`.

### The partial fix

Only the count (`spead/heaps.rs`).

### Its tests

`a_heap_is_kept_although_its_number_has_just_been_used` (`crates/formats/tests/main/spead/ends.rs`), which is marked as this bug, and checks the count.

### Its cost

None.

### What was tried and failed

A packet with another timestamp began a new heap under that number. That kept these heaps, but another independent tester got 30,695 wrong samples from a sender that gives all its heaps one number and loses packets. It was undone.
