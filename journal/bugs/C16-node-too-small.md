# C16: a node that was too small built the kernels all the same, and blocked every later plan

## Status

Fixed. A node that restarts with less memory while a plan counts on it is [C35](C35-restart-with-too-little-memory.md), whose fix also keeps tasks from a newcomer that is too small.

## How it showed

Found by the review of a789985, in its part on flow and memory.

A node of 64 MiB joined the standard chain with 128 MiB of weights, and reached 156 to 169 MiB. From then on no plan was made, not even when a large node was killed or drained.

## Cause

Every node built the pieces that go to holders, and the planner planned for all usable nodes or for none.

## Fix

- A node that the present plan does not count on leaves out the kernels of any plan that exceeds its budget (`node/kernels.rs`).
- If no plan fits, or none fits beside the old one, the planner tries again without the newcomers that are smaller than every node in use, the smallest first.
  That holds for a loss, a drain, a join and an operator's `switch`. `why` names the nodes that stayed out.

## Tests

Two in `tests/memory/test_small_node.py`. Both failed before.

## Cost

While such a node is up, the leader plans for it in vain twice a second, on a thread beside its loop, as it did before.

## What was tried and failed

Nothing.

## Attacks

Both tests were seen to fail on a build from before the fix. A restart with less memory was staged, and broke the limit: that is [C35](C35-restart-with-too-little-memory.md).
