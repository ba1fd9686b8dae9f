# D14: the largest messages of `feed` take a node beyond its memory

## Status

Open for one message on a node whose caches are full. Several no longer add up. It takes a hostile caller with `feed`, and nothing is lost.

## How it showed

A message of `feed` may be half of `--memory`. Three connections each sent nearly all of one and then trickled, which took an idle node of 256 MiB to 276 MiB.
A single one takes such a node to 337 MiB if its cache is full of input.

## Cause

A message that was larger than a lane of the intake counted as only the lane's size, and each of the two lanes could take one.
Besides, its buffer is taken before the caches have heard of it, and the pool of buffers keeps that peak for some seconds.

## Fix

Clients' messages that are larger than the main lane share one more allowance, the size of the largest (`Intake` in `net/src/pools.rs`), and smaller ones pass them.
Every message counts in full against the room for tasks and caches. So `feed` can add half of `--memory` at most, where it could add all of it.

What is left needs the caches to shrink before the buffer is taken, or a limit on bodies that follows the largest block of the run.

## Tests

`test_unfinished_messages_do_not_add_up_beyond_a_nodes_memory` in `tests/regressions/access/test_feed_right.py`, and a unit test in `pools.rs`.
`test_an_unfinished_message_does_not_take_a_full_node_beyond_its_memory` is marked as open.

## Cost

Blocks of over a sixteenth of `--memory` wait for each other if together they are over half of it. A hostile source that trickles one can keep such blocks out.

## What was tried and failed

Counting the message in full was meant to cure the full node too, but comes too late. Neither of the other two cures was tried.
