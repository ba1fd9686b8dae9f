# C24: under a feedback loop and faults, a node went to four times its memory

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on switches with state, and through the outside check.

In the scene `tight` of the outside check, nodes of 128 MiB reached up to 544 MiB, in about one run of four. Nodes of 256 MiB went over in `storm` too.

## Cause

Answers to other members were neither counted nor limited, short of 2 GiB for each link. When a chain of state starts again, its tasks are admitted and evicted in turn,
and their requests stand. So a node can ask for far more than it has room for, and whoever has those values sends them all at once.
In the one case that was profiled, a node that was running no task queued 123 MiB in 0.3 s, and that was all of its rise.
Without credentials, consumers are members too.

Three more holes were found by reading:

1. Each wanted block was read from the disk at once, however many there were.
2. An answer could be a short stretch of a block or a carry. It kept the whole buffer alive, and only the stretch was counted.
3. The cache of blocks made room for one carry in each lane, although several tasks may hold one each.

## Fix

A member's requests wait while it has a 32nd of the node's memory unread, or all members together an eighth (`node/members.rs`). One that has read all is always
sent one more answer, so a deaf member stops nobody else. Reads for requests are limited to an eighth of the room. An answer of under a quarter of its buffer is copied.
The cache of blocks gives way to unsent answers, and to what tasks really hold (`node/memory.rs`).

## Tests

`tests/security/test_deaf_member.py` took a node of 128 MiB to 431 before, and passes now. `members.rs` and `serve.rs` have unit tests.
`tests/memory/test_loop_memory.py` is one run of `tight`. No test shows holes 1 and 3 alone.

`tight` with 128 lanes broke the promise in 1 of 5 runs just before the fix, and in none of 12 with it, where the worst node took 89% of its allowance. `storm` was not run.

## Cost

Short answers are copied once more. A result whose asker is behind may leave the cache, and is then computed again. A node with little memory may wait up to a tick
of 20 ms before it sends a busy link more. None of this was measured.

The limit can still be passed by one answer for each link that is stuck, and an answer can keep four times its length alive, or twice since [C15](C15-memory-of-the-worst-position.md).

## What was tried and failed

Nothing.

## Attacks

Only read. Members cannot hold each other up in a cycle: reading a link does not depend on answering, one that has read all is always served, and a node's answers to itself are not counted.
