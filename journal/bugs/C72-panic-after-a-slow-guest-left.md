# C72: a node panics after the removal of a slow guest

## Status

Fixed. It cost the node's process, and no data.

## How it showed

A bug that was [planted](../simulator.md#all-planted-bugs) in best-effort guests made one seed panic, in code that the plant had not touched.
With no plant, two slow guests that are removed while their tasks run gave the same panic in 2 of 96 programs.

## Cause

A task that has been abandoned keeps its core until it stops, but has no entry any more. `free_a_place` could choose such a task to make way for the host's, and then looked its entry up.

## Fix

A guest's task is chosen only while no task is leaving.

## Tests

`slow_guests::a_node_survives_the_removal_of_a_guest_whose_long_task_is_running` in the simulator has eight programs, among them both that panicked.
In 9 of the 96, the run did not end in its time. We did not trace those. The removals are drawn, and a guest that stays needs 8 s for each frame.
