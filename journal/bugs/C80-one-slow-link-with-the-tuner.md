# C80: One slow link with the tuner off, or one slow disk, stopped a program with state

## Who found it

An independent test of earlier leads, and one of storage, at d8f0b98b.

## How it showed, and its cause

**The link.** With the tuner off, 0 or 1 of 200 outputs came in 20 s beside a slow link under a node with state. Only a running tuner took shards from a node that crawls.

**The disk.** One disk of four took a second for each read, and 176 frames of a backlog came in 40 s. Its node answered pings, and no read took long enough to count as hung. So nobody turned to the other copies.

## Fix

A paused tuner still has links tested, and gives up a node that crawls once output lags. It has no ordinary switch to fall back on, so it does that for shards without state too, and however old the snapshot is.
The node stays out of the plan until it has recovered, and a pinned plan then returns.

A node whose reads are slow fetches its input from the other holders. [Slow nodes](../slow-nodes.md#with-the-tuner-paused-and-slow-reads) has the options.

## Tests

[test_slow_link_with_state.py](../../tests/switches/test_slow_link_with_state.py), [test_slow_reads.py](../../tests/storage/test_slow_reads.py), and `a_slow_node_costs_no_more_than_a_dead_one` in [the drift model](../../crates/sim/examples/drift/tests.rs), which now also runs with the tuner off.

## Cost

A paused or pinned plan can change while a node crawls, as it does when one dies. Hedged reads take network bandwidth. Speed was not measured.
Snapshots and spilled results are still read from the slow disk, with the timeouts that they had.
