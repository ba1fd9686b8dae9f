# E16: a host stalls beside a slow guest whose plan never passes its trial

## Status

Open. No output was wrong or lost. It was seen only in the simulator.

## How it showed

The test of [E15](E15-stand-in-behind-a-slow-guest.md) ends its stream before the trial ends. With a longer stream, the host stalled for 0.5 to 2 s in 8 to 10 of 48 seeds.
The guest takes one core 2.4 s over a frame, which is 60% of five nodes. Most stalls came as the trial ran out, about 20 s after the `add`.
With three readers, a few came well inside it: two of 120 seeds stalled for 0.56 and 0.81 s.

## Cause

Not traced. The guest is fused into the host's tasks, so the new plan has gaps of its own, of up to 2.5 s, and the trial never ends well. An `add` cannot be called off, so at last the old plan leaves, and those gaps show.
They may be no longer than the plan's with no switch, but they are the guest's doing. That does not explain the stalls inside the trial.

## Fix

None. A plan in which the host's outputs do not wait for the guest's stages would be one.

## Tests

`slow_plans::a_slow_guest_does_not_stall_three_readers_up_to_the_end_of_its_trial` in the simulator, marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
