# C28: behind full disks, output stopped if one holder was lost and the other restarted

## Status

Fixed.

## How it showed

Found by an attack on the fix of [C21](C21-blocks-on-draining-nodes.md).

The first input lay on n0 and n1, and n2 and n3 were full. n1 was killed, and n0 was killed and restarted. Output stopped within a few frames, in five runs of five,
and in two of two with a789985. The block was on n0's disk and n0 was asked for it, but status said that it "may be only on n1 (down)".

## Cause

A node takes every block that it finds on its disk to be unsettled, and served none until a partner had a copy.
Repair makes that copy only while some other node has room. Room comes only as output advances.

## Fix

A node also serves the part of a block that stands and that the view shows as acknowledged (`Outlook::acknowledged_bytes`). That need not be the very block that was
acknowledged, but the parts that stand of any two blocks of a frame are [the same bytes](A8-overruled-blocks.md). The block stays unsettled for repair and surveys.

## Tests

`tests/storage/test_drained_holders.py`, `test_output_flows_after_one_holder_is_lost_and_the_other_restarts`.
`of_a_block_that_is_not_settled_only_the_acknowledged_part_that_stands_is_served` fails without the limit to what stands.

## Cost

It relies on [A20](A20-planted-blocks.md), and on the jury of [A22](A22-two-faced-source.md). Before there was one, a second node had to witness the block. Tokens that no leader ever heard to be acknowledged still need a second copy before they are used.

## What was tried and failed

Nothing.

## Attacks

In 96 seeds of the simulator, the only holder of overruled blocks came back with an old disk while all other nodes were paused and a reader waited. No output was wrong.
But such a node frees those blocks before it serves any, so this says nothing of a block that stands only in part. Only the unit test guards that:
with the limit to what stands taken out of `acknowledged_bytes`, these seeds and 1,000 drawn ones still passed.

Since C37, input alone fills the test's small nodes only to about 55%, so its staging always failed. Now repair fills them, and a subscription that never reads keeps the floor at 0.
They have room for a fifth of the blocks, so the rest are served unsettled. This form was not run without the fix.
