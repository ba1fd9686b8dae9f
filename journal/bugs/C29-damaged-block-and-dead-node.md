# C29: a damaged, unacknowledged block and a dead node hold a restarted source

## Status

Open. It was G6. Nothing is lost, and no answer is wrong. `retune forget` of the dead node, accepting the loss, ends the wait, and status asks for it.

## How it showed

In the simulator one of three nodes dies for good and another is away, so nothing is acknowledged. Blocks on the third rot, and the source restarts with the same bytes.
It goes on only once the operator has forgotten the dead node.

## Cause

To the cluster the damaged block looks like an acknowledged one whose other copy is on the absent node ([the simulator's journal](../simulator.md)).

## Fix

None yet. The block's checksum is known, so a source that sends the same bytes might be let through. But [A16](A16-same-checksum.md) shows that equal checksums do not prove equal bytes.
If the block *was* acknowledged, its output may have been read, so a wrong guess is a wrong answer, and the wait is only a delay. A safe fix needs a strong hash in every
block's label, and an adoption that stays open until the source has sent the block again. It would not help a live source, which cannot.

## Tests

`scripted::a_restarted_source_that_sends_a_damaged_block_again_needs_no_operator` in the simulator. Its mark excuses only that a node had to be forgotten.

## Cost

None.

## What was tried and failed

No fix was tried.
