# C34: after one crash and another node's restart, a restarted source waits for a person

## Status

Open. It is what [C6](C6-doubt-after-one-crash.md) left. Nothing is lost, and no answer is wrong. The wait ends when the dead node returns, or with `retune forget --accept-loss`, and status asks for that.

## How it showed

In the outside check's scene `doubt`, with `how=killed`, in three runs of three. One node died for good, and another was killed and started again with its disk before repair had ended.
The sources restarted, and never opened. The usual case is a power cut after which one machine stays dead.

## Cause

A node that has restarted may have an old disk. So a block that was acknowledged may now be only on the dead node, and its output may have been read. A new source must not put other bytes there.

## Fix

None. Take two runs in which the source, the dead node and the other node stop just after a block was acknowledged on those two, or just before it was sent, and the controller has not heard of it.
In the first, the other node returns with a copy of its disk from before that block. In the second it returns with its own disk, which has the same bytes. No live node or controller can tell them apart.
To go on is right in the second, and gives a position two contents in the first. So the wait can be removed only if every acknowledgement, or every output, first waits for a third witness.
That is a change of protocol, and no output could flow without that witness.

## Tests

`test_a_source_goes_on_after_one_crash_while_another_node_restarted` in `tests/regressions/storage/test_doubt.py`, which is marked as open.

## Cost

None.

## What was tried and failed

No fix was tried.
