# D4: `feed` could store a packed block that is a bomb

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

A block of 448 KiB took nodes of 256 MiB to 586 MiB, and was stored.

## Cause

A body may be cut from a longer one, so its header may claim more rows than it stands for. That was allowed for blocks too, which are never cut. A page could also have any number of patches.

## Fix

`Label::fits` demands a body that was packed from exactly the block's bytes, and is no longer than packing can make it (`is_whole` in the crate `packing`). A bomb that an earlier release stored is not looked for.

## Tests

`test_a_packed_block_cannot_take_a_node_beyond_its_memory` in `tests/security/test_feed_right.py`, a test of the crate `packing`, and an assertion in the fuzzer of the decoder.
Since [D14](D14-large-feed-messages.md) that bomb is thrown away unread, so `test_a_bomb_that_is_too_small_to_be_thrown_away_unread_is_refused` sends a smaller one. That one was not run without the fix.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

Only read. A source's own body always passes, since it is packed from exactly the block into a buffer of the size that `is_whole` allows, and a body that is cut never comes before `Label::fits`.
