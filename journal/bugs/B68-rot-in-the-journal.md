# B68: Rot in a node's journal went unnoticed until a restart

## Who found it

An independent test of clients' records, at 213cd142.

## How it showed, and its cause

The first 16 KiB of a node's file became zeros. Only blocks were ever read again, so `status` went on counting copies that the node's next start could not find.

## Fix

Once a second the store reads the journal's head, and further leaves in turn for 1 ms. If a copy of either is damaged, it writes a new journal from memory.

## Tests

`rot_anywhere_in_the_journal_is_mended_before_a_restart` in [files.rs](../../crates/store/src/tests/files.rs)

## Cost

Writes wait for four reads or more each second. Speed was not measured.
