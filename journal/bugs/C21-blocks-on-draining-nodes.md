# C21: output stopped for good when a block lay only on draining nodes and the others were full

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the test suite.

Behind a full backlog, two nodes were drained, or one was drained and another lost. Output stopped, and `drain` never returned. Status said that the block
"may be only on n1 (down)", although the draining n0 had it. It made `test_there_is_still_room_for_a_snapshot` time out now and then.

## Cause

`Ask::search` (`protocol/src/pull/ask.rs`) asked only nodes in service. It counted on repair to bring the block to them, and they had no room for it.

## Fix

The search asks draining nodes first.

## Tests

`tests/storage/test_drained_holders.py`, whose two cases failed three times of three before.

## Cost

Each such block costs a search, so output is slow until there is room.

## What was tried and failed

Nothing.

## Attacks

With both holders draining, one was paused and the controller restarted. Output reached its end with the right bits.

With one holder lost, the other was restarted. Output stopped, but it does so with no drain too: that is [C28](C28-restart-behind-full-disks.md).
