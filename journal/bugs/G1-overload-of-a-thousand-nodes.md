# G1: 1,000 node processes on 7 cores did not recover from a partition

## Status

Open, as it has not been run again: it needs most of a large machine. Three waits that had no bound now have one. The cores may simply be too few.

## How it showed

After a partition had healed, one run of two had not recovered in 120 s. A killed node was not marked down for 100 s, and a switch was proposed again and again and never committed.
Switches with no fault stalled for 0.7 to 2.3 s. 500 nodes were sound.

## Cause

By reading:

- While the detector doubts itself, it waits three times as long as living nodes have lately been silent. A long partition taught it a long silence, without limit.
- A switch waited for every node about which the detector was undecided.
- Each proposal of a switch had new stragglers, as in [E13](E13-switches-on-a-thousand-nodes.md).

## Fix

- The detector waits for eight timeouts at most: 24 s, or 40 s with 1,000 nodes.
- A switch waits 20 s for undecided nodes, and then leaves them out if at least half of the nodes are ready.
- A switch is proposed three times at most, unless most of its nodes are lost.

## Tests

`a_long_partition_does_not_put_off_the_verdict_on_nodes_that_die_after_it` in `controller/detector.rs`, and the unit tests of `controller/preparation.rs`.
The model's tests of overload (`overload::` in the simulator, on 200 nodes) pass as before.

## Cost

Living nodes that are silent for over eight timeouts are now marked down each time, and not only the first.

## What was tried and failed

Nothing. The stalls with no fault were not looked into.

## Attacks

Without the bound on the detector's patience, its unit test fails. Nothing was run at this size.
