# A143: The first reply of a new leader widened the clock by the whole outage

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The tester also wrote the fix, which nobody else has checked.

## How it showed

While the controller was being started again, one clock of six was 2.5 s ahead for a second. When the controller was back, 48 of those packets were flagged as real. This was seen once.

## Cause

This is from the gateways' counts and from reading, and the test stages it. The call had waited through the outage, so its reply's time was known only to within seconds.
The majority was slightly beyond the clock's upper bound, which therefore moved to the vague end. All heaps that were waiting as early were then believed. The manual's "two round trips" covered this only by the letter.

## Fix

A set clock takes only the time from a new leader's first reply, as the leader takes nothing from the first report.

## Tests

`a_call_that_has_waited_for_a_new_leader_does_not_widen_the_clock` in [scripted.rs](../../crates/gateway/tests/main/scripted.rs). It failed before the fix.
