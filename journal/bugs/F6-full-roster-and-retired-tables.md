# F6: the roster never freed a name, and a long history could lose a retired table

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the control plane.

After some 1,500 names, or 70 with long folders, no new node could join, however many had been forgotten. And by reading: once the controller had dropped every
version of a retired table, the next save took that table out of the history.

## Cause

A name kept its number and its record for ever. A saved history supplied only versions older than one that the controller still had.

## Fix

- When the roster is full, the nodes that are forgotten and in no doubt lose their records, and new names get their numbers. To everybody else that is a restart
  with an empty disk. If such a node still runs, it joins again under another number. Nodes that are written off keep theirs until the run ends.
- A saved history keeps a table that the controller has wholly dropped. The view says up to which position versions were dropped, and a history that was saved
  before that is not extended.

## Tests

`a_full_roster_frees_the_numbers_of_forgotten_nodes_that_are_in_no_doubt`, `tests/control/test_roster.py`, and
`a_table_that_the_controller_has_wholly_forgotten_stays_in_the_history`. The history was not tried on real processes, and the simulator never fills the roster.

## Cost

One more position in the view.

## What was tried and failed

At first the history kept a wholly dropped table unchecked. If that table had got another version after the last save, the history then looked complete without it,
and `retune reference` would have replayed the wrong table.

## Attacks

The roster's unit test fails without the fix. The rest was only read: a node whose number has gone to another signs no receipt once it has heard of that, its earlier ones
no longer stand, and everybody dials that number afresh.
