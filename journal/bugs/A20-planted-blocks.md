# A20: a caller with `feed` can plant other bytes for acknowledged input on a node that does not hold it

## Status

Open, and narrowed. It takes a hostile caller with the right to feed. Our own sources never do this.

Once a node's view shows a whole frame as acknowledged, nothing can be planted there. It still can in a frame that is acknowledged only in part,
and before the node has heard of the acknowledgement, which includes planting ahead of the real source.

## How it showed

A block is acknowledged on two nodes. The caller sends other bytes under its name to the third, and says that they are settled. While the two
holders are paused, a reader gets the output of those bytes.

## Cause

A node compared a block only with what it held itself. Any two nodes can acknowledge a block, so the others need not know that it exists.

## Fix

For a frame that is known to be acknowledged, a node takes a client's block only if it has a whole copy to compare it with. If it has none, it
refuses for now and fetches one. So a restarted source can still write such frames again. The fence lets such a copy through, since no survey
may go on without it.

## Tests

In `access/test_feed_right.py`, `test_a_source_cannot_plant_other_samples_beside_an_acknowledged_frame` fails without the fix.
`test_a_source_cannot_plant_other_samples_beside_part_of_a_frame` is marked as open.

## Cost

A source that sends a known frame to a node which lacks it is turned away from that node for a quarter of a second. If both copies are lost before
the source has heard of them, but after the controller has, the source can no longer put the frame back.

## What was tried and failed

The rule was not extended to part of a frame. A source that flushes would stall while both holders of the first part are away, and if they were
lost, it could never store the samples that it still has.

No rule that a node applies alone can close the rest, since to that node a planted block looks just like a new one. It would take a majority of
the nodes, or a commit of each block's hash, before every acknowledgement. Neither was tried.
