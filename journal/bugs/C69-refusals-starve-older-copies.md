# C69: a full node's refusals kept repair from offering it the blocks that it had room for

## Status

Fixed. Nothing was lost, but a block could stay without its second copy for as long as the disks were full.

## How it showed

`test_there_is_still_room_for_a_source_that_lags` failed in CI, while it waited for two nodes to fill. Repeated, its first half failed 2 times in 24.
Four of those 48 nodes stopped one or two blocks short of the 151 that they have room for.

## Cause

A node keeps room for the oldest frames, and refuses later ones. After any refusal, repair passed over that node for 3 s, for every block.
When that time was up, the first block to fall due was offered, and its refusal began the next 3 s. An old block whose retries never fell in that gap was never offered.

## Fix

Repair remembers the oldest frame that a node has refused, and still offers it older ones.

## Tests

`a_node_that_refuses_later_frames_is_still_offered_older_ones`, in `repair.rs`. The Python test is unchanged. In 64 runs of its first half, all 128 nodes took at least 151 blocks.

## Cost

A full node can get one more offer for each older block in each 3 s. An offer carries no samples.
