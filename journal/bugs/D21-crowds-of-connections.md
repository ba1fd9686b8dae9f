# D21: a crowd's connections took a node beyond its memory

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

2,000 connections with `feed` took a node of 128 MiB to 157 MiB. Unfinished handshakes, which need no credentials, added 35 MiB that nothing counted.

## Cause

A busy connection takes about 40 KiB, and was counted as 16. Each right could have one for every 64 KiB of the memory.
The pool of buffers kept its whole budget whatever connections took, and the heap kept their memory after they had gone.

## Fix

A connection counts as 40 KiB, and an unfinished handshake as 72 KiB. Each right but a member's gets one connection for every 256 KiB.
Idle buffers give way to what is counted, and the heap is trimmed when a crowd has gone (`node/src/shell.rs`).

## Tests

`clients_may_have_fewer_seats_than_members` and `the_memory_of_unfinished_handshakes_is_counted_until_they_end` in `net/tests/main/quotas.rs`.
The trimming and the idle buffers have no test but the check itself.
Each test was seen to fail with its part of the fix switched off.

## Cost

A node takes a quarter as many clients with credentials as before: 1,000 sources need nodes of 256 MiB, and the full 4,096 need 1 GiB. Many connections leave less room for tasks and caches.

## What was tried and failed

Counting 24 KiB, with the old number of connections, still let a node reach 157 MiB.

## Attacks

Only read, by a second reader. The most sources that the documents tell of, 256, need nodes of 64 MiB. `submit` does not check this.
A source beyond a node's seats is dropped and dials again for ever, and only that node's log says why. Clusters without credentials keep their seats.
