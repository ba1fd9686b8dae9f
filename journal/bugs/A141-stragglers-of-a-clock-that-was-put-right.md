# A141: While no controller answered, stragglers of a lagging clock were believed once it was put right

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The tester also wrote the fix, which nobody else has checked.

## How it showed

A gateway's only antenna was 1 s behind, and its packets were doubted. The controller was paused, and the clock was put right. Two copies of doubted packets came within 0.04 s, and were flagged as real.

## Cause

The first timely packet ended the antenna's lag, for the places before it too. With no controller, nothing else was known to have passed those.

## Fix

The lane notes where its lag ended. A late packet from before that place counts as overtaken.

## Tests

`a_clock_that_is_put_right_does_not_vouch_for_its_stragglers_while_no_controller_answers` in [scripted.rs](../../crates/gateway/tests/main/scripted.rs). It fails without the fix.
