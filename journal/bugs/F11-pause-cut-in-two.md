# F11: a pause with a few tokens in its middle shortens the lead

## Status

Open. It is what [F4](F4-lead-after-a-pause.md) left. It costs only time, and only if every controller is lost within two leads of the pause.

## How it showed

In the outside check's scene `leaderless`, with a lead of 5 s and a pause of 2.5 s, output went on for 3.8 s without a controller. Status showed the lead falling from 5.0 to 3.7 s in the 2 s after the pause.

## Cause

`Trail::pause_since` leaves a gap out of the pace only if it is over twice as long as any other. The last 764 tokens before the pause did not fill a frame, and were counted as ingested 1.2 s into it. That made two like gaps.

## Fix

None yet. Long gaps that follow each other with less than a frame between them might count as one.

## Tests

`test_output_outlasts_a_controller_that_dies_after_a_pause_with_a_few_tokens_in_it` in `tests/regressions/outside/test_horizon.py`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
