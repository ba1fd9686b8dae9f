# C87: One bad sector under an unacknowledged block keeps every source out

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

After a power cut, a block that had reached only one node lay on a sector that gave I/O errors. Only wrong checksums made a block count as damaged, so each new source tried to adopt it, and none could open.

## Fix

I/O errors count too, while the disk passes its probe. After ten seconds of them, a source passes over a block that no other node knows of.

## Tests

`wrong_checksums_and_bad_sectors_that_last_make_a_block_damaged` in [quarantine.rs](../../crates/protocol/src/node/storage/quarantine.rs).

## Cost

The source waits for those ten seconds.
