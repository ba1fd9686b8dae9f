# F11: a pause with a few tokens in its middle shortened the lead

## Status

Fixed. It was what [F4](F4-lead-after-a-pause.md) left.

## How it showed

Found by [the outside check](../promise-check.md).

In the outside check's scene `leaderless`, with a lead of 5 s and a pause of 2.5 s, output went on for 3.8 s without a controller. Status showed the lead falling from 5.0 to 3.7 s in the 2 s after the pause.

## Cause

`Trail::pause_since` left a gap out of the pace only if it was over twice as long as any other. The last 764 tokens before the pause did not fill a frame, and were counted as ingested 1.2 s into it. That made two like gaps.

## Fix

A pause is the longest gap together with the steps on either side over which the stream moved at under a quarter of its mean pace. So it does not matter how many pieces it is cut into.

As before, two like pauses with a real stretch of the stream between them are part of the pace. So are a few tokens between two rests of over 3 s each, after which the lead is halved.

## Tests

`the_lead_outlasts_a_pause_with_a_few_tokens_in_it` in `controller/trail.rs`, which fails without the fix, and `test_output_outlasts_a_controller_that_dies_after_a_pause_with_a_few_tokens_in_it` in `tests/tables/test_horizon.py`.

## Cost

If the input slows to a trickle, the lead keeps the earlier pace for up to two leads, as it does after a pause.

## What was tried and failed

Nothing.

## Attacks

Nothing broke. Without the fix the unit test fails, and in the other test output went on for 3.4 s where 4 s are demanded, though on a machine too crowded for a verdict. With the fix it passed there.

By reading: a trickle before a burst can now pass for a pause, but the lead is still at most twice what the stream moved while its pace was measured, or what it was before. A pause that takes up all that time divides nothing by zero.
