# D3: `watch` could take a node far beyond its memory

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

About 825 unread answers of 4 KiB took a node of 256 MiB to over 512 MiB.

## Cause

An answer was counted by its length, but it was a slice that kept 4 MiB of unpacked samples alive. Besides, each right's shares came on top of the room for tasks, so attacks under several rights added up.

## Fix

A client's answer is a whole block or result, or else a copy (`cut_out` in `node/serve.rs`), so what is counted is what is kept alive.

What watchers hold, and what all clients' connections hold beyond the usual, now comes out of the room for tasks and caches.
When the rights together hold half of the memory, watchers lose their links, the largest first (`node/clients.rs`).
One message of `feed` may still be half of `--memory` (D14).

## Tests

`test_unread_answers_stay_within_a_nodes_memory` in `tests/security/test_watch_right.py`, and unit tests in `node/serve.rs` and `node/clients.rs`. An attack under several rights at once has only the unit test, and was not run against real processes.

## Cost

One more copy of each answer that is part of a block or a result, for clients with credentials.

## What was tried and failed

Nothing.

## Attacks

Callers with `watch`, `feed` and `control`, and then with `read` too, each asked on three connections for nearly whole packed blocks and for tasks, and read nothing.
For 15 s the reader kept its rate, and nodes of 256 MiB stayed below 140 MiB. Their caches were not full. Unfinished messages of `feed` did go beyond the allowance: see D14.
