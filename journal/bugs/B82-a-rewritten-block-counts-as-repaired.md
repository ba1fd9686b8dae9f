# B82: A block that was written again after a failed read counted as repaired

## Who found it

The simulator, in seed 33 of `the_promises_hold_with_fills_under_drawn_faults`, once nodes reread more blocks after a bad one.

## How it showed, and its cause

One node came back empty. Another then failed to read the last copy of a block, and wrote it again from memory. That dated the block after the loss, and repair waits only for older blocks.
So the empty node left doubt while the block was single. A filler that did not reach the holder was told that acknowledged input was lost. Had the leader not heard of that input, it could have been overwritten.

## Fix

A block that replaces an unreadable copy keeps the date of that copy.

## Tests

`a_single_block_is_not_repaired_by_being_written_again_after_a_failed_read` in [repair.rs](../../crates/protocol/src/node/storage/repair.rs). It was not staged on real processes.

## Cost

None.
