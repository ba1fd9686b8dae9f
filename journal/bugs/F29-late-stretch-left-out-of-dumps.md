# F29: `dump --salvage` leaves out a late stretch that came among timely packets

## Status

Fixed. It broke P105. No sample was wrong or lost: the salvage file had the exact bytes.

## How it showed

Found by an independent tester. The outside check's scene `salvage` failed in both of its runs, with the seeds 974965 and 720678. It had passed before [A45](A45-overdue-packets-of-a-wrong-clock.md) was fixed.

A stretch of an antenna's heaps comes 3 s late, at its natural pace, among that antenna's timely heaps. In the first run the dump had zeros for 98 of 185 such heaps. It had the last 0.4 s of each stretch.

## Cause

An overdue packet is believed only if its antenna's packets run from it without a gap into a timely one, and it waits 0.4 s for that (`gateway/src/backlog.rs`).
The gap closes only with the stretch's last packet. Any that came over 0.4 s before that one has been salvaged as doubted by then.

## Fix

What is believed has not changed, only how long a packet may wait for its evidence. If timely packets of its antenna ran without a gap across its arrival, it waits while more overdue ones come, for up to 10 s.
A clock that has slipped back leaves a gap there, and gets no longer wait.

## Tests

`a_late_stretch_that_comes_among_timely_packets_is_not_doubted` in `crates/gateway/tests/main/staged.rs`, and that scene.

## What was tried and failed

Timely packets could vouch for an overdue one outright, which would also cover a late stretch that has a loss in it. That was not built: a second sender of the same antenna, with a slow clock, would then be believed in every hole.
