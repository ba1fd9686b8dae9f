# A142: While no controller answered, a clock that fell behind and was put right was believed

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The tester also wrote the fix, which nobody else has checked.

## How it showed

While the controller was paused, a gateway's only antenna fell silent, came back 1 s behind, and was put right 1.8 s later. All 90 wrong packets were flagged as real, as with c374c22e. With a controller, all were doubted.

## Cause

A late heap became overtaken only when a count had shown that no majority was as late. With no count it waited, and then its antenna's next timely packet vouched for it, across any gap.

## Fix

A timely packet vouches so only for a heap whose vote still lasts. An older heap, and the late ones after it, need a run without gaps. The same scene then doubted all 90, in five runs of five.
A lag that is put right within a vote's time, 0.3 s by default, is still believed. It arrives just as a short delay of the whole array with a loss does.

## Tests

`while_no_controller_answers_a_lagging_antenna_is_believed_only_if_it_fills_every_place` in [scripted.rs](../../crates/gateway/tests/main/scripted.rs) runs the wrong clock and a real delay.
