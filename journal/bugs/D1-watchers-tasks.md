# D1: `watch` could stop the output of a program with state

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

With 12 requests standing at each node, for units that the reader had just had, the reader got 0 of 150 frames in 15 s.

## Cause

Any client's request made a task, and one just behind the reader was live. As the oldest it always went first, and it could be asked for again and again.

## Fix

A request says who waits for it (`Urgency`), and all that is needed for it inherits that. Only `read` can ask for more than `Watch`, and a viewer never does.
Tasks that only watchers want (`node/work/watching.rs`) run last and one at a time, have one lane for each piece in an eighth of the room for tasks, and make no bids.
Their number and the rate of making them are limited. When anybody else wants such a task it is made anew, so that its own requests become as urgent.
A watcher has no say in which holder runs a subscriber's task.

Their results still share the cache with all others, and their input crosses the same links.

## Tests

`test_a_watcher_cannot_stop_output_by_asking_for_old_tasks` in `tests/security/test_watch_right.py`, and `a_watcher_that_keeps_asking_for_tasks_does_not_hold_up_the_readers` in the simulator.

## Cost

On a node with no time to spare, a viewer sees only what subscribers have had computed. An output that nobody subscribes to is computed one task at a time on each node.

## What was tried and failed

Nothing failed. Refusing a name that the task does not make was left out: results that have left the cache can be asked for again just as well.

## Attacks

The simulator's test fails if a watcher's urgency is not lowered. Against three real nodes, for about 10 s each, the reader kept its full rate and no node went beyond its memory while a watcher
asked for and cancelled tasks as fast as it could, and while a watcher or a reader asked for thousands of random units and shards of a program with state.
The second kept nodes up to 80% busy. Not run: links between nodes that are already full, and kernels that are slow to build for shards that a node does not own.
