# A22: a hostile source can give two contents to tokens that it writes itself

## Status

Open. It takes a caller with the right to feed, which opens the slice. It may put in any samples anyway, but here two readers can get different ones. Our own sources never do this.

## How it showed

It writes some bytes to two nodes and other bytes to a third, and says that the tokens are acknowledged. A reader gets the output of whichever it reaches.

## Cause

Any two nodes acknowledge a block, and a third hears nothing of it. To that one, the other bytes look just like the first.

## Fix

None. No rule of a node alone can tell the two cases apart, and with four nodes each content can have two true receipts. Every block would have to be
known to a majority of the nodes, or its hash committed, before it is acknowledged. Input would then stop with the controllers, or with half of the nodes, and the promises are otherwise.

## Tests

`test_a_source_cannot_give_its_own_tokens_two_contents` in `access/test_feed_right.py`, which is marked as open.

## Cost

None.

## What was tried and failed

The rules of [A20](A20-planted-blocks.md) protect what other incarnations wrote, and stop here. Since [C28](C28-restart-behind-full-disks.md), one node is enough for the second content; before, it took two, or the same checksum.
