# B106: The leader kept a vote from inside a burst, and timely heaps were doubted

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The tester also wrote the fix, which nobody else has checked.

## How it showed

Heaps of 0.64 s left in bursts, and `--wait` was 0.1 s. At the start of a run with no fault, a gateway with one antenna of three doubted 59 timely packets of its first two heaps. This was seen once.

## Cause

This is from reading, and the test stages it. The leader kept the vote that would last longest, and a report's delay adds to that time.
So a slow report from inside a burst outlasted the quicker ones that had the burst's end. The clock was set most of a heap too low until the next heap voted.

## Fix

A live vote that has gone further also replaces the one that the leader has.

## Tests

`a_slow_report_from_inside_a_burst_does_not_hide_the_vote_of_its_end` in [clocks.rs](../../crates/gateway/tests/main/clocks.rs). It failed before the fix.
