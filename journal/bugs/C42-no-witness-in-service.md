# C42: a restarted node that is alone in service serves nothing, although a drained one is there

## Status

Open. Nothing is lost, and no answer is wrong. It came with the fix of [A22](A22-two-faced-source.md). Output waits until a second node is in service, and status asks for one.

## How it showed

One of three nodes was drained. The other two were killed, and one of them came back. No output of the acknowledged input came in a minute. Without the drained node, the same wait is by design (K16).

## Cause

A restarted node serves a block only once a second node has taken or witnessed it. Repair asks only the frame's candidates, and those are nodes in service.

## Fix

None yet. One is known: where a frame has no other candidate, `Repair::tick` shows the block to any live node.

## Tests

`test_output_flows_if_the_only_node_in_service_has_restarted_and_another_is_drained` in `tests/regressions/suite/test_drained_holders.py`, which is marked as open.

## Cost

None.

## What was tried and failed

That fix was built, and the test passed with it. It shifts the simulator's timings wherever a drain meets a crash, and was left out since the whole simulator suite could not be run on it in time.
