# A127: The receipt for a block that had been overtaken could settle its overruled part

## Who found it

An independent reading of the fix of [A122](A122-a-block-that-is-overruled-in-part.md). A unit test confirmed it. It was not seen on real processes.

## How it showed, and its cause

A node noted that a block is overruled in part only if it kept the block. But it gives a receipt for every block that it has synced, even if the successor's block was synced first and so displaces it.
That receipt did not ask for the adoption's view, so the node that the scan had missed served the whole block, as in A122.

The disk writes in order, so the overruled block is overtaken only while it waits to be compared with an earlier flush, which must first be read. Meanwhile a second flush is synced, and the successor's block is compared with that one in memory.
It thus takes all that A122 takes, two flushes in one frame, and a read that is slower than two syncs.

## Fix

The node notes every block whose write ends, whether it keeps it or not.

## Tests

`the_receipt_for_a_block_that_its_successor_overtook_does_not_settle_it` in [ingress.rs](../../crates/protocol/src/node/storage/ingress.rs)

## Cost

None.
