# F29: `dump --salvage` leaves out a late stretch that came among timely packets

## Status

Open. It breaks P105. No sample is wrong or lost: the salvage file has the exact bytes.

## How it showed

Found by an independent tester. The outside check's scene `salvage` failed in both of its runs, with the seeds 974965 and 720678. It had passed before [A45](A45-overdue-packets-of-a-wrong-clock.md) was fixed.

A stretch of an antenna's heaps comes 3 s late, at its natural pace, among that antenna's timely heaps. In the first run the dump had zeros for 98 of 185 such heaps. It had the last 0.4 s of each stretch.

## Cause

An overdue packet is believed only if its antenna's packets run from it without a gap into a timely one, and it waits 0.4 s for that (`gateway/src/backlog.rs`).
The gap closes only with the stretch's last packet. Any that came over 0.4 s before that one has been salvaged as doubted by then.

## Tests

`a_late_stretch_that_comes_among_timely_packets_is_not_doubted` in `crates/gateway/tests/main/staged.rs`, and that scene.

## What was tried and failed

No fix was tried. A clock that has slipped back sends no timely packets. So timely ones that run without a gap across an overdue packet's arrival could vouch for it.
