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

The memo now lies in the block store's journal, and every leaf of the journal repeats it (`store/journal.rs`). The node hands the store each new head before any other change (`node/memo.rs`).
A free reaches the disk only in a leaf, or by being left out of a new journal's opening list. So whatever the disk refuses, and whichever leaves a power cut keeps, no free outlives the memo that covers it.
A restarted node either refuses the old store, or still has all the input that it held above that store's floor.

The journal's pages are written in advance, so a full file system takes the memo just as it takes the frees.

A switch changes no output, so it needs no sync of its own. A table update and the end of an input are synced at once, as before.

The block store's format is now 2. Format 1 opens unchanged, and its file `memo` counts until the journal has a memo. The file is removed at the next start.
A store whose whole journal is unreadable now loses its memo too, and is like an empty folder.

## Tests

- `test_freed_input_gets_no_second_content_from_a_store_that_has_gone_back` in `tests/storage/test_rolled_back.py`, also with nodes that can make no file.
- `no_free_outlives_the_memo_that_was_set_before_it` in `store/src/tests/faults.rs`, with failed syncs and torn groups on a full file system.

## Cost

Up to 50 bytes of each leaf of 4,096. A memo beside a write costs no sync, which a test counts. One alone costs one sync, where the file cost two.

## What was tried and failed

The first fix, 75beb95e, kept the memo in its own file, and left freed input on the disk until that file had been saved.
It cost two syncs for each rise of the floor on a disk over half full. It also left a gap: a disk that refused the file still had to free input, since a full file system could otherwise never empty.

Three designs were rejected on paper:

- A file that is overwritten in place needs no room, but still costs a sync before frees, and can fail while the store works.
- A memo in only the first leaf of a group can be lost while a later leaf survives with its frees.
- Keeping only the newest block proves nothing. A source takes a block beyond a gap for a stray, and fills the gap.
