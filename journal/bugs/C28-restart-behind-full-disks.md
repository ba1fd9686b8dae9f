# C28: behind full disks, output stops if one holder is lost and the other restarts

## Status

Open. Nothing is lost, and no answer is wrong.

## How it showed

The first input lay on n0 and n1, and n2 and n3 were full. n1 was killed, and n0 was killed and restarted. Output stopped within a few frames, in five runs of five,
and in two of two with a789985. The block was on n0's disk and n0 was asked for it, but status said that it "may be only on n1 (down)".

## Cause

By reading: a node takes every block that it finds on its disk to be unsettled (`node/holdings.rs`), and serves none until a partner has a copy (`node/serve.rs`).
Repair makes that copy only while some other node has room. Room comes only as output advances. The blocks that were delivered were just those that had been copied.

## Fix

None yet. The node would have to know that its block is the one that was acknowledged, from a record on its disk or from the view.
A mistake there gives wrong answers, since an unsettled block may have been replaced. Bringing the lost node back, or adding one with room, should end the stall; neither was tried.

## Tests

`tests/regressions/suite/test_drained_holders.py`, `test_output_flows_after_one_holder_is_lost_and_the_other_restarts`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
