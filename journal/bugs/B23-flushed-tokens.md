# B23: a doubt could clear, or a drain return, while flushed tokens were on one node

## Status

Fixed. It was listed as G3 until it had been staged.

## How it showed

Found by the review of a789985, in its part on storage.

It was found by reading, and staged on one node's state machine. A flushed block is settled with a partner, which then goes down or is drained.
A longer block of the frame reaches only this node. The node then reported that all its older blocks were safe.

## Cause

The longer block counted as new, and new blocks are their source's business. But it had replaced the only other copy of acknowledged tokens.

## Fix

A block is as old as the one that it replaces.

## Tests

`flushed_tokens_are_not_repaired_by_a_longer_block_that_only_this_node_has` fails without the fix. It was not staged on real processes.

## Cost

A doubt or a drain also waits until such a longer block is on two nodes.

## What was tried and failed

Nothing.

## Attacks

It was attacked only through the sweeps of [B6](B6-surplus-copies.md), which take `status` at its word after faults. They found nothing.
