# D20: huge notices filled a gateway's memory

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

A caller with `feed` called a gateway with a buffer of 16 MiB, as several standbys, with notices of 4 MB. The gateway grew to 460 MiB, and 32 such would take over 2 GB.

## Cause

A link takes large notices for the sake of their patches, but the rest of a notice, which is kept, could be as large. A run of three bytes takes about 60 in memory.

## Fix

A notice with more runs or linked gateways than a real one can have, or an address of over 4 KiB, is refused (`gateway/notice.rs`).

## Tests

`a_notice_that_is_larger_than_any_real_one_is_not_kept` in `gateway/pool/tests.rs`.
Each test was seen to fail with its part of the fix switched off.

## Cost

None. A notice is still decoded before it is refused, one at a time, so the same attack takes a gateway to about 150 MiB and keeps it busy.

## What was tried and failed

Nothing.

## Attacks

Only read, by a second reader. A gateway makes its notices with the same limit on runs, and has no more peers than a notice may list, so no real one is refused.
