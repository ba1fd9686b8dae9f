# C34: after one crash and another node's restart, a restarted source waits for a person

## Status

Open. It is what [C6](C6-doubt-after-one-crash.md) left. Nothing is lost, and no answer is wrong. The wait ends when the dead node returns, or with `retune forget --accept-loss`, and status asks for that.
Since the fix of [A22](A22-two-faced-source.md), a source that is no member also waits so without having restarted, if its jury has lost its quorum.

## How it showed

Found by [the outside check](../promise-check.md).

In the outside check's scene `doubt`, with `how=killed`, in three runs of three. One node died for good, and another was killed and started again with its disk before repair had ended.
The sources restarted, and never opened. The usual case is a power cut after which one machine stays dead.

## Cause

A node that has restarted may have an old disk. So a block that was acknowledged may now be only on the dead node, and its output may have been read. A new source must not put other bytes there.

## Fix

No complete fix is possible. Take a cluster of two nodes, a and b, with fixed tables, and two runs in which there is no controller at first.

1. The source writes one more block. Input and output must go on (P41; neither K16 nor K20 excuses it), so it is acknowledged and its output is read. The source, the reader, a and b stop. Node b returns with a copy of its disk from just before that block.
2. They all stop just before that block is sent. Node b returns with its own disk, which has the same bytes as that copy.

A controller is back, a stays away, a new node c joins (P50), and a new source opens. Every live process has the same state in both runs, so it does the same in both. In run 2 it must go on if a is dead (P37, and the ruling on K17).
In run 1 it begins before what was acknowledged (P27), believes an old disk (P10), and gives a position two contents (P26), although a may only be paused, which K18 does not excuse. So no protocol keeps all of these. This one waits in both.
A third witness of each acknowledgement cannot help, since there is no third process. On three nodes, run 1 is the same with c cut off: P12 and P41 each hold in full, so output must go on,
and c knows no more than if nothing had been sent.
On four or more it holds after a power cut, since any disk may then be old. It does not cover one crash and one restart among four or more, which is the case of the first test:
there a third node could hear of each block although one is cut off.

The proof needs a source that *may* have written more than the controller knows. That is so for any source that was killed, or is just idle, as in the test. The wait could be spared where the last incarnation had committed
that it would write no more. Only ending the stream does that now, and after a power cut there is no such record.

## Tests

`test_a_source_goes_on_after_one_crash_while_another_node_restarted` in `tests/storage/test_doubt.py`, which is marked as open.
So is `a_source_goes_on_after_a_power_cut_from_which_one_node_returns_only_much_later` in the simulator, for a source that needs a new jury.

## Cost

None.

## What was tried and failed

No fix was built, since none can be complete. Nothing on the node's own disk can help, since an old copy has it too. These ways to narrow it were worked out, and none ends the wait after a power cut. Only the last would end it in the first test, and it was not tried:

- **The committed marks** only say how much was acknowledged at least. The limit says how much at most, but that helps only if the store was full.
- **A source that commits that it will write no more** helps only one that exits in good order. A gateway, or any source in a power cut, does not.
- **Jurors' knowledge** bounds what was written, if those that have not restarted meet every quorum. On three nodes they do not, after a power cut there are none, and a member has none.
- **A third witness that is waived only after a lease from the controller has run out** would do where a controller saw both nodes go. It would put a third node and clocks on the path of every block, and after a power cut nobody knows whether it was waived.

## Attacks

The first form of the proof had a source that reaches only two of its nodes, and a reader objected that P41 need not cover that.
The present form needs only a sound cluster of two nodes with no controller, which P41 covers in so many words.
A second reader found it sound on two and three nodes. It had claimed any number, which is corrected above.
