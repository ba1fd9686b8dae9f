# C80: One slow link with the tuner off, or one slow disk, stopped a program with state

## Status

Fixed.

## Who found it

An independent test of earlier leads, and one of storage, at d8f0b98b.

## How it showed, and its cause

**The link.** With the tuner off, 0 or 1 of 200 outputs came in 20 s beside a slow link under a node with state. Only a running tuner took shards from a node that crawls.

**The disk.** One disk of four took a second for each read, and 176 frames of a backlog came in 40 s. Its node answered pings, and no read took long enough to count as hung. So nobody turned to the other copies.

## Fix

A paused tuner was first made to give up a node that crawls, by a new plan. That cured the link's case, and was undone: it broke the promise that a paused plan stays (P36), and moved shards for a hiccup.
Now a paused plan treats such a node as it does a silent one (`plans/crawlers.rs`). Stand-ins do its tasks, and the same structure is placed on the others only after 6.5 s, until it recovers.

A node whose reads are slow fetches its input from the other holders. [Slow nodes](../slow-nodes.md#with-the-tuner-paused-and-slow-reads) has the options.

## Tests

[test_slow_reads.py](../../tests/storage/test_slow_reads.py), and for the link [test_slow_link_with_state.py](../../tests/switches/test_slow_link_with_state.py) and [the drift model](../../crates/sim/examples/drift/tests.rs)

## Cost

A paused plan is no longer a frozen baseline beside a node that crawls. Its state is replayed when it is routed round, and again if it recovers within 6.5 s.
Hedged reads take network bandwidth. Speed was not measured.
Snapshots and spilled results are still read from the slow disk, with the timeouts that they had.
