# C86: One crash stopped a punctual reader for a time that grew with another's absence

## Who found it

An independent test of earlier leads, at d8f0b98b.

## How it showed, and its cause

The state took half a core. After 40 s of one reader's absence, a crash of the node with state kept the other reader waiting for 19 s, against 1.1 s with both there.
Snapshots lie only where all have confirmed, so the whole absence was replayed.

## Fix

While a reader trails, the first two nodes of each shard both keep recent carries in memory. The same case then waited for 1.8 s, in one run. [A reader that was away](../trailing-reader.md#checkpoints) has the options.

## Tests

`a_crash_costs_the_punctual_reader_no_replay_of_the_absence` in [trailing.rs](../../crates/sim/tests/main/trailing.rs).

## Cost

While a reader trails, the state crosses the network at most once for each interval between snapshots. Two copies of it lie in the stand-in's cache. No format has changed.
