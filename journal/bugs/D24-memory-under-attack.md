# D24: attacks still take a small node up to a fifth beyond its memory

## Status

Open. No run showed memory that kept growing.

## How it showed

Found by [the check of the rights](../rights-check.md).

In [the check of the rights](../rights-check.md), nodes of 128 MiB with full caches peaked at 118 MiB with no attacker. They reached 130 MiB under `watch`, 139 to 143 MiB under each other right, and 153 MiB under all four at once.
The worst shapes were unread answers on many connections, slivers of old blocks, and tasks that are asked for and cancelled.

## Cause

Not traced. An answer that waits in encrypted form is in memory twice, and is counted once. What the heap keeps of standing requests is not counted either. Larger nodes were not measured.

## Fix

None, beyond [D17](D17-unread-replies.md), [D18](D18-fetches.md), [D19](D19-ballots-of-many-sources.md) and [D21](D21-crowds-of-connections.md).

## Tests

`test_nodes_keep_to_their_memory_under_all_rights_at_once` in `tests/large/test_attacks.py` is marked as this bug, and runs only when named.
It was run once, and failed: a node of 128 MiB went from 59 to 140 MiB.

## Cost

None.

## What was tried and failed

Nothing more was tried, for want of time.
