# A20: a caller with `feed` can plant other bytes for acknowledged input on a node that does not hold it

## Status

Open. It takes a hostile caller with the right to feed. Our own sources never do this.

## How it showed

A block is acknowledged on two nodes. The caller sends other bytes under its name to the third, and says that they are settled. While the two
holders are paused, a reader gets the output of those bytes.

## Cause

A node compares a block only with what it holds itself, and takes a source's word that a block is settled.

## Fix

None yet. A node could refuse a source's block for a frame that the view shows as acknowledged, unless it has one to compare it with. But a
restarted source now writes such frames again if it finds only one copy, so that would have to be left to repair. And it would not cover a frame
that is acknowledged in part, or whose acknowledgement the controller has not yet heard of.

## Tests

`test_a_source_cannot_plant_other_samples_beside_acknowledged_ones`, marked as open.

## Cost

None.

## What was tried and failed

Nothing has been tried.
