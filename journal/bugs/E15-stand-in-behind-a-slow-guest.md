# E15: the old plan's stand-in waited behind a slow guest, and the host stalled

## Status

Fixed. The fix below has since been replaced by that of [E16](E16-guest-that-never-passes-its-trial.md), which covers this case too.

## How it showed

Found by the project's own timed tests.

As one of the failures of [G14](G14-gaps-in-timed-tests.md), which was taken for a slow machine. A guest of hidden cost was added, and the host stalled in three runs of seven, for up to 0.73 s.

## Cause

The guest is fused into the host's task, so [the trial](E7-slow-links.md) asks the old plan for each late output. That task takes 5 ms, and is meant to overtake the guest's.
But the guest's tasks had never been timed, or only before the guest began, so they counted as short. They went out of turn, which ranks above all else, and took the one place that a node has beyond its cores.
Output then waited until another holder took the task over. A node that had never timed the old plan's task also ranked it behind the guest's.

## Fix

In `node/work/running.rs`, such a *bridge* goes ahead of any task of an amended plan that has been running for 100 ms. If no place is free, the least urgent of those is abandoned, and begins again.
An old plan's task that was never timed counts as a bridge if the next plan amends the program (`priority.rs`).

## Tests

`slow_plans::the_old_plan_gets_past_the_tasks_of_a_slow_guest` in the simulator, which can now hide a guest's cost. Without the fix the host stalls in 17 of its 120 seeds, and with it in none.
`tests/switches/test_guest_stalls.py` is the case on real processes.

## Cost

A node may lose the work of one task of the new plan for each output that the old plan makes in its place.

## What was tried and failed

Doing this in every switch: 4 of the 40 seeds of `the_old_plan_bridges_the_step_to_one_that_answers_much_later` then stalled.
Sparing the tasks that are known to be short. A guest's task is "known" to be so if it was timed before the guest began.

The test has only hosts whose stages do not peek. Among others, three of 120 seeds stalled for 0.56 to 0.82 s with an earlier form of the fix. They were not traced, or run again.

## Attacks

- **The guest is not starved.** Two bridges at once throw away its task even if the first is about to end, but bridges stop with the trial, after 20 s at most. With three readers and a removal, 48 seeds of 48 delivered everything.
- **The host could still stall** in a stream that outlasts the trial, which the test's does not: [E16](E16-guest-that-never-passes-its-trial.md).
- Only read: a task that is thrown away keeps its inputs and its carry, and no second one is thrown away while the first is leaving. Without an amendment nothing changes.
