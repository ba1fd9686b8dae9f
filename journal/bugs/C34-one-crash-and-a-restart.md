# C34: after one crash and another node's restart, a restarted source waits for a person

## Status

Open for reboots. It is what [C6](C6-doubt-after-one-crash.md) left. Nothing is lost, and no answer is wrong.

These cases are [mended](../lost-hosts.md):

- The dead node and the restarted one share a host.
- Only the node's process restarted, and its machine did not.
- The sources outlived both faults, and one restarts after the output of all earlier input has been confirmed.

What is left is a *reboot* of one host while another is dead and its blocks have not been copied again. A source that restarts before the floor has passed that input waits until the dead node returns,
or until `retune forget --accept-loss`, which status asks for. Since the fix of [A22](A22-two-faced-source.md), a source that is no member also waits so without having restarted, if its jury has lost its quorum.
The proof below covers a power cut, and clusters of two or three nodes. One reboot among four hosts or more could be mended by a third witness of every block, which was not built.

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
On four or more it holds after a power cut, since any disk may then be old. It does not cover one crash and one reboot among four or more:
there a third node could hear of each block although one is cut off.

The proof needs b's machine to forget too. If only b's process stops, the kernel's memory differs between the two runs, and the store now keeps the end of its journal there.

The proof needs a source that *may* have written more than the controller knows. That is so for any source that was killed, or is just idle. The wait could be spared where the last incarnation had committed
that it would write no more. Only ending the stream does that now, and after a power cut there is no such record.

## Tests

The mended cases have `test_a_source_goes_on_after_one_crash_while_another_node_restarted` in `tests/storage/test_doubt.py`, and the simulator's `machines` tests.
Two tests in the simulator are marked as open: `a_source_goes_on_beside_a_dead_node_although_it_went_down_in_a_reboot`, and
`a_source_goes_on_after_a_power_cut_from_which_one_node_returns_only_much_later`, for a source that needs a new jury.

## Cost

One small write to memory for each sync.

## What was tried and failed

Nothing on the node's own disk can help, since an old copy has it too. These other ways to narrow it were worked out, and none ends the wait after a power cut. Only the last would end it after a single reboot:

- **The committed marks** only say how much was acknowledged at least. The limit says how much at most, but that helps only if the store was full.
- **A source that commits that it will write no more** helps only one that exits in good order. A gateway, or any source in a power cut, does not.
- **Jurors' knowledge** bounds what was written, if those that have not restarted meet every quorum. On three nodes they do not, after a power cut there are none, and a member has none.
- **A third witness that is waived only after a lease from the controller has run out** would do where a controller saw both nodes go. It would put a third node and clocks on the path of every block, and after a power cut nobody knows whether it was waived.

A witness that outlives a reboot, as a counter outside the data folder would, was then tried in the simulator. Both marked tests passed with it.
But when a machine came back from an older image, with its counter, the new source began before acknowledged input in 15 seeds of 16: at token 64 of 464, for example. Today's code waits in all 16. So it was not built.

## Attacks

The first form of the proof had a source that reaches only two of its nodes, and a reader objected that P41 need not cover that.
The present form needs only a sound cluster of two nodes with no controller, which P41 covers in so many words.
A second reader found it sound on two and three nodes. It had claimed any number, which is corrected above.
