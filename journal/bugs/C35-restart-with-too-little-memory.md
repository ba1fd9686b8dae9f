# C35: a node that restarts with too little memory, before it is missed, goes beyond it

## Status

Open. It is what [C16](C16-node-too-small.md) left. To be safe, drain a node before lowering its `--memory`, or leave it down until a plan does without it.

## How it showed

A node of the standard chain, with 128 MiB of weights, was killed and at once started again with `--memory 64MiB`. It reached 125 MiB, and `why` said nothing of it.

## Cause

Plans are made again only when nodes come or go, and this one never left the plan. A node that the plan counts on builds all its kernels.
By reading, it is no newcomer either, so no later plan fits until it is drained or stopped.

## Fix

None yet. The controller would have to plan without such a node, and the node to turn its tasks down until then, unless no other can run them.

## Tests

`test_a_node_that_restarts_with_too_little_memory_stays_within_it` in `tests/regressions/flow/test_small_node.py`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried. Leaving the kernels out would not be enough, since a task builds what it lacks.
