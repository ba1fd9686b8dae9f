# A47: freed input gets a second content if the control store goes back by a moment

## Status

Fixed. It broke P26, P27 and P46. It took a control store that has gone back as a whole, which the manual forbids, together with a restart of the nodes and the sources.

## How it showed

Found by an independent tester. A stream rested at the edge of a frame, with all its output confirmed, and the only controller's folder was copied.
One to two seconds of input were then fed and read. All processes were killed, and the copy was put back.

In six of six runs, two or all of the three nodes followed the controller. New sources began at the old floor, up to 192,512 tokens before what had been acknowledged.
Readers got other output for positions that they had confirmed, and nobody got an error.

Four of those runs had a switch after the copy. Before 4fb58545 a switch made nodes save their memos, which would have hidden the bug in those four.
With no switch, bccd3e95 does the same. In three of three runs it had delivered over 228,000 tokens, and appended a new file at 115,712.

If the old floor lay inside a sum, the source was refused instead, because a frame before that floor was missing. Nothing was wrong in those runs.

## Cause

This is the rest of [A25](A25-store-gone-back-by-a-moment.md). A node frees input as soon as it hears of a higher floor, but saves a view in which only the marks have moved every 5 s.
After a restart it has neither the blocks nor any memory of having freed them. So it takes the old store for the current one, and tells a new source that it has nothing at those positions.

## Fix

Input that the floor has passed leaves the node's index at once, as before. It leaves the disk only after a memo whose view has that floor (`node/memo.rs`).
So a restarted node either refuses the old store, or still has all the input that it held above that store's floor. No format has changed.

The kept input may take what blocks, snapshots and spills leave of the first half of the disk, and 1 GiB at most.
Beyond that, or while the disk is in trouble, the memo is saved at once and the input is freed. So no accounting of room has to know of it.

A switch changes no output, so it needs no memo of its own. A table update and the end of an input are saved at once, as before.
Snapshots are still freed at once: a store that went back to a freed one has no state to go on from.

A disk that refuses the memo still frees input, since a full file system could otherwise never empty. Such a node has the old gap until a save succeeds.

## Tests

`test_freed_input_gets_no_second_content_from_a_store_that_has_gone_back` in `tests/storage/test_rolled_back.py`, and the second test in `node/memo.rs`.

## Cost

Input stays on a roomy disk up to 5 s longer. On a disk that is over half full, each rise of the floor that frees input costs two syncs. Neither was timed.

## What was tried and failed

Nothing else was built. Two designs were rejected on paper:

- A memo before every free costs two syncs several times a second on every node, and the next block waits for them.
- Keeping only the newest block proves nothing. A source takes a block beyond a gap for a stray, and fills the gap.
