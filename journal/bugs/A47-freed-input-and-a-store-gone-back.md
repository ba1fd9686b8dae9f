# A47: freed input gets a second content if the control store goes back by a moment

## Status

Open. It breaks P26, P27 and P46. It takes a control store that has gone back as a whole, which the manual forbids, together with a restart of the nodes and the sources.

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

## Tests

`test_freed_input_gets_no_second_content_from_a_store_that_has_gone_back` in `tests/storage/test_rolled_back.py`.

## What was tried and failed

No fix was tried. A node could free input on its disk only below the floor of the view that its saved memo names.
