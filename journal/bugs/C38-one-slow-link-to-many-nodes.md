# C38: a reader behind one slow link with a long queue gets almost nothing

## Status

Open. It is what [C8](C8-slow-links.md) left. Nothing is lost, no answer is wrong, and the reader goes on as soon as the link is faster. Meanwhile its subscription holds output, as any slow reader's does.

## How it showed

In the outside check's scene `slow_link`, with `victim=plain`: three nodes share one link of 4 kB/s to a reader, which got nothing for 60 s in two runs of six.
With a relay that has one queue for all nodes, a reader got 1 of 40 frames in 40 s, where the link could carry all in 20 s.

## Cause

Progress is judged for each node alone (`uplink/peers.rs`). While one node's answers fill the queue, no byte comes from another, and after 4 s the reader hangs up on it and asks again.
What was sent on the old connection still has to cross, so the queue grows, and the new connection is hung up on in turn. `ss` showed closed connections with tens of kilobytes each to send, and a queue of 16 to 22 s.

It takes a queue of over 4 s that several nodes share. The tests of C8 give each connection a link of its own.

## Fix

None yet. A reader might keep a connection while answers come from other nodes, and wait twice as long after each hang-up that brought nothing.
Both delay the recovery from a partition, which is what the 4 s are for. Or it might ask for no more at once than its link has lately carried in a second or two.

## Tests

`test_a_reader_gets_its_output_although_answers_wait_behind_those_of_other_nodes` in `tests/regressions/flow/test_slow_client_link.py`, which is marked as open.
It fails in only some runs, by the order in which the nodes' bytes enter the queue: three were seen to pass.

## Cost

None.

## What was tried and failed

No fix was tried.
