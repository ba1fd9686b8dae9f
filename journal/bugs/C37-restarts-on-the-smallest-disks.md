# C37: on the smallest disks, a source that restarts can stop input for good

## Status

Open. Nothing acknowledged is lost, and no output is wrong. It has been seen only in the simulator, on the least disks that `submit` accepts. Larger ones were not measured.

## How it showed

The disks are full behind a slow reader, and sources restart. From then on the nodes refuse the next block, and the floor cannot rise without it.
With 30 restarts and no other fault, 3 of 48 seeds stalled. With three restarts and one node that crashes, 5 of 272 did.

## Cause

It has not been traced to the end, and there may be several.

- A new incarnation writes again the blocks that it adopts, and goes no further until two nodes have them. A holder needs room for the old block and the new one at once.
  If it has none, the block goes to other nodes, and the old copies stay. The least size of a disk allows for neither.
- Since [A20](A20-planted-blocks.md), a node that lacks the block must first store the old one too, to compare the two. In one trace four nodes had room for the new block,
  but refused the old one, as a further copy may not take the last of a disk (`node/headroom.rs`). With that comparison switched off, 4 of those 320 seeds stalled, and not 8.
- In two others a source lagged, and the disks had filled with later input of the rest, as in [C30](C30-lagging-source-on-full-disks.md), although only one node had crashed.

## Fix

None. A node could compare with a copy that it keeps only in memory, and the least size of a disk could allow for the blocks that a source may have in flight. Neither has been tried.

## Tests

`room::the_smallest_disks_still_do_when_sources_restart` in the simulator, which is marked as open. It may break no promise but that of progress.

## Cost

None.

## What was tried and failed

Only the switching off of the comparison, which cured half of the stalls and brings A20 back.
