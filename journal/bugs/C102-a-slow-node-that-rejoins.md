# C102: With the tuner off, a slow node that joins is given state, and output crawls

## Status

Fixed. Every output was exact. It was shown only in the simulator.

## Who found it

An independent audit of eased tests at d8f0b98b.

## How it showed

One node of four is slowed thirtyfold, and is drained. It restarts, which puts it back in service. In 13 of 16 seeds, output is then 29 to 47 s late, and catches up only when the node heals. In the other three it is 1 s late.
That breaks P12, P128 and P170.

## Cause

`replan` in `plans/planning.rs` takes in every node that "became available", and with the tuner off it plans as if all had their nominal speed. In seed 1 the plan without the node is committed at 7.8 s, and one with it at 11.3 s. Only a running tuner takes shards from a node that crawls, as in [C80](C80-one-slow-link-with-the-tuner.md).
A plan for a node that joins is neither rehearsed nor judged by the gate.

## Fix

That of C80. The node is still given state, but is routed round as soon as it holds output back.

## Tests

[a_slow_node_that_rejoins_does_not_make_output_crawl](../../crates/sim/tests/main/moves.rs)
