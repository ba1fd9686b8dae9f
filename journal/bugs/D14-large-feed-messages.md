# D14: the largest messages of `feed` take a node beyond its memory

## Status

Fixed.

## How it showed

Found by an attack on the fix of [D3](D3-pinned-buffers.md).

A message of `feed` may be half of `--memory`. Three connections each sent nearly all of one and then trickled, which took an idle node of 256 MiB to 276 MiB.
A single one takes such a node to 337 MiB if its cache is full of input.

## Cause

A message that was larger than a lane of the intake counted as only the lane's size, and each of the two lanes could take one.
Besides, its buffer is taken before the caches have heard of it, and the pool of buffers keeps that peak for some seconds.

## Fix

- Clients' messages that are larger than the main lane share one more allowance, the size of the largest (`Intake` in `net/src/pools.rs`), and smaller ones pass them.
  Every message counts in full against the room for tasks and caches.
- Such a message takes its buffer only after the node's next tick has counted it, and so has shrunk the caches.
- That would not help a node that is full of kernels. So a body from `feed` that is larger than the lane, and than any block of the run, is read and thrown away
  (`net/src/reader.rs`). A hostile source can then take no more than an honest one.

## Tests

`test_an_unfinished_message_does_not_take_a_full_node_beyond_its_memory` in `tests/security/test_feed_right.py` reached 338 MiB without the fix.
Its body is now thrown away, as are those of the test before it and of the bomb of [D4](D4-packed-bomb.md). So `test_messages_as_large_as_the_runs_blocks_take_turns_and_honest_ones_are_stored` has a run with blocks
of 68 MiB on nodes of 256 MiB. The unit tests in `pools.rs` show that large messages wait for each other and for the tick, and `net/tests/main/quotas.rs` that a link goes on afterwards.
Those three fail if their parts of the fix are undone. The test with large blocks was not run without the fix.

## Cost

Blocks of over a sixteenth of `--memory` wait for a tick, which is up to 20 ms, and for each other if together they are over half of it.
A hostile source that trickles one can keep such blocks out. Tasks that are running do not give way to a block, as caches do.

## What was tried and failed

Counting the message in full was meant to cure the full node too, but came too late.

## Attacks

An honest block of over a quarter of `--memory` is stored, and its output is exact. The rest was only read. A real source never sends a body that is longer than its block.
The limit follows every change of the run or of its sources, and a guest's changes leave the inputs alone. A node whose view is behind may throw away a block that it would have refused anyway:
it answers "not now", and the source keeps the block and offers it again.
