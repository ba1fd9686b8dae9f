# B44: a standby dropped the samples of a clock that had slipped back

## Status

Fixed for packets that are over `--wait` behind a set clock.

## How it showed

Found by an independent tester. Two clocks were 1 s behind while the active gateway was stopped. Eight of their heaps were neither stored nor salvaged. The stream had other samples as real in those places, so the manual's promise allowed it.

## Cause

A standby cannot compare a packet with bytes that it has released, and took any packet for a real place as a copy.

## Fix

A packet that arrives behind the array clock is salvaged, as the active gateway does. A standby that is only slow to read is not affected, since arrivals are the kernel's.

## Tests

`a_standby_salvages_what_only_it_hears_of_a_clock_that_has_slipped_back` in `crates/gateway/tests/main/staged.rs`.
