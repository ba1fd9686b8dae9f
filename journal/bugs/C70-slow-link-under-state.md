# C70: a slow link under a node with state stopped the stream until it healed

## Status

Fixed while the tuner is on. Nothing was lost.

## How it showed

Under stress, output had gaps of up to 85 s, while `retune why` called the load light. Killing the node would have cured it.

## Cause

A node timed its link only by blocks of input that had arrived. A link that is full of answers completes none, so it kept its old rate.
Readers stay with an owner of state for as long as it answers pings, and an ordinary switch waits for that owner to reach the cut.
The floor also waited for a slow saver of a snapshot, and once the other disks had their share, the dealer gave the slow node most frames.

## Fix

The controller has the nodes that are waited for test their links. A node that crawls is spared the tasks of all present plans, so others stand in as after a crash.
Late savers are replaced, and the dealer prefers a full disk to a hopeless node. [Slow nodes](../slow-nodes.md) has the options and figures.

## Tests

`tests/switches/test_slow_link_with_state.py`, and `a_slow_node_costs_no_more_than_a_dead_one` in `crates/sim/examples/drift/tests.rs`.

## Cost

Three messages. A test sends at most 12 MiB each way.
