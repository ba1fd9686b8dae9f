# A16: other bytes with the same CRC-32C replaced acknowledged samples

## Status

Fixed. A caller that goes round the holders is [A20](A20-planted-blocks.md).

## How it showed

Found by the review of a789985, in its parts on storage and on security.

`retune feed --at 0` with five crafted bytes succeeded, and overwrote half a frame that was acknowledged. A caller with `feed` could do the
same to a whole block, by sending it straight to its holders.

## Cause

Sources and nodes compared an old block with a new one by checksum. A node did not compare at all if it had forgotten, by a restart, that
the old block was settled, or if only its beginning was.

## Fix

- A source fetches every block that it sends again, and compares the bytes.
- A node compares a new block with all that [stands](A8-overruled-blocks.md) of the old one, byte for byte. If the old one is not in memory,
  the write waits until it has been read. Only a copy that cannot be read is still judged by its checksum, and since [A22](A22-two-faced-source.md) only for a member.
- A node lets no incarnation replace a block before it has heard of that incarnation's adoption.

## Tests

`other_bytes_with_the_same_checksum_replace_no_block_in_memory_or_on_disk` fails without the comparison. On real processes:
`test_other_bytes_with_the_same_checksum_are_refused` and `test_a_source_cannot_replace_acknowledged_samples`.

## Cost

To send again what is stored now takes a fetch of each block, one at a time. A block that grows by flushes is compared each time, and perhaps
read first. Neither was timed. Whole new frames cost nothing more.

## What was tried and failed

Nothing. A strong hash in each label came only with A22, for sources that are no members.

## Attacks

Other bytes were sent round the holders, which is [A20](A20-planted-blocks.md). Forged bytes with the same checksum are still refused by the holders themselves.
