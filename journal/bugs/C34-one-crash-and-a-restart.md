# C34: after one crash and another node's restart, a restarted source waits for a person

## Status

Open. It is what [C6](C6-doubt-after-one-crash.md) left. Nothing is lost, and no answer is wrong. The wait ends when the dead node returns, or with `retune forget --accept-loss`, and status asks for that.
Since the fix of [A22](A22-two-faced-source.md), a source that is no member also waits so without having restarted, if it has lost most of its jury.

## How it showed

In the outside check's scene `doubt`, with `how=killed`, in three runs of three. One node died for good, and another was killed and started again with its disk before repair had ended.
The sources restarted, and never opened. The usual case is a power cut after which one machine stays dead.

## Cause

A node that has restarted may have an old disk. So a block that was acknowledged may now be only on the dead node, and its output may have been read. A new source must not put other bytes there.

## Fix

No complete fix is possible. Take two runs, with no controller in reach at first, and a source and a reader that reach only nodes a and b.

1. The source writes one more block. Input and output must go on (P41, K16), so it is acknowledged and its output is read. The source, the reader, a and b stop. Node b returns with a copy of its disk from just before that block.
2. They all stop just before that block is sent. Node b returns with its own disk, which has the same bytes as that copy.

A controller is back, a stays away, and a new source opens. Every live process has the same state in both runs, so it does the same in both. To go on is right in run 2.
In run 1 it begins before what was acknowledged (P27), believes an old disk (P10), and gives a position two contents (P26), although a may only be paused. So it must wait in both.
A third witness of each acknowledgement would tell the runs apart, but then step 1 could not happen, which breaks P41.

The proof needs a source that *may* have written more than the controller knows. That is so for any source that was killed, or is just idle, as in the test. The wait could be spared where the last incarnation had committed
that it would write no more. Only ending the stream does that now, and after a power cut there is no such record.

## Tests

`test_a_source_goes_on_after_one_crash_while_another_node_restarted` in `tests/regressions/storage/test_doubt.py`, which is marked as open.
So is `a_source_goes_on_after_a_power_cut_from_which_one_node_returns_only_much_later` in the simulator, for a source that needs a new jury.

## Cost

None.

## What was tried and failed

No fix was built, for the reason above. Nothing on the node's own disk can help, since an old copy has it too.

## Attacks

The proof was read. It holds if P41 covers a source that reaches only two nodes, as the system does now. P41 does not say so, and K16 only excuses.
So a third witness of each acknowledgement is not ruled out, at the price that input stops when a node and all controllers are away at once. It was not tried.
