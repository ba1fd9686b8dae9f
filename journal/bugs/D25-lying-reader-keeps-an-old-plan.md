# D25: a lying reader kept an old plan for ever, and put off drains and switches

## Status

Fixed. No output was wrong, lost or held up.

## How it showed

Found by an attack on the fix of [D13](D13-lying-reader-calls-switches-off.md).

In the simulator, one of two readers went on saying that it lived on the oldest plan.

- In a program without state, the second switch after that was refused in 4 of 4 seeds, as three plans were in force. That came with the fix for [D13](D13-lying-reader-calls-switches-off.md).
- In a program with state, a drain was not done after 45 s in 2 of 4 seeds. By the code, that was so before D13's fix too.

## Cause

The plan that is kept for a complaining reader had no limit of time. Nor has a plan in the middle of the three, while a reader says that it has yet to pass the newest. So neither went.
With state, any reader beyond the cut that named an old plan kept that plan, and a drain waits until only one is left.

## Fix

`must_clear_old_plans` in `controller/trial.rs`: once the 20 s of the last trial are over, such a reader keeps no old plan while a drain waits or the view is full.

## Tests

In `slow_plans::` of the simulator, `a_liar_cannot_keep_the_view_full_of_plans` and `a_liar_cannot_put_a_drain_off`. Both failed without the fix. Nothing was staged on real processes.

## Cost

An honest reader that still needs the old plan after those 20 s loses it to a drain or a full view, and then has the new plan's own gaps.
A liar can still delay each switch or drain until the last trial is over.

## What was tried and failed

Nothing. With state, a reader that trails behind the cut and advances still keeps its plan, as it always did. It holds the floor too, which is within its right.
