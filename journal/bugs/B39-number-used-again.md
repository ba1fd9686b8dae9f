# B39: a heap whose number had just been used was dropped, and no count showed it

## Status

Fixed. Nobody has attacked the fix.

## How it showed

Found by an independent tester, in an attack on the fix of [A30](A30-restart-in-a-gateways-pause.md).

A digitiser restarted and counted from 1 while its gateway was paused. Every packet arrived, but 20 heaps of 50 became flagged zeros, against P79 and P80.

## Cause

A whole heap is remembered for `--wait`, so that repeats of its packets are ignored. The gateway's clock had stood still, and it took the new heaps for repeats.

## Fix

A packet with another timestamp begins a new heap under that number (`spead/heaps.rs`).

## Tests

`a_heap_is_kept_although_its_number_has_just_been_used` (`crates/formats/tests/main/spead/ends.rs`), which failed without the fix.

## Cost

None.

## What was tried and failed

Nothing.
